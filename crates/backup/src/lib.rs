//! Backups of all chains of a network, in files that only a repair changes. `docs/backup.md` is the guide.
//!
//! A [`Recorder`] appends *increments*. Each holds the new certified blocks of every chain, and a
//! [`Manifest`] whose *restore points* include every block that one of them cites. The recorder executes
//! nothing, so it keeps up on one core. A [`Backup`] reads the increments and executes their blocks: to
//! restore a node, to verify the files, or to write a *snapshot* that shortens the next execution.

mod branch;
mod cut;
mod error;
mod files;
mod increment;
mod key_changes;
mod network_file;
mod recorder;
mod repair;
mod replay;
mod requests;
mod snapshot;
mod source;
mod spans;
mod verification;

pub use error::BackupError;
pub use files::BackupDirectory;
pub use increment::{ChainEntry, Manifest, Point};
pub use recorder::{Recorder, Round};
pub use repair::{Scrub, ScrubbedIncrement};
pub use replay::{Backup, RestoredChain, SegmentSink};
pub use source::{ClaimedTip, FrameSource};
