//! The errors of the wallet. None holds a private amount, address, key or memo (rule PRIV-1).
//!
//! The messages are technical and name no option of any front end. A front end selects the text
//! for its users by the variant, or by [`WalletError::code`].

mod codes;
mod review;

use std::{
    fmt, io,
    path::{Path, PathBuf},
    time::Duration,
};

use shardnote_api::ApiError;
use shardnote_protocol::{
    amount::Amount,
    builder::BuildError,
    certificate::CertificateError,
    chain::{ChainId, ShardId},
    fence::FenceError,
    network::NetworkError,
    operator::QUERY_OPERATOR_COUNT,
    spend_context::SpendContextError,
    text::PaymentId,
    tree::TreeFull,
};

pub use self::{
    codes::{ERROR_CODES, ErrorCode, ErrorKind},
    review::{ReviewCause, UncheckedCause},
};
use crate::{
    status::{PaymentKind, PaymentState, PaymentStatus},
    store::MoveState,
};

pub type Result<T, E = WalletError> = std::result::Result<T, E>;

/// An error of the host's database engine or prover.
pub type HostError = Box<dyn std::error::Error + Send + Sync>;

/// Why a gateway's answer is not usable.
#[derive(Debug, thiserror::Error)]
pub enum GatewayFault {
    #[error(transparent)]
    Api(#[from] ApiError),
    #[error("its data is not certified: {0}")]
    Uncertified(#[from] CertificateError),
    #[error("it does not serve the {kind} at height={height}")]
    Withheld { kind: &'static str, height: u64 },
    #[error("the server is unreachable: no response within timeout={0:?}")]
    Timeout(Duration),
    #[error("it took longer than timeout={0:?} to send a segment")]
    Slow(Duration),
    #[error(
        "its certified block at height={height} conflicts with the history that this wallet has stored: the ledger was replaced or has forked"
    )]
    ConflictingHistory { height: u64 },
    #[error("its paths are invalid: {0}")]
    InvalidPaths(#[from] SpendContextError),
    #[error("its read fence is invalid: {0}")]
    InvalidFence(#[from] FenceError),
    #[error("it is behind: its newest block has height={height}")]
    Behind { height: u64 },
    #[error(
        "it serves a conflicting history: its block at height={height} is dated after the block at verified_height={verified_height}"
    )]
    OtherHistory { height: u64, verified_height: u64 },
    #[error("it belongs to no operator of the network file, so it cannot serve a private query")]
    UnknownOperator,
    #[error("it reports that operator {operator:?} {cause}")]
    PeerFailed {
        operator: String,
        cause: &'static str,
    },
    #[error("it or one of its 3 peers gave a wrong answer to a private query")]
    InvalidQueryReply,
}

/// The fault of one gateway.
#[derive(Debug, thiserror::Error)]
#[error("gateway {url}: {fault}")]
pub struct GatewayFailure {
    pub url: String,
    pub fault: GatewayFault,
}

/// Why one row of a payroll cannot be paid.
#[derive(Debug, thiserror::Error)]
#[error("line {line_number}: {cause}")]
pub struct RowError {
    pub line_number: u64,
    pub cause: WalletError,
}

/// How a file differs from the newest revision of its payroll, as far as this copy can tell.
#[derive(Debug)]
pub struct FileDifference {
    /// That of the revision. An earlier release may have recorded none.
    pub wage_count: Option<usize>,
    pub row_count: usize,
    /// The least number of the revision's wages that the file lacks.
    pub missing_wage_count: usize,
    /// The lines that the revision lacks. It is empty unless this copy knows every wage.
    pub new_line_numbers: Vec<u64>,
}

impl fmt::Display for FileDifference {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "the file has row_count={}", self.row_count)?;
        if let Some(wage_count) = self.wage_count {
            write!(formatter, ", and the revision wage_count={wage_count}")?;
        }
        if self.missing_wage_count > 0 {
            let count = self.missing_wage_count;
            write!(formatter, "; the file lacks at least {count} of its wages")?;
        }
        if !self.new_line_numbers.is_empty() {
            let lines = join_messages(&self.new_line_numbers);
            write!(formatter, "; these lines are new: {lines}")?;
        }
        Ok(())
    }
}

fn format_timestamp(timestamp_ms: u64) -> jiff::Timestamp {
    let seconds = i64::try_from(timestamp_ms / 1000).unwrap_or(i64::MAX);
    jiff::Timestamp::from_second(seconds).unwrap_or(jiff::Timestamp::MAX)
}

/// Lists all of the ascending `line_numbers`, such as `2-5, 9`.
fn format_line_ranges(line_numbers: &[u64]) -> String {
    let ranges =
        (line_numbers.chunk_by(|left, right| left + 1 == *right)).map(|range| match range {
            [first, .., last] => format!("{first}-{last}"),
            _ => range[0].to_string(),
        });
    Vec::from_iter(ranges).join(", ")
}

fn join_messages(errors: &[impl ToString]) -> String {
    const MAX_MESSAGE_COUNT: usize = 50;
    let mut messages: Vec<_> = errors
        .iter()
        .take(MAX_MESSAGE_COUNT)
        .map(ToString::to_string)
        .collect();
    if errors.len() > MAX_MESSAGE_COUNT {
        messages.push(format!("and {} more", errors.len() - MAX_MESSAGE_COUNT));
    }
    messages.join("; ")
}

/// Why a wallet operation failed.
#[derive(Debug, thiserror::Error)]
pub enum WalletError {
    #[error("directory={directory:?} holds no wallet; create or restore one first")]
    NotFound { directory: PathBuf },
    #[error("directory={directory:?} already holds a wallet")]
    AlreadyExists { directory: PathBuf },
    #[error("wrong passphrase: it does not decrypt the wallet's keys")]
    WrongPassphrase,
    #[error("cannot access path={path:?}: {cause}")]
    Io { path: PathBuf, cause: io::Error },
    #[error("the disk of the wallet database is full")]
    DiskFull,
    #[error("the wallet database failed: {0}")]
    Database(HostError),
    #[error("another process keeps the wallet database locked; it may be paused")]
    DatabaseLocked,
    #[error(
        "the wallet must be converted to this release, but another process has it open; stop that process first, such as `serve` of the earlier release"
    )]
    MigrationBlocked,
    #[error("the wallet database has schema_version={schema_version}; expected {expected_version}")]
    UnsupportedSchema {
        schema_version: u32,
        expected_version: u32,
    },
    #[error("the wallet database is corrupt: {detail}; restore the wallet from its mnemonic")]
    Corrupt { detail: &'static str },
    #[error(transparent)]
    Network(#[from] NetworkError),
    #[error("cannot show the mnemonic, so no wallet was created: {0}")]
    MnemonicNotShown(io::Error),
    #[error("the mnemonic does not encode its shard, and none is given")]
    MissingShard,
    #[error("the keys belong to shard={expected_shard}, not to shard={shard}")]
    WrongShard {
        shard: ShardId,
        expected_shard: ShardId,
    },
    #[error("the keys are those of a scan wallet, so they cannot make a light wallet")]
    NotLight,
    #[error(
        "a light wallet needs {QUERY_OPERATOR_COUNT} gateway operators for its private queries, and the network file has operator_count={operator_count}"
    )]
    TooFewOperators { operator_count: usize },
    #[error("an invoice of a light wallet expires within max_day_count={max_day_count} days")]
    InvoiceLifetime { max_day_count: u64 },
    #[error("the restore is incomplete, so the balance is unknown; a sync resumes it")]
    RestoreIncomplete,
    #[error(
        "the network has certified a conflicting history, which lacks the block at height={height} that this wallet has verified, so its stored payments and balances may be undone; restore the wallet into a new directory"
    )]
    HistoryConflict { height: u64 },
    /// Only [`Self::HistoryConflict`] says that the nodes confirm it.
    #[error(
        "a gateway serves certified data that does not fit the block at height={height} that this wallet has verified"
    )]
    ConflictingBlock { height: u64 },
    #[error(transparent)]
    GatewayConfiguration(ApiError),
    #[error("every gateway is unreachable or failed: {}", join_messages(failures))]
    GatewaysFailed { failures: Vec<GatewayFailure> },
    #[error(
        "no gateway proves that the wallet has the newest block of shard={shard}: the shard is stalled, or the gateways are behind"
    )]
    Stale { shard: ShardId },
    #[error(
        "the wait can lack a payment, because invoices of other copies with the same tag key were paid: a sync shows whether this one is"
    )]
    UnwatchedTag,
    #[error("no gateway has served a block of chain={chain} yet")]
    NotSynced { chain: ChainId },
    #[error(
        "the cross-shard payment is refused, because chain={chain} is lag_ms={lag_ms} behind, more than 3 epochs"
    )]
    ChainBehind { chain: ChainId, lag_ms: u64 },
    #[error(
        "the newest block of the wallet's shard is below version 4; a payment needs its upgraded nodes to have minted a seal of the upgraded root"
    )]
    ShardNotUpgraded,
    #[error("the payment request has expired; ask for a new one")]
    RequestExpired { part_index: u32 },
    #[error(
        "the payment request expires over 7 days after the ledger time of the wallet's shard, so its payee would not find the payment; retry once that shard is connected to the root, or ask for a new one"
    )]
    RequestDatedAhead,
    #[error(
        "expires_at_ms={expires_at_ms} ({}) is before the newest block ({}); give milliseconds since 1970, or recover the order if another copy has issued it",
        format_timestamp(*expires_at_ms),
        format_timestamp(*timestamp_ms)
    )]
    PastExpiry {
        expires_at_ms: u64,
        timestamp_ms: u64,
    },
    #[error("{detail}")]
    InvalidArgument { detail: String },
    #[error("a light wallet {limitation}")]
    LightUnsupported { limitation: &'static str },
    #[error("{detail}; repeating the call continues it")]
    TransactionUnsaved { detail: String },
    #[error("the amount is zero; it must be at least {}", Amount(1))]
    ZeroAmount,
    #[error("the payment id is empty")]
    EmptyPaymentId,
    #[error("id=\"{id}\" has a form that the wallet reserves for its own ids; nothing was paid")]
    ReservedId { id: PaymentId },
    #[error(
        "insufficient funds: the private balance does not cover the amount plus fee={fee} for each transaction"
    )]
    InsufficientPrivateFunds { fee: Amount },
    #[error("insufficient funds: the clear balance does not cover the amount plus fee={fee}")]
    InsufficientClearFunds { fee: Amount },
    #[error(
        "the payment id is already used for another payee or amount, or with another memo (part_index={part_index})"
    )]
    PaymentIdReused { part_index: u32 },
    #[error("the payment id belongs to a payroll; a single payment needs another id")]
    PayrollIdReused,
    #[error("the wallet has no such outgoing payment")]
    UnknownPayment,
    #[error(
        "while the transaction was being proved, its anchor expired or another copy of this wallet spent its inputs or paid its id; nothing was submitted"
    )]
    ReservationLost,
    #[error(
        "other payments of this wallet still hold the funds or the payment id after timeout={timeout:?}; nothing was submitted"
    )]
    FundsLocked { timeout: Duration },
    #[error(
        "the proving key is not downloaded after timeout={timeout:?}; repeating the payment continues the download"
    )]
    KeyDownloadTimeout { timeout: Duration },
    #[error(
        "the payment is still status={status} after timeout={timeout:?}{}; it stays stored, and any later sync continues it",
        last_error.as_ref().map(|cause| format!(" (last error: {cause})")).unwrap_or_default()
    )]
    WaitTimeout {
        id: PaymentId,
        status: PaymentStatus,
        timeout: Duration,
        last_error: Option<String>,
    },
    #[error("the payment has status={status}, and a later sync may complete it: {cause}")]
    PaymentIncomplete {
        id: PaymentId,
        status: PaymentState,
        cause: Box<WalletError>,
    },
    /// It has the code and the kind of `cause`.
    #[error("{cause}")]
    PaymentRefused {
        id: PaymentId,
        status: PaymentState,
        cause: Box<WalletError>,
    },
    #[error(
        "an equal payment with id=\"{id}\" and status={status} was made at {}, and no command in this directory has shown its result; this call has paid nothing",
        format_timestamp(*timestamp_ms)
    )]
    InterruptedPayment {
        id: PaymentId,
        status: PaymentStatus,
        timestamp_ms: u64,
    },
    #[error(
        "the payment id is cancelled, so no copy of this wallet can pay it; a new payment needs another id"
    )]
    PaymentCancelled,
    #[error(
        "the payroll is cancelled, so no copy of this wallet pays another wage under its id; paid_count={paid_count} of its wages are paid or in transit"
    )]
    PayrollCancelled { paid_count: usize },
    #[error("the payment with id=\"{id}\" has reached its payee, so it cannot be cancelled")]
    AlreadyPaid { id: PaymentId },
    #[error(
        "id=\"{id}\" belongs to a request or an incoming payment of this wallet, and neither can be cancelled: a request stays payable until it expires, and received money stays received; this copy has no outgoing payment with that id"
    )]
    IncomingId { id: PaymentId },
    #[error(
        "the id is not cancelled after timeout={timeout:?}, and may still be paid; repeating the call continues the cancellation"
    )]
    CancellationPending { timeout: Duration },
    #[error("the call was interrupted")]
    Interrupted,
    #[error("the wallet is view-only; spending needs the wallet that has the mnemonic")]
    ViewOnly,
    #[error("the payee asks for no particular amount, and none is given")]
    MissingAmount,
    #[error("the amount differs from the amount of the payment request")]
    AmountMismatch,
    #[error("the invoice is one-time, and this wallet has already paid it with id=\"{id}\"")]
    InvoiceAlreadyPaid { id: PaymentId },
    #[error(
        "the invoice is one-time, and its payment with id=\"{id}\" has status={status}, so it can still arrive or come back; this call has paid nothing"
    )]
    InvoiceInTransit {
        id: PaymentId,
        status: PaymentStatus,
    },
    #[error(
        "a transaction that pays an invoice must have no other output; use a payroll or one payment for each invoice"
    )]
    InvoiceInPayout,
    #[error("the id is already used for a request of another kind, amount, memo or lifetime")]
    RequestIdReused,
    #[error("the wallet has no payment request with this id")]
    UnknownRequest,
    #[error(
        "this copy of the wallet lacks the request, but has received payment_count={payment_count} payments for its id; recover it with the same terms to get its status"
    )]
    RequestTermsMissing { payment_count: usize },
    #[error("the wallet has received no payment with this receipt number or order id")]
    UnknownSale,
    #[error("the order id has sale_count={sale_count} payments; select one by its receipt number")]
    AmbiguousSale { sale_count: usize },
    /// The message lacks the amount (rule PRIV-1), so a front end adds it.
    #[error("the refunds of this sale would exceed what it has received")]
    RefundExceedsSale { returnable: Amount },
    #[error(
        "the sale has no return address: it is a wage, or its payer has declined to give one or uses a release before 0.4.0"
    )]
    NoReturnAddress,
    #[error("the return address has expired, day_count={day_count} days after the sale")]
    ReturnAddressExpired { day_count: u64 },
    /// The message lacks the amount (rule PRIV-1), so a front end adds it.
    #[error(
        "this copy of the wallet lacks the request, and its id was paid at {}",
        format_timestamp(*timestamp_ms)
    )]
    RequestIdPaid { received: Amount, timestamp_ms: u64 },
    #[error(
        "no payment has this request id, but the payment at {} has its amount, and may be for an invoice of a release before 0.3.0, whose address has no id; if the order is unpaid, create the request as a new sale (--new-sale, or new_sale over HTTP); if no order of such a release will be issued again, run `requests --close-legacy` once",
        format_timestamp(*timestamp_ms)
    )]
    AmbiguousRecovery { timestamp_ms: u64 },
    #[error(
        "the invoice is one of this wallet's own, so paying it would count as a sale; a refund needs the customer's address or request"
    )]
    OwnInvoice,
    #[error(
        "cursor={cursor} does not match the history of this copy of the wallet; read from cursor 0, and skip each entry that is already recorded: an incoming one with the same id, or any other with the same id, part_index, height and is_refund"
    )]
    UnknownCursor { cursor: u64 },
    #[error(
        "a till only issues invoices and reads their payments; anything else needs the shop's wallet"
    )]
    TillRestricted,
    #[error("a till's invoice must expire within max_day_count={max_day_count} days")]
    TillRequest { max_day_count: u64 },
    #[error(
        "a till that reads by tags cannot issue a standing request, because all its payers would share one tag key"
    )]
    TillNeedsScan,
    #[error("the sale was already confirmed at {}", format_timestamp(*timestamp_ms))]
    SaleAlreadyConfirmed { timestamp_ms: u64 },
    #[error("the shop has refunded all or part of this sale, so it cannot be confirmed")]
    SaleReturned,
    #[error("the request with this id is cancelled")]
    RequestCancelled,
    #[error("the invoice has received a payment, so it cannot be cancelled")]
    RequestAlreadyPaid,
    #[error("the shop has retired this till, so it issues no more invoices")]
    TillRetired,
    #[error(
        "a recovery of the network has undone the addition of this till, so its shop would not find its sales; add the till again in the shop's wallet"
    )]
    TillUndone,
    #[error("the wallet has no till with this name")]
    UnknownTill,
    #[error("the payment has part_count={part_count} matching parts, and a disclosure proves one")]
    AmbiguousPart { part_count: usize },
    #[error(
        "only a private payment that is settled and sealed by the root can be disclosed or confirmed; this one has kind={kind} and status={status}"
    )]
    NotDisclosable {
        kind: PaymentKind,
        status: PaymentStatus,
    },
    #[error(
        "a selected payment is settled, but the root has not sealed it yet, which its confirmation needs; retry later, or select other payments by their ids"
    )]
    PaymentUnsealed,
    #[error("the disclosure shows no settled payment: {cause}")]
    InvalidDisclosure { cause: &'static str },
    #[error("the confirmation or proof of income is invalid: {cause}")]
    InvalidIncomeProof { cause: String },
    #[error(
        "the wallet has moved to a new wallet on shard={}, so it only forwards its income; the new wallet may have paid any id that this one has not",
        state.shard
    )]
    WalletMoved { state: MoveState },
    #[error(
        "an earlier wallet, which has moved to this one, has paid or cancelled this id or invoice, or has issued this order"
    )]
    InheritedId,
    #[error(
        "an earlier wallet had a payment of this id or invoice in transit at its last move to this one; repeat that move, which frees the id if the payment has come back"
    )]
    InheritedIdInTransit,
    #[error(
        "an earlier wallet, which has moved to this one, has paid these lines under this id, or had them in transit: {}; remove them, and repeat the payroll with the same id{}",
        format_line_ranges(line_numbers),
        match equal_line_numbers.is_empty() {
            true => String::new(),
            false => format!("; these lines equal a paid one but are unpaid, so keep them with another memo: {}", format_line_ranges(equal_line_numbers)),
        }
    )]
    InheritedWages {
        line_numbers: Vec<u64>,
        equal_line_numbers: Vec<u64>,
    },
    #[error(
        "line {line_number}: an earlier wallet, which has moved to this one, may have paid this address; a payroll without an id could repeat its wages, so check that wallet's history, and pass a new id for a new pay period"
    )]
    InheritedPayee { line_number: u64 },
    #[error(
        "an earlier wallet has moved to this one, and any order id may be that of its unpaid invoice; for an id that it has never issued, create the request as a new sale (--new-sale, or new_sale over HTTP); once neither this wallet nor a new till will be given an id of the old wallet or its tills, run `requests --close-inherited` once"
    )]
    InheritedOrdersOpen,
    #[error(
        "an earlier wallet has moved money to this one, but the ledger does not have the ids and invoices that it has paid yet; repeat `move` in the old wallet, or run `move --close-incomplete` here if you have no such wallet; until then, this copy makes only payments without an id to addresses and standing requests"
    )]
    MoveIncomplete,
    #[error(
        "the claim code was redeemed into another wallet, or reclaimed by its issuer, at {}",
        format_timestamp(*timestamp_ms)
    )]
    ClaimSpent { timestamp_ms: u64 },
    #[error(
        "the redemption was refunded, because the wallet's shard is behind; the claim code is still valid, for one fee less"
    )]
    ClaimRefunded,
    #[error(
        "lines {first_line_number} to {last_line_number} are not the rows that an earlier run has started to fund under this id; rows may only be appended, and not changed, removed or sorted"
    )]
    ClaimRowsChanged {
        first_line_number: u64,
        last_line_number: u64,
    },
    #[error("the ledger has no funded claim code with this id, reference or text")]
    UnknownClaim,
    #[error("a payroll is running in this wallet; wait for it to end")]
    PayrollInProgress,
    #[error(
        "the payroll needs a control total or an approval because line {line_number} has {cause}; nothing was paid"
    )]
    TotalRequired {
        line_number: u64,
        cause: &'static str,
    },
    #[error("the plan needs an approval because of line {line_number}: {cause}; nothing was paid")]
    ReviewRequired {
        line_number: u64,
        cause: ReviewCause,
    },
    #[error(
        "the id, addresses, amounts or memos differ from those of the approved plan_digest={approved_digest}; nothing was paid"
    )]
    PlanNotApproved {
        approved_digest: crate::revision::PlanDigest,
    },
    #[error("the wages do not sum to the control total; nothing was paid")]
    TotalMismatch,
    #[error("the payroll did not end within timeout={timeout:?}")]
    PayrollTimeout { timeout: Duration },
    #[error("{}", join_messages(errors))]
    InvalidWages { errors: Vec<RowError> },
    #[error("the one-time invoice is also on line {other_line_number}")]
    RepeatedInvoice { other_line_number: u64 },
    #[error(
        "the row repeats line {other_line_number} in address, amount and memo; give each of two equal wages its own memo"
    )]
    RepeatedWage { other_line_number: u64 },
    #[error(
        "line {line_number}: this wage {}{other_payments}",
        match part_index {
            Some(_) => format!("was refunded, and payment \"{payment_id}\" has since paid its address or its amount"),
            None => format!("is unpaid, and payment \"{payment_id}\" has paid its address since the first run of the payroll"),
        }
    )]
    WagePaidSeparately {
        line_number: u64,
        /// That of the refunded wage. `None` if the wage is unsent.
        part_index: Option<u32>,
        payment_id: PaymentId,
        /// A clause that names the other such payments, or nothing.
        other_payments: String,
    },
    #[error(
        "payroll \"{id}\" has revision={revision}, {}",
        difference.as_ref().map_or("whose file this directory has not read".into(), |difference| format!("whose wages differ from those of this file: {difference}"))
    )]
    PayrollChanged {
        id: PaymentId,
        /// The newest one.
        revision: u32,
        /// `None` if the call has no file.
        difference: Option<Box<FileDifference>>,
    },
    #[error("the payroll has no such wage that is refunded and unpaid")]
    NoUnpaidWage,
    #[error(
        "line {line_number} identifies no wage: the last run in this directory had none there, a later file has another one there, or the payroll has a later revision"
    )]
    UnknownLine { line_number: u64 },
    #[error(
        "payroll \"{id}\" has paid missing_row_count={missing_row_count} wages that this file lacks or has changed, such as part_index={part_index} of the history{}",
        similar_line.map(|(number, field)| format!(", whose {field} differs on line {number}")).unwrap_or_default()
    )]
    PaidWageMissing {
        id: PaymentId,
        missing_row_count: usize,
        part_index: u32,
        /// An unpaid line that resembles that wage, and the name of a field that differs.
        similar_line: Option<(u64, &'static str)>,
    },
    #[error("line {line_number}: payroll \"{id}\" has already paid this address")]
    AmbiguousPayroll {
        line_number: u64,
        id: PaymentId,
        /// The derived id of these rows, if it has already attempted some of them.
        started_id: Option<PaymentId>,
    },
    #[error(
        "payroll \"{id}\" was started without an id and has unsent wages, which may be for the same workers"
    )]
    UnfinishedPayroll { id: PaymentId },
    #[error("the prover failed: {0}")]
    Prover(HostError),
    #[error(transparent)]
    Internal(HostError),
}

impl From<BuildError> for WalletError {
    fn from(error: BuildError) -> Self {
        Self::Internal(error.into())
    }
}

impl From<TreeFull> for WalletError {
    fn from(error: TreeFull) -> Self {
        Self::Internal(error.into())
    }
}

impl WalletError {
    /// The error of any call that needs a light wallet's clear account.
    pub const NO_CLEAR_ACCOUNT: Self = Self::LightUnsupported {
        limitation: "has no clear account",
    };

    pub fn from_invalid_argument(detail: impl Into<String>) -> Self {
        Self::InvalidArgument {
            detail: detail.into(),
        }
    }

    /// Returns the refusal of an invoice whose live payment `id` has `status`.
    pub fn from_invoice_payment(id: PaymentId, status: PaymentStatus) -> Self {
        match status {
            PaymentStatus::Settled => Self::InvoiceAlreadyPaid { id },
            _ => Self::InvoiceInTransit { id, status },
        }
    }

    /// Returns the error whose code this one has.
    pub fn root_cause(&self) -> &Self {
        match self {
            Self::PaymentRefused { cause, .. } => cause,
            _ => self,
        }
    }

    /// Returns the id and the status that every front end shows with this error.
    pub fn cited_payment(&self) -> Option<(&PaymentId, PaymentState)> {
        match self {
            Self::AlreadyPaid { id } | Self::InvoiceAlreadyPaid { id } => {
                Some((id, PaymentState::Stored(PaymentStatus::Settled)))
            }
            Self::InvoiceInTransit { id, status } => Some((id, PaymentState::Stored(*status))),
            Self::PaymentRefused { id, status, .. } => Some((id, *status)),
            _ => self.unfinished_payment(),
        }
    }

    /// Tells whether the error can be due to income or a transaction that the store lacks.
    pub(crate) fn needs_sync(&self) -> bool {
        matches!(
            self,
            Self::InsufficientPrivateFunds { .. }
                | Self::InsufficientClearFunds { .. }
                | Self::RequestExpired { .. }
                | Self::InheritedIdInTransit
                | Self::MoveIncomplete
        )
    }

    /// Tells whether a sync failed only because of the gateways, so that the next one may succeed.
    pub fn is_gateway_failure(&self) -> bool {
        matches!(
            self,
            Self::GatewaysFailed { .. } | Self::ConflictingBlock { .. }
        )
    }

    /// Returns the payment that a failed call may still make. For an error of `Wallet::pay`, `None`
    /// means that the call has paid nothing and will pay nothing.
    pub fn unfinished_payment(&self) -> Option<(&PaymentId, PaymentState)> {
        match self {
            Self::WaitTimeout { id, status, .. } | Self::InterruptedPayment { id, status, .. } => {
                Some((id, PaymentState::Stored(*status)))
            }
            Self::PaymentIncomplete { id, status, .. } => Some((id, *status)),
            _ => None,
        }
    }

    /// Returns a function that attributes an I/O error to `path`.
    pub fn from_path(path: &Path) -> impl Fn(io::Error) -> Self {
        move |cause| Self::Io {
            path: path.into(),
            cause,
        }
    }
}
