//! The wallet's tables. `schema.sql` and its migrations describe them.

mod books;
mod calls;
mod claims;
mod configurations;
mod cursor;
mod deferred;
mod derived_rows;
mod employees;
mod expiry;
mod feed_positions;
mod fees;
mod freshness;
mod inherited_ids;
mod intents;
mod key_changes;
mod lag;
mod lanes;
mod legacy_payrolls;
mod notes;
mod payments;
mod payroll_files;
mod payroll_registrations;
mod payroll_revisions;
mod payroll_state;
mod predecessors;
mod purchases;
mod refund_notices;
mod refunds;
mod requests;
mod rescan;
mod reservations;
mod sales;
mod schema;
pub mod sql;
mod successor;
mod tags;
mod tills;
mod undecided_ids;
mod unfinished_payrolls;
mod unguarded_payments;
mod wages;

pub(crate) use self::{
    books::{BookTotal, Category},
    employees::{EmployeeKey, fold_text},
    payroll_files::FileDigests,
    payroll_registrations::{derive_registration_id, format_payroll_id},
    payroll_state::{PayrollHistory, PayrollVersion},
    predecessors::{Predecessor, format_move_fee_memo, is_move_fee_memo},
    successor::Successor,
    wages::match_wages,
};
pub use self::{
    claims::{
        CLAIM_ID_PREFIX, ClaimSpend, REDEMPTION_MEMO, SpendState, derive_claim_diversifier,
        format_redemption_memo, parse_claim_page_id,
    },
    cursor::{Cursor, ShardStatuses, SyncedBlock},
    deferred::CheckpointDigest,
    employees::Employee,
    feed_positions::FeedPosition,
    freshness::{Finality, SyncState},
    intents::Intent,
    lag::ChainLag,
    lanes::Lanes,
    notes::{NoteOpening, OwnedNote},
    payments::{HistoryQuery, UndecidedPayment},
    purchases::Purchase,
    requests::Lifetime,
    reservations::{Reservation, ReservationTerms, Resource},
    schema::{
        Identity, create_database, has_wallet, insert_wallet, migrate_schema, needs_migration,
        open_database,
    },
    successor::MoveState,
    tags::check_unexpired,
    tills::{Addition, Retirement, Till},
    wages::{Attempt, PartSelector},
};
use crate::{
    account::Account,
    storage::{SqlTransaction, Storage},
};

/// The database within one transaction.
pub struct Store<'a> {
    pub sql: &'a dyn SqlTransaction,
    pub(crate) storage: &'a dyn Storage,
    pub account: &'a Account,
    /// The device's clock at the start of the transaction.
    pub now_ms: u64,
    /// The block of the process's last passed fence, if that is recent.
    pub(crate) fence_height: Option<u64>,
}
