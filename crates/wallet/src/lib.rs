//! A wallet that scans the ledger through untrusted gateways and makes payments.
//!
//! [`Wallet`] is the entry point; `docs/wallet.md` describes its behaviour. Its methods must be
//! called inside a Tokio runtime. Any number of tasks and processes may share one directory.
//!
//! | Module | Job |
//! |---|---|
//! | `store` | SQLite: notes with their tree paths, payments, reservations |
//! | `sync` | Fills the store from certified blocks and epochs |
//! | `light` | Fills it by private retrieval instead, for a light wallet |
//! | `spend` | Selects notes from the store, proves, submits and waits |
//! | `payroll` | Pays many wages in parallel, each exactly once |
//! | `requests`, `history`, `disclosure` | Invoices, exports and proofs of payment |

mod disclosure;
mod error;
mod gateways;
mod history;
mod keystore;
mod light;
mod payment;
mod payroll;
mod proving_keys;
mod requests;
mod spend;
mod spreadsheet;
mod store;
mod sync;
mod wallet;

pub use disclosure::{DisclosedPayment, Disclosure};
pub use error::WalletError;
pub use history::{HistoryEntry, HistoryQuery, format_history_csv};
pub use keystore::{KeyDerivation, ViewOnlyKey};
pub use light::Schedule;
pub use payment::{Balance, Direction, Payee, Payment, PaymentKind, PaymentStatus, RequestStatus};
pub use payroll::{PayrollError, PayrollPlan, Wage, WageResult, format_payroll_csv};
pub use proving_keys::ProvingKeyCache;
pub use requests::{RequestEntry, RequestTerms};
pub use spend::{
    Operation, PaymentEvent, PaymentOptions, PaymentOutcome, PaymentRequest, ProvenTransaction,
    Quote, Transfer, TransferAmount, WaitTarget, generate_payment_id,
};
pub use sync::{SyncProgress, SyncState};
pub use wallet::{Callback, Wallet, WalletOptions, WalletSetup};
