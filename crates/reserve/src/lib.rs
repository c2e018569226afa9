//! A clear account whose Ed25519 key is shared among officers, with FROST (RFC 9591). The ledger
//! verifies its signatures like any other. `docs/reserve.md` describes the commands.
//!
//! The crate performs no I/O and reads no clock. Every message may be read, lost, repeated or replaced
//! by whoever carries it.
//!
//! | Module | Job |
//! |---|---|
//! | `keygen` | Generates the shares, so that no machine ever has the key |
//! | `keys` | The public key, and one officer's share |
//! | `messages` | The order, and what the treasurer and the officers exchange about it |
//! | `signer` | An officer's part of signing |
//! | `coordinator` | The treasurer's part of signing |

mod coordinator;
mod error;
mod keygen;
mod keys;
mod messages;
mod rng;
mod signer;
#[cfg(test)]
mod tests;

pub use self::{
    coordinator::Coordinator,
    error::ReserveError,
    keygen::{Announcement, KeyGeneration, SealedShares},
    keys::{MAX_OFFICER_COUNT, OfficerKey, ReserveKey},
    messages::{Anchor, Attempt, Order, Reply, Request, Stage, check_tranche},
    signer::Signer,
};
