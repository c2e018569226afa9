//! The finalized blocks of one chain, in checksummed files. Nodes and gateways both use it.
//!
//! Heights are divided into ranges. New and fetched blocks are appended to the log files of their
//! range, and a complete range is rewritten as one compressed file: once with whole blocks, and two
//! days later with pruned ones. Every file is a sequence of frames, each of which is a certified
//! segment. A frame that cannot be read becomes a gap, which [`run_backfill`] fills. No file is deleted
//! before a verified file holds every block of its range. `docs/history.md` has the formats.

mod backfill;
mod catalog;
mod cells;
mod environment;
pub mod fetcher;
mod file_name;
mod files;
mod frame;
mod frame_file;
mod history;
mod journal;
mod maintenance;
#[cfg(feature = "test-support")]
mod memory_files;
mod migration;
mod ranking;
mod read_only_files;
mod reads;
mod retention;
mod rewrite;
mod scrub;
mod segments;
mod writes;

pub use backfill::{FrameSources, run_backfill};
pub use catalog::Coverage;
pub use environment::Environment;
pub use files::HistoryFiles;
pub use frame::{compress_frame, decode_frame};
pub use frame_file::FileFault;
pub use history::{History, HistoryOptions, UnknownHeight};
pub use journal::{Journal, JournalFileId, create_directory_files};
pub use maintenance::run_maintenance;
#[cfg(feature = "test-support")]
pub use memory_files::MemoryFiles;
pub use migration::{copy_archive, decode_pack, migrate_archive};
pub use ranking::SourceRanking;
pub use segments::{SEGMENT_LIMIT, slice_segment, verify_segments};
pub use writes::InsertError;
