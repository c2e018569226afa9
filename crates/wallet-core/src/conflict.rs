//! Rule WALLET-4: a wallet whose stored history is not the network's gives no further answer.
//!
//! A conflicting certificate alone proves nothing, because a gateway can keep and replay the blocks that a
//! recovery has abandoned. Only a recovery record or a read fence shows which history continues.

use serde::Serialize;
use shardnote_protocol::{amount::Amount, chain::ChainId};

use crate::{
    context::Context,
    error::{GatewayFault, Result, WalletError},
    fence::fetch_fenced_header,
    history::list_history,
    status::{Direction, PaymentKind},
    storage::Access,
    store::{HistoryQuery, Store},
};

/// An entry of a history that may be undone, so it has no status. The fields are the keys of its JSON form.
#[derive(Clone, PartialEq, Eq, Serialize)]
pub struct UnverifiedPayment {
    pub id: String,
    pub direction: Direction,
    pub kind: PaymentKind,
    pub amount: Amount,
    /// A private address is abbreviated.
    pub to: Option<String>,
    pub memo: String,
    pub request_id: Option<String>,
    pub timestamp_ms: u64,
}

shardnote_protocol::impl_redacted_debug!(UnverifiedPayment);

/// Returns the live entries, oldest first, also after a history conflict.
pub(crate) async fn list_unverified_payments(context: &Context) -> Result<Vec<UnverifiedPayment>> {
    let reader = context.clone();
    let read_entries = move || {
        reader.run_blocking_transaction(Access::Read, |store| {
            list_history(store, HistoryQuery::default())
        })
    };
    let entries = context.executor.run_blocking(read_entries).await?;
    let payments = (entries.into_iter().filter(|entry| entry.status.is_live())).map(|entry| {
        UnverifiedPayment {
            id: entry.id,
            direction: entry.direction,
            kind: entry.kind,
            amount: entry.amount,
            to: entry.to,
            memo: entry.memo,
            request_id: entry.request_id,
            timestamp_ms: entry.timestamp_ms,
        }
    });
    Ok(payments.collect())
}

impl Store<'_> {
    /// Fails with [`WalletError::HistoryConflict`] if any process has stored a conflict, this one has
    /// confirmed one, or a known recovery record abandons the cursor.
    pub(crate) fn check_history(&self) -> Result<()> {
        let sql = "SELECT height FROM history_conflict";
        let stored_height = self.sql.query_first_row(sql, &[], |row| row.get(0))?;
        if let Some(height) = stored_height.or(self.account.conflict_height.get().copied()) {
            return Err(WalletError::HistoryConflict { height });
        }
        let (committees, chain) = (&self.account.committees, ChainId::Shard(self.account.shard));
        if committees.has_record(chain)
            && let Some(header) = self.read_cursor()?.header
            && committees.is_abandoned(chain, header.context.view)
        {
            let height = header.height;
            return Err(WalletError::HistoryConflict { height });
        }
        Ok(())
    }

    pub(crate) fn write_history_conflict(&self, height: u64) -> Result<()> {
        let sql = "INSERT OR IGNORE INTO history_conflict VALUES (0, ?1)";
        self.sql.execute_statement(sql, &[&height])
    }
}

impl Context {
    /// Returns [`WalletError::HistoryConflict`] if the nodes confirm a conflict that `error` reports, and
    /// otherwise `error`.
    pub async fn confirm_conflict(&self, error: WalletError) -> WalletError {
        let has_fault = |is_match: fn(&GatewayFault) -> bool| match &error {
            WalletError::GatewaysFailed { failures } => {
                failures.iter().any(|failure| is_match(&failure.fault))
            }
            _ => false,
        };
        let is_certified = matches!(error, WalletError::ConflictingBlock { .. })
            || has_fault(|fault| matches!(fault, GatewayFault::ConflictingHistory { .. }));
        if !is_certified && !has_fault(|fault| matches!(fault, GatewayFault::OtherHistory { .. })) {
            return error;
        }
        (self.compare_with_fence(is_certified).await.err()).unwrap_or(error)
    }

    /// Fails if the block of a new fence is not in the stored history. A later block shows that only if
    /// no gateway could extend that history, and one `has_certified_conflict`.
    pub(crate) async fn compare_with_fence(&self, has_certified_conflict: bool) -> Result<()> {
        let Some(stored) = self.read_cursor().await?.header else {
            return Ok(());
        };
        let fenced = fetch_fenced_header(self).await;
        // Another process may have extended the history meanwhile.
        if self.read_cursor().await?.height() == stored.height
            && let Some(fenced) = fenced
            && fenced != stored
            && (fenced.height <= stored.height || has_certified_conflict)
        {
            self.account.conflict_height.get_or_init(|| stored.height);
        }
        self.read_store(|_| Ok(())).await
    }
}
