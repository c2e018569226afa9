//! The wallet for native programs: `shardnote-wallet-core` on SQLite, gRPC, Tokio and files.
//!
//! [`Wallet`] is the entry point; `docs/wallet.md` describes its behaviour. Its methods must be
//! called inside a Tokio runtime. Any number of tasks and processes may share one directory.

mod commit_counter;
mod files;
mod platform;
mod prover;
mod storage;
mod wallet;

pub use platform::TokioRuntime;
pub use prover::ProvingKeyCache;
pub use shardnote_light_wallet::{ReadMethod, claims, verify_request_tag};
pub use shardnote_wallet_core::types::*;
pub use shardnote_wallet_sqlite::MemoryStorage;
pub use storage::DirectoryStorage;
pub use wallet::{Wallet, WalletOptions, WalletSetup};
