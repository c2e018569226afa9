//! The errors of the wallet. None holds a private amount, address, key or memo (rule PRIV-1).

use std::{
    io,
    path::{Path, PathBuf},
    time::Duration,
};

use shardnote_api::ApiError;
use shardnote_proof::{KeyError, ProveError};
use shardnote_protocol::{
    amount::Amount,
    builder::BuildError,
    chain::{ChainId, ShardId},
    network::NetworkError,
    text::PaymentId,
    tree::TreeFull,
};

use crate::{PaymentKind, PaymentStatus, PayrollError};

pub(crate) type Result<T> = std::result::Result<T, WalletError>;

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
    #[error("the wallet database failed: {0}")]
    Database(#[from] rusqlite::Error),
    #[error("the wallet database has schema_version={schema_version}; expected {expected_version}")]
    UnsupportedSchema {
        schema_version: u32,
        expected_version: u32,
    },
    #[error("the wallet database is corrupt: {detail}; restore the wallet from its mnemonic")]
    Corrupt { detail: &'static str },
    #[error(transparent)]
    Network(#[from] NetworkError),
    #[error("shard={shard} does not exist: the network has shard_count={shard_count}")]
    UnknownShard { shard: ShardId, shard_count: usize },
    #[error("the list of gateways is empty")]
    NoGateways,
    #[error(transparent)]
    GatewayConfiguration(ApiError),
    #[error("every gateway is unreachable or failed: {causes}")]
    GatewaysFailed { causes: String },
    #[error(
        "the newest block of shard={shard} that any gateway serves is age_ms={age_ms} old: the shard or the gateways are stalled, or this machine's clock is wrong; retry later or pass --allow-delay"
    )]
    Stale { shard: ShardId, age_ms: u64 },
    #[error(
        "LIGHT-1: a light wallet needs 4 distinct gateways, but has gateway_count={gateway_count}"
    )]
    TooFewGateways { gateway_count: usize },
    #[error(
        "LIGHT-1: a light wallet needs 4 working gateways and never queries fewer; retry later, or restore it as a scan wallet: {causes}"
    )]
    LightSyncFailed { causes: String },
    #[error(
        "the restore is incomplete, because its shard has not minted the wallet's newest notes; sync again"
    )]
    RestoreIncomplete,
    #[error("a light wallet has no clear account; restore it as a scan wallet to use one")]
    LightClearAccount,
    #[error("a scan wallet finds every payment at once; only a light wallet has a schedule")]
    ScanSchedule,
    #[error("TAG-3: the payment request has expired (part_index={part_index}); ask for a new one")]
    RequestExpired { part_index: u32 },
    #[error("TAG-4: an invoice of a light wallet expires within max_day_count={max_day_count}")]
    InvoiceLifetime { max_day_count: u64 },
    #[error("TAG-4: a light wallet issues at most max_count={max_count} {scope}")]
    TooManyRequests { scope: &'static str, max_count: u64 },
    #[error("no gateway has served a block of chain={chain} yet")]
    NotSynced { chain: ChainId },
    #[error(
        "WALLET-3: the cross-shard payment is refused, because chain={chain} is lag_ms={lag_ms} behind, more than 3 epochs; retry later or pass --allow-delay"
    )]
    ChainBehind { chain: ChainId, lag_ms: u64 },
    #[error("the amount is zero; it must be at least {}", Amount(1))]
    ZeroAmount,
    #[error("output_count={output_count} is not between 1 and {max_output_count}")]
    OutputCount {
        output_count: usize,
        max_output_count: usize,
    },
    #[error("part_index={part_index} appears twice in one transaction")]
    RepeatedPart { part_index: u32 },
    #[error("an output that is not a payment must pay an address of this wallet")]
    ForeignChangeAddress,
    #[error("the payment id is empty")]
    EmptyPaymentId,
    #[error(
        "insufficient funds: the private balance does not cover the amount plus fee={fee} for each transaction"
    )]
    InsufficientPrivateFunds { fee: Amount },
    #[error("insufficient funds: the clear balance does not cover the amount plus fee={fee}")]
    InsufficientClearFunds { fee: Amount },
    #[error(
        "a clear transfer stays within one shard: the address is on shard={payee_shard}, and the wallet on shard={shard}"
    )]
    ClearTransferAcrossShards {
        shard: ShardId,
        payee_shard: ShardId,
    },
    #[error("the payment id is already used for another payee or amount (part_index={part_index})")]
    PaymentIdReused { part_index: u32 },
    #[error("the payment id belongs to a payroll; a single payment needs another id")]
    PayrollIdReused,
    #[error("the wallet has no outgoing payment with this id")]
    UnknownPayment,
    #[error(
        "while the transaction was being proved, its anchor expired or another copy of this wallet spent its inputs or paid its id; nothing was submitted"
    )]
    ReservationLost,
    #[error(
        "other payments of this wallet still hold the funds or the payment id after timeout={timeout:?}; nothing was submitted"
    )]
    FundsLocked { timeout: Duration },
    #[error("a sweep that the payment needs is still status={status}; the payment was not made")]
    SweepIncomplete { status: PaymentStatus },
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
    #[error("KEY-2: the wallet is view-only; spending needs the wallet that has the mnemonic")]
    ViewOnly,
    #[error("the payee asks for no particular amount; pass --amount or --all")]
    MissingAmount,
    #[error("the amount differs from the amount of the payment request")]
    AmountMismatch,
    #[error("the invoice is one-time, and this wallet has already paid it with id=\"{id}\"")]
    InvoiceAlreadyPaid { id: PaymentId },
    #[error("the id is already used for a request of another kind, amount or memo")]
    RequestIdReused,
    #[error("the wallet has no payment request with this id")]
    UnknownRequest,
    #[error(
        "the payment has part_count={part_count} parts; select one with --part, as the history lists it"
    )]
    AmbiguousPart { part_count: usize },
    #[error(
        "only a private payment that is settled and sealed by the root can be disclosed; this one has kind={kind} and status={status}"
    )]
    NotDisclosable {
        kind: PaymentKind,
        status: PaymentStatus,
    },
    #[error("WALLET-1: the disclosure shows no settled payment: {cause}")]
    InvalidDisclosure { cause: &'static str },
    #[error(transparent)]
    Payroll(#[from] PayrollError),
    #[error("cannot start the prover's threads: {0}")]
    ThreadPool(#[from] rayon::ThreadPoolBuildError),
    #[error(transparent)]
    Build(#[from] BuildError),
    #[error(transparent)]
    ProvingKey(#[from] KeyError),
    #[error(transparent)]
    Prove(#[from] ProveError),
    #[error(transparent)]
    TreeFull(#[from] TreeFull),
}

impl WalletError {
    /// Tells whether a sync failed only because of the gateways, so that the next one may succeed.
    pub fn is_gateway_failure(&self) -> bool {
        matches!(
            self,
            Self::GatewaysFailed { .. } | Self::LightSyncFailed { .. }
        )
    }

    /// Returns a function that attributes an I/O error to `path`.
    pub(crate) fn from_path(path: &Path) -> impl Fn(io::Error) -> Self {
        move |cause| Self::Io {
            path: path.into(),
            cause,
        }
    }
}
