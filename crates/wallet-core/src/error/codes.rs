//! The code, the kind and the meaning of each error. `docs/errors.md` is generated from them.

use super::WalletError;

/// What a caller can do about a [`WalletError`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ErrorKind {
    /// An argument is wrong, so a retry fails again.
    InvalidInput,
    NotFound,
    /// The call contradicts what the wallet has done before.
    Conflict,
    InsufficientFunds,
    ViewOnly,
    /// The same call can succeed later.
    Unavailable,
    /// The device or the wallet's files have failed.
    Internal,
}

/// One result of [`WalletError::code`].
#[derive(Clone, Copy, Debug)]
pub struct ErrorCode {
    pub code: &'static str,
    pub kind: ErrorKind,
    /// For the manual, in terms of the command line.
    pub meaning: &'static str,
}

/// Defines the table and the classification from one list, so that no variant lacks a row.
macro_rules! define_error_codes {
    ($($pattern:pat => $kind:ident $code:literal $meaning:literal,)+) => {
        /// Every code, in alphabetical order.
        pub const ERROR_CODES: &[ErrorCode] =
            &[$(ErrorCode { code: $code, kind: ErrorKind::$kind, meaning: $meaning },)+];

        impl WalletError {
            fn classify(&self) -> (ErrorKind, &'static str) {
                match self {
                    Self::PaymentRefused { cause, .. } => cause.classify(),
                    $($pattern => (ErrorKind::$kind, $code),)+
                }
            }
        }
    };
}

impl WalletError {
    /// Returns the name of the error for programs.
    pub fn code(&self) -> &'static str {
        self.classify().1
    }

    pub fn kind(&self) -> ErrorKind {
        match self {
            Self::PaymentIncomplete { cause, .. } => cause.kind(),
            _ => self.classify().0,
        }
    }
}

define_error_codes! {
    Self::AlreadyPaid { .. } => Conflict "already_paid"
        "The id has reached its payee, so it cannot be cancelled.",
    Self::AmbiguousPart { .. } => InvalidInput "ambiguous_part"
        "Several parts match. Select one with `--to`, `--line` or `--part`.",
    Self::AmbiguousPayroll { .. } | Self::UnfinishedPayroll { .. } | Self::InheritedPayee { .. } => Conflict "ambiguous_payroll"
        "The file may continue another payroll. Pass that payroll's id, or a new one.",
    Self::AmbiguousRecovery { .. } => Conflict "ambiguous_recovery"
        "A payment to an invoice of a release before 0.3.0 has the amount. Pass `--new-sale`, or run `requests --close-legacy`.",
    Self::AmbiguousSale { .. } => InvalidInput "ambiguous_sale"
        "The order has several payments. Select one with `--receipt`.",
    Self::AmountMismatch => InvalidInput "amount_mismatch"
        "The amount differs from that of the payment request.",
    Self::CancellationPending { .. } => Unavailable "cancellation_pending"
        "The id is not cancelled yet, and may still be paid. Repeat the cancellation.",
    Self::ChainBehind { .. } => Unavailable "chain_behind"
        "The root or a shard lags, so the payment could be refunded. Retry, or pass `--allow-delay`.",
    Self::ClaimRefunded => Unavailable "claim_refunded"
        "The redemption was refunded. The claim code is still valid, for one fee less. Repeat it later.",
    Self::ClaimRowsChanged { .. } => Conflict "claim_rows_changed"
        "The rows differ from those that an earlier run has started to fund. Only appended rows are allowed.",
    Self::ClaimSpent { .. } => Conflict "claim_spent"
        "The claim code was redeemed into another wallet, or reclaimed.",
    Self::Corrupt { .. } => Internal "corrupt"
        "The database is damaged. Restore the wallet from its mnemonic.",
    Self::Database(_) | Self::DatabaseLocked | Self::MigrationBlocked => Internal "database"
        "The database has failed, or another process keeps it locked.",
    Self::DiskFull => Internal "disk_full"
        "The disk of the wallet is full.",
    Self::EmptyPaymentId => InvalidInput "empty_id"
        "The id is empty.",
    Self::FundsLocked { .. } => Unavailable "funds_locked"
        "Other payments held the funds or the id until the timeout. Nothing was submitted.",
    Self::GatewaysFailed { .. } | Self::ConflictingBlock { .. } => Unavailable "gateways_failed"
        "No gateway gave a usable answer.",
    Self::HistoryConflict { .. } => Conflict "history_conflict"
        "The network's history lacks a block that the wallet has verified. The directory gives no more answers; restore the wallet into a new one.",
    Self::IncomingId { .. } => InvalidInput "incoming_id"
        "The id is that of a request or an incoming payment, and only an outgoing payment can be cancelled.",
    Self::InheritedId | Self::InheritedIdInTransit | Self::InheritedWages { .. } => Conflict "inherited_id"
        "A wallet that has moved to this one has paid or cancelled the id or the invoice, had its payment in transit, or has issued the order. That wallet shows its status.",
    Self::InheritedOrdersOpen => Conflict "inherited_orders_open"
        "A wallet that has moved to this one may have issued the order. Pass `--new-sale`, or run `requests --close-inherited`.",
    Self::InsufficientClearFunds { .. } => InsufficientFunds "insufficient_clear_funds"
        "The clear balance does not cover the amount and the fee.",
    Self::InsufficientPrivateFunds { .. } => InsufficientFunds "insufficient_private_funds"
        "The private balance does not cover the amount and the fees.",
    Self::Internal(_) => Internal "internal"
        "A transaction cannot be built, or a note tree is full.",
    Self::Interrupted => Unavailable "interrupted"
        "A signal ended the call before it stored a payment.",
    Self::InterruptedPayment { .. } => Conflict "interrupted_payment"
        "An equal payment without a chosen id has a result that this directory has not shown. Pass its id, or a new one.",
    Self::InvalidArgument { .. } => InvalidInput "invalid_argument"
        "An argument is invalid. The message names it.",
    Self::InvalidDisclosure { .. } => InvalidInput "invalid_disclosure"
        "The disclosure shows no settled payment.",
    Self::GatewayConfiguration(_) => InvalidInput "invalid_gateway"
        "A gateway's URL, the proxy or the certificate authority is invalid.",
    Self::InvalidIncomeProof { .. } => InvalidInput "invalid_income_proof"
        "The confirmation or proof of income is damaged, or does not show what the verifier has asked for.",
    Self::Network(_) => InvalidInput "invalid_network"
        "The network file is invalid, or describes a network that the wallet refuses.",
    Self::InvalidWages { .. } => InvalidInput "invalid_wages"
        "Rows of the payroll cannot be paid. The message lists their lines.",
    Self::InvoiceAlreadyPaid { .. } => Conflict "invoice_already_paid"
        "The invoice has a settled payment under another id, which the error names.",
    Self::InvoiceInPayout => InvalidInput "invoice_in_payout"
        "One transaction cannot pay an invoice and another payee.",
    Self::InvoiceInTransit { .. } => Conflict "invoice_in_transit"
        "The invoice has a payment that is not settled. Repeat the command with that payment's id to wait for it.",
    Self::InvoiceLifetime { .. } => InvalidInput "invoice_lifetime"
        "A light wallet's invoice must expire sooner.",
    Self::Io { .. } => Internal "io"
        "A file cannot be read or written.",
    Self::KeyDownloadTimeout { .. } => Unavailable "key_download_timeout"
        "The proving key was not downloaded in time. The next call continues the download.",
    Self::LightUnsupported { .. } => InvalidInput "light_unsupported"
        "A light wallet has no clear account, tills or splits.",
    Self::MissingAmount => InvalidInput "missing_amount"
        "Neither the request nor the call has an amount.",
    Self::MissingShard => InvalidInput "missing_shard"
        "The mnemonic does not encode its shard. Pass `--shard`.",
    Self::MnemonicNotShown(_) => Internal "mnemonic_not_shown"
        "The mnemonic could not be printed, so no wallet was created.",
    Self::MoveIncomplete => Conflict "move_incomplete"
        "This copy lacks the ids that an earlier wallet has paid. Repeat `move` in that wallet, or run `move --close-incomplete`.",
    Self::NoReturnAddress => Conflict "no_return_address"
        "The payer of the sale gave no return address. Pass the customer's request as `--to`.",
    Self::NoUnpaidWage => NotFound "no_unpaid_wage"
        "The payroll has no such refunded wage.",
    Self::NotDisclosable { .. } => Conflict "not_disclosable"
        "Only a settled private payment can be disclosed.",
    Self::NotLight => InvalidInput "not_light"
        "The keys are those of a scan wallet. Restore them without `--light`.",
    Self::NotSynced { .. } => Unavailable "not_synced"
        "No gateway has served a block of a chain yet.",
    Self::OwnInvoice => InvalidInput "own_invoice"
        "The invoice is the wallet's own or one of its tills'.",
    Self::PaidWageMissing { .. } => Conflict "paid_wage_missing"
        "The file lacks or changes a wage that the payroll has paid.",
    Self::PastExpiry { .. } => InvalidInput "past_expiry"
        "The expiry of a new request is in the past.",
    Self::PaymentCancelled | Self::PayrollCancelled { .. } => Conflict "payment_cancelled"
        "The id is cancelled. A new payment needs another id.",
    Self::PaymentIdReused { .. } => Conflict "payment_id_reused"
        "The id belongs to a payment with another payee, amount or memo.",
    Self::PaymentIncomplete { .. } => Unavailable "payment_incomplete"
        "The call failed after the payment may have been stored. Repeat it with the same id. Its class is that of its cause.",
    Self::PaymentUnsealed => Unavailable "payment_unsealed"
        "A settled payment can be confirmed only once the root has sealed it. Retry later.",
    Self::PayrollChanged { .. } => Conflict "payroll_changed"
        "The file differs from the payroll's newest revision. Pass `--amend` to replace that.",
    Self::PayrollIdReused => Conflict "payroll_id_reused"
        "The id belongs to a payroll, so a single payment needs another.",
    Self::PayrollInProgress => Unavailable "payroll_in_progress"
        "A payroll is running in this directory.",
    Self::PlanNotApproved { .. } => Conflict "plan_not_approved"
        "The payroll is not the one whose `plan_digest` was passed as `--approve`. Have it reviewed again.",
    Self::Prover(_) => Internal "prover_failed"
        "The prover has failed.",
    Self::RefundExceedsSale { .. } => Conflict "refund_exceeds_sale"
        "The refunds of the sale would exceed its amount. Nothing was paid.",
    Self::RepeatedInvoice { .. } => InvalidInput "repeated_invoice"
        "Two rows pay one invoice.",
    Self::RepeatedWage { .. } => InvalidInput "repeated_wage"
        "Two rows have the same address, amount and memo.",
    Self::RequestAlreadyPaid => Conflict "request_already_paid"
        "The invoice has a payment, so it cannot be cancelled. Use `refund`.",
    Self::RequestCancelled => Conflict "request_cancelled"
        "The invoice is cancelled. A new sale needs a new id.",
    Self::RequestDatedAhead => InvalidInput "request_dated_ahead"
        "The payment request is too far ahead of the time of the wallet's shard.",
    Self::RequestExpired { .. } => InvalidInput "request_expired"
        "The payment request has expired. Ask for a new one.",
    Self::RequestIdPaid { .. } => Conflict "request_id_paid"
        "This copy lacks the request, and its id is paid. Pass a new id, or `--recover`.",
    Self::RequestIdReused => Conflict "request_id_reused"
        "The id belongs to a request with other terms.",
    Self::RequestTermsMissing { .. } => Conflict "request_terms_missing"
        "This copy lacks the request, but has a payment for it. Pass its terms to `request --recover`.",
    Self::ReservationLost => Unavailable "reservation_lost"
        "Other copies of the wallet kept spending the inputs. Nothing was submitted.",
    Self::ReservedId { .. } => InvalidInput "reserved_id"
        "The id starts with `claims:`, or has the form of an id that the wallet derives. Choose another.",
    Self::RestoreIncomplete => Unavailable "restore_incomplete"
        "The balance is unknown until a sync completes the restore.",
    Self::ReturnAddressExpired { .. } => Conflict "return_address_expired"
        "The sale is more than 90 days old. Pass the customer's request as `--to`.",
    Self::ReviewRequired { .. } => InvalidInput "review_required"
        "The payroll has a new address or one that could not be checked, or it or a claims file repeats another. Review it with `--dry-run`, and pass its `plan_digest` as `--approve`.",
    Self::SaleAlreadyConfirmed { .. } => Conflict "sale_already_confirmed"
        "A cashier has already confirmed this sale in this directory. The message has the time.",
    Self::SaleReturned => Conflict "sale_returned"
        "The sale has a refund, so it cannot be confirmed. `sale` shows the amounts.",
    Self::ShardNotUpgraded => Unavailable "shard_not_upgraded"
        "The wallet's shard has no block of the current version yet.",
    Self::Stale { .. } | Self::UnwatchedTag => Unavailable "stale"
        "The wallet cannot show that it has the newest block of its shard, or that a wait has every payment.",
    Self::TillNeedsScan => InvalidInput "till_needs_scan"
        "Only a till that was added with `--scan` issues a standing request.",
    Self::TillRequest { .. } => InvalidInput "till_request"
        "A till's invoice must expire sooner.",
    Self::TillRestricted => ViewOnly "till_restricted"
        "A till only issues invoices and reads their payments.",
    Self::TillRetired => Conflict "till_retired"
        "The shop has retired the till.",
    Self::TillUndone => Conflict "till_undone"
        "A recovery has undone the addition of the till. Add it again.",
    Self::TooFewOperators { .. } => InvalidInput "too_few_operators"
        "The network file lists too few gateway operators for a light wallet.",
    Self::TotalMismatch => InvalidInput "total_mismatch"
        "The wages of a request do not sum to its `total`.",
    Self::TotalRequired { .. } => InvalidInput "total_required"
        "The payroll has an outlier, or text that may change the meaning of its amounts. Pass their sum as `--total`, or `--approve`.",
    Self::TransactionUnsaved { .. } => Unavailable "transaction_unsaved"
        "A sweep, a till's change or a payroll's round was not saved in time. Repeat the call.",
    Self::UnknownClaim => NotFound "unknown_claim"
        "No funded claim code has the id, the reference or the text.",
    Self::UnknownCursor { .. } => InvalidInput "unknown_cursor"
        "The cursor does not match this copy's history. Read from cursor 0.",
    Self::UnknownLine { .. } => NotFound "unknown_line"
        "The line identifies no wage. Select it with `--to` or `--part`.",
    Self::UnknownPayment => NotFound "unknown_payment"
        "The wallet has no outgoing payment with the id.",
    Self::UnknownRequest => NotFound "unknown_request"
        "The wallet has no request with the id.",
    Self::UnknownSale => NotFound "unknown_sale"
        "The wallet has received no payment with the receipt number or order id.",
    Self::UnknownTill => NotFound "unknown_till"
        "The wallet has no till with the name.",
    Self::UnsupportedSchema { .. } => Internal "unsupported_schema"
        "A later release has written the wallet. Upgrade the program.",
    Self::ViewOnly => ViewOnly "view_only"
        "The wallet cannot spend.",
    Self::WagePaidSeparately { .. } => Conflict "wage_paid_separately"
        "Another payment may have replaced an unpaid wage. Run `mark-paid`, or pass `--repay-refunded`.",
    Self::WaitTimeout { .. } | Self::PayrollTimeout { .. } => Unavailable "wait_timeout"
        "The wait has ended before the payment or payroll. Repeat it with the same id.",
    Self::AlreadyExists { .. } => Conflict "wallet_exists"
        "The directory already holds a wallet. `sync` continues an interrupted restore.",
    Self::WalletMoved { .. } => Conflict "wallet_moved"
        "The wallet only forwards its income. Use the new wallet.",
    Self::NotFound { .. } => NotFound "wallet_not_found"
        "The directory holds no wallet. Create or restore one.",
    Self::WrongPassphrase => InvalidInput "wrong_passphrase"
        "The passphrase does not decrypt the wallet's keys.",
    Self::WrongShard { .. } => InvalidInput "wrong_shard"
        "The keys belong to another shard.",
    Self::ZeroAmount => InvalidInput "zero_amount"
        "The amount is zero.",
}
