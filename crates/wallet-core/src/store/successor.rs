//! Rules MOVE-1 to MOVE-3: where a wallet has moved, as this directory and the ledger record it.

use borsh::{BorshDeserialize, BorshSerialize};
use rand::RngExt;
use shardnote_protocol::{
    chain::ShardId,
    digest::derive_secret,
    encoding::{decode, encode},
    request::PaymentUri,
    text::PaymentId,
};

use super::{Store, payroll_registrations::get_id_range, sql::Blob};
use crate::{
    account::Account,
    error::{Result, WalletError},
    payment::Payment,
    status::Direction,
};

/// Makes the ids of one move differ.
type IdNonce = [u8; 8];

/// What every copy of a moved wallet knows of its successor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MoveState {
    pub shard: ShardId,
    /// The first day of the successor's mnemonic, if that derives from this wallet's keys.
    pub derived_first_day: Option<u16>,
}

/// The wallet that this directory pays. The ledger never supplies it, because a thief writes there too.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Successor {
    pub state: MoveState,
    pub request: PaymentUri,
}

/// The prefix depends on the keys, so that no user has chosen an id with it.
fn derive_move_prefix(account: &Account) -> String {
    let parts = [&account.viewing_key.outgoing_key[..]];
    let digest = derive_secret::<6>("shardnote 4 move id", &parts);
    format!("move-{}", hex::encode(*digest))
}

impl MoveState {
    /// Returns a new id for a transaction of the move, from which every copy reads `self`.
    pub(crate) fn generate_payment_id(&self, account: &Account) -> PaymentId {
        let bytes = encode(&(self, rand::rng().random::<IdNonce>()));
        let id = derive_move_prefix(account) + &hex::encode(bytes);
        id.parse().expect("43 ASCII characters are a payment id")
    }

    /// Returns `None` unless `id` is that of a transaction of a move.
    pub fn from_payment_id(account: &Account, id: &PaymentId) -> Option<Self> {
        let id = id.to_string();
        let bytes = hex::decode(id.strip_prefix(&derive_move_prefix(account))?).ok()?;
        let (state, _): (Self, IdNonce) = decode(&bytes).ok()?;
        Some(state)
    }
}

impl Store<'_> {
    pub(crate) fn read_successor(&self) -> Result<Option<Successor>> {
        (self.sql).query_first_row("SELECT successor FROM successor", &[], |row| {
            row.get_blob(0)
        })
    }

    pub(crate) fn write_successor(&self, successor: &Successor) -> Result<()> {
        let sql = "REPLACE INTO successor VALUES (0, ?1, 1, NULL, 0)";
        self.sql.execute_statement(sql, &[&Blob(successor)])?;
        self.record_move_start()
    }

    /// Records which payments the user can have seen before the move, unless an earlier call has.
    pub(crate) fn record_move_start(&self) -> Result<()> {
        if self.read_move_start_height()?.is_some() {
            return Ok(());
        }
        // A light wallet knows its own transactions without a sync.
        let payments = self.list_payments()?.into_iter();
        let own_payments = payments.filter(|payment| payment.direction != Direction::Incoming);
        let height = (own_payments.filter_map(|payment| payment.height))
            .fold(self.read_synced_block()?.height, u64::max);
        (self.sql).execute_statement("UPDATE successor SET start_height = ?1", &[&height])?;
        let sql = "INSERT OR IGNORE INTO local_payments SELECT id FROM payments WHERE status = 'pending' AND id IS NOT NULL";
        self.sql.execute_statement(sql, &[])
    }

    pub(crate) fn read_move_start_height(&self) -> Result<Option<u64>> {
        let sql = "SELECT start_height FROM successor WHERE start_height IS NOT NULL";
        self.sql.query_first_row(sql, &[], |row| row.get(0))
    }

    /// Records that this directory pays `id`, if it has started a move.
    pub(super) fn record_local_payment(&self, id: &PaymentId) -> Result<()> {
        let sql = "INSERT OR IGNORE INTO local_payments SELECT ?1 FROM successor";
        self.sql.execute_statement(sql, &[&Blob(id)])
    }

    pub(crate) fn is_local_payment(&self, id: &PaymentId) -> Result<bool> {
        (self.sql).has_row("SELECT 1 FROM local_payments WHERE id = ?1", &[&Blob(id)])
    }

    pub(crate) fn activate_successor(&self) -> Result<()> {
        (self.sql).execute_statement(
            "UPDATE successor SET is_active = 1 WHERE NOT is_active",
            &[],
        )
    }

    /// Rule MOVE-3: lets the wallet pay again unless a transaction of a move is saved or still can be. An
    /// inactive successor stays the payee of the next move.
    pub(crate) fn deactivate_unused_successor(&self) -> Result<()> {
        let [first_id, last_id] = get_id_range(&derive_move_prefix(self.account));
        self.sql.execute_statement(
            "UPDATE successor SET is_active = 0 WHERE is_active AND NOT EXISTS (
                 SELECT 1 FROM payments WHERE id IS NOT NULL AND id >= ?1 AND id <= ?2 AND +status != 'failed')",
            &[&first_id, &last_id],
        )
    }

    /// Records that a move has ended without an error, if it has had no money for a transaction.
    pub(crate) fn record_missing_fee(&self) -> Result<()> {
        (self.sql).execute_statement(
            "UPDATE successor SET awaits_fee = 1 WHERE NOT is_active",
            &[],
        )
    }

    fn read_active_successor(&self) -> Result<Option<Successor>> {
        let sql = "SELECT successor FROM successor WHERE is_active";
        self.sql.query_first_row(sql, &[], |row| row.get_blob(0))
    }

    /// Returns the saved transactions of all copies' moves, oldest first.
    pub(crate) fn list_move_payments(&self) -> Result<Vec<(MoveState, Payment)>> {
        let payments = self.list_saved_by_prefix(&derive_move_prefix(self.account))?;
        let add_state = |payment: Payment| {
            Some((
                MoveState::from_payment_id(self.account, &payment.id)?,
                payment,
            ))
        };
        Ok(payments.into_iter().filter_map(add_state).collect())
    }

    /// Returns this directory's move, or else the newest one on the ledger.
    pub(crate) fn read_move_state(&self) -> Result<Option<MoveState>> {
        match self.read_active_successor()? {
            Some(successor) => Ok(Some(successor.state)),
            None => Ok(self.list_move_payments()?.pop().map(|(state, _)| state)),
        }
    }

    /// Rule MOVE-3: fails if any copy has moved the wallet.
    pub(crate) fn check_not_moved(&self) -> Result<()> {
        (self.read_move_state()?).map_or(Ok(()), |state| Err(WalletError::WalletMoved { state }))
    }

    /// Like [`Self::check_not_moved`], and also fails while this directory's move awaits its fee. The
    /// directory then still issues requests, with which it can get that money.
    pub(crate) fn check_no_successor_pays(&self) -> Result<()> {
        self.check_not_moved()?;
        let sql = "SELECT successor FROM successor WHERE awaits_fee";
        let successor = (self.sql).query_first_row(sql, &[], |row| row.get_blob(0))?;
        successor.map_or(Ok(()), |Successor { state, .. }| {
            Err(WalletError::WalletMoved { state })
        })
    }

    /// Rule MOVE-2: refuses a derived `target` after a move to another mnemonic, because a thief may
    /// derive it too, and after a move to another shard, because both successors could pay one id.
    pub(crate) fn check_move_allowed(&self, target: MoveState) -> Result<()> {
        if target.derived_first_day.is_none() {
            return Ok(());
        }
        let mut states = Vec::from_iter(
            self.list_move_payments()?
                .into_iter()
                .map(|(state, _)| state),
        );
        states.extend(
            self.read_active_successor()?
                .map(|successor| successor.state),
        );
        (states
            .iter()
            .find(|state| state.derived_first_day.is_none()))
        .or(states.first().filter(|state| state.shard != target.shard))
        .map_or(Ok(()), |&state| Err(WalletError::WalletMoved { state }))
    }

    /// Rule MOVE-2: returns the first day of the derived successor on `shard`. That is the day of the
    /// first saved move there, or else the one that this directory has chosen.
    pub(crate) fn read_successor_day(&self, shard: ShardId) -> Result<Option<u16>> {
        let mut states = self
            .list_move_payments()?
            .into_iter()
            .map(|(state, _)| state);
        let saved_day =
            states.find_map(|state| state.derived_first_day.filter(|_| state.shard == shard));
        let sql = "SELECT first_day FROM successor_days WHERE shard = ?1";
        let chosen_day = (self.sql).query_first_row(sql, &[&shard.0], |row| row.get::<u32>(0))?;
        Ok(saved_day.or(chosen_day.and_then(|day| day.try_into().ok())))
    }

    pub(crate) fn write_successor_day(&self, shard: ShardId, first_day: u16) -> Result<()> {
        let sql = "INSERT INTO successor_days VALUES (?1, ?2)";
        (self.sql).execute_statement(sql, &[&shard.0, &u32::from(first_day)])
    }
}
