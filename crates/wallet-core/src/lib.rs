//! The wallet's logic, without I/O, clock or threads. It builds for wasm32.
//!
//! A host implements the traits of [`storage`] and [`platform`], opens the database with [`setup`],
//! and calls [`Wallet`]. `docs/wallet.md` describes the behaviour.
//!
//! | Module | Job |
//! |---|---|
//! | `store` | The tables: notes with their tree paths, payments, reservations |
//! | `intent` | The state of one part of a payment id, as a pure function of the history |
//! | `plan` | Compares a payment with the history, and selects notes |
//! | `backend` | The interface that a scan wallet and a light wallet implement |
//! | `scan` | The scan wallet: fills the store from certified blocks and epochs |
//! | `fence`, `fence_tracker` | Proves that a sync has read everything that was saved before it |
//! | `spend` | Proves, stores, submits and waits |
//! | `revision`, `payroll` | What a payroll writes to the ledger; pays its wages, each exactly once |
//! | `lookup`, `cancel` | Reads the state of an id, and makes an unpaid one final |
//! | `requests`, `orders`, `tills` | Invoices, and the keys of a shop's tills |
//! | `receipt`, `sales` | Receipt numbers; reads sales, and refunds them |
//! | `history`, `feed`, `disclosure` | Exports, cursors and proofs of payment |
//! | `moves` | Moves the money and the used ids to another wallet |
//! | `derived` | Secrets and temporary wallets that derive from an open one, for claim codes |
//! | `income` | Proofs of received payments, which their payer has confirmed |

pub mod account;
pub mod backend;
pub mod backoff;
mod cancel;
mod chosen_id;
mod clear_account;
mod conflict;
pub mod context;
mod derived;
mod disclosure;
pub mod error;
mod feed;
pub mod fence;
pub mod fence_tracker;
pub mod gateway_order;
pub mod gateways;
pub mod headers;
mod history;
mod income;
pub mod intent;
pub mod keystore;
mod legacy;
mod lifetimes;
mod lookup;
mod moves;
pub mod order_tag;
pub mod orders;
pub mod payment;
mod payroll;
pub mod plan;
pub mod platform;
pub mod receipt;
mod request_wait;
mod requests;
pub mod revision;
mod sales;
pub mod scan;
pub mod setup;
mod shard_choice;
mod spend;
pub mod spreadsheet;
mod statement;
pub mod status;
pub mod storage;
pub mod store;
mod tills;
mod wallet;

pub use self::{types::*, wallet::Wallet};

/// The arguments, results and errors of [`Wallet`]'s methods.
pub mod types {
    pub use crate::{
        backend::SyncProgress,
        clear_account::{ClearAccount, ClearState},
        conflict::UnverifiedPayment,
        disclosure::{DisclosedPayment, Disclosure, OutputOpening},
        error::{
            ERROR_CODES, ErrorCode, ErrorKind, GatewayFailure, GatewayFault, ReviewCause,
            UncheckedCause, WalletError,
        },
        feed::{HistoryEvent, HistoryFeed},
        fence::PollingGuard,
        history::{HistoryEntry, format_history_csv, format_time},
        income::{
            ConfirmedIncome, Income, IncomeProof, MAX_INCOME_PAYMENT_COUNT, MAX_INCOME_TEXT_LENGTH,
            PayerIdentity, PaymentConfirmation, VerifiedIncome,
        },
        keystore::{EncryptedSecret, KeyDerivation, ViewOnlyKey, compute_clear_account},
        lookup::PaymentLookup,
        moves::{IncomeSource, MoveOutflow, MoveReport, Moves, OtherPayment, RepaidWage},
        payment::{Balance, Payee, Payment},
        payroll::{
            ChangedAddress, NamedWages, Outlier, PayrollControl, PayrollPlan, PayrollReview,
            PayrollRevision, ReviewedWage, UncheckedWages, UnpaidWage, Wage, WageResult,
            format_payroll_csv,
        },
        plan::{Operation, PaymentIdOrigin, PaymentRequest, generate_payment_id},
        platform::Callback,
        receipt::ReceiptNumber,
        requests::{RequestEntry, RequestTerms},
        revision::PlanDigest,
        sales::{
            Refund, RefundEntry, RefundStatus, RefundTerms, SaleEntry, SaleSelector, Sales,
            SalesScope, SalesStatement, StatementRow, Totals, format_sales_csv,
            format_statement_csv,
        },
        spend::{
            ActivePayment, ConfirmedPayment, PaymentEvent, PaymentOptions, PaymentOutcome,
            PaymentReview, ProvenTransaction, Quote, Recovery, SubmissionGuard, Sweeper, Transfer,
            TransferAmount, WaitTarget,
        },
        spreadsheet::{CsvWriter, escape_identifier, escape_text},
        status::{Direction, Outcome, PaymentKind, PaymentState, PaymentStatus, RequestStatus},
        store::{
            ChainLag, Employee, FeedPosition, Finality, HistoryQuery, Lifetime, MoveState,
            PartSelector, SyncState,
        },
        tills::{TillEntry, Tills},
    };
}
