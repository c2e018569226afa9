//! A wallet that scans the ledger through untrusted gateways and makes payments.
//!
//! [`Wallet`] is the entry point; `docs/wallet.md` describes its behaviour. Its methods must be
//! called inside a Tokio runtime. Any number of tasks and processes may share one directory.
//!
//! | Module | Job |
//! |---|---|
//! | `store` | SQLite: notes with their tree paths, payments, reservations |
//! | `sync` | Fills the store from certified blocks and epochs |
//! | `spend` | Selects notes from the store, proves, submits and waits |

mod error;
mod gateways;
mod keystore;
mod payment;
mod proving_keys;
mod spend;
mod store;
mod sync;
mod wallet;

pub use error::WalletError;
pub use keystore::KeyDerivation;
pub use payment::{Balance, Direction, Payee, Payment, PaymentKind, PaymentStatus};
pub use proving_keys::ProvingKeyCache;
pub use spend::{
    Operation, PaymentEvent, PaymentOptions, PaymentOutcome, PaymentRequest, ProvenTransaction,
    WaitTarget, generate_payment_id,
};
pub use sync::{SyncProgress, SyncState};
pub use wallet::{Callback, Wallet, WalletOptions, WalletSetup};
