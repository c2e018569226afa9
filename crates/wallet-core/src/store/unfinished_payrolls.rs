//! Rule MOVE-4: the payrolls that a wallet leaves to its successor.

use std::collections::BTreeSet;

use shardnote_protocol::text::PaymentId;

use super::{CLAIM_ID_PREFIX, PayrollVersion, Store};
use crate::{error::Result, status::PaymentState};

impl Store<'_> {
    /// Returns the payrolls that owe a wage which is unsent or refunded, or that need a further run.
    pub(crate) fn list_unfinished_payrolls(&self) -> Result<BTreeSet<PaymentId>> {
        let mut unfinished_ids = BTreeSet::new();
        for id in self.list_started_payrolls()? {
            let history = self.read_payroll_history(&id)?;
            // Rule LOCK-12: the ledger may lack the number of an earlier release's wages.
            let lacks_count = matches!(history.version, PayrollVersion::Legacy(_))
                && history.version.wage_count().is_none();
            if (history.has_unsent_wage() && !history.is_cancelled && !lacks_count)
                || history.has_due_barrier
                || !self.list_owed_refunds(&history)?.is_empty()
                || history.compute_state(self.account) == PaymentState::Conflict
            {
                unfinished_ids.insert(id);
            }
        }
        Ok(unfinished_ids)
    }

    /// Returns the payrolls that owe a wage, or will if one in transit comes back. A successor would give
    /// the rows of claim codes other addresses, so it continues none of those.
    pub(super) fn list_continuable_payrolls(&self) -> Result<BTreeSet<PaymentId>> {
        let mut ids = self.list_unfinished_payrolls()?;
        ids.extend(self.sql.query_rows(
            "SELECT DISTINCT id FROM payments WHERE status IN ('pending', 'saved') AND id IS NOT NULL AND part_index > 0",
            &[],
            |row| row.get_blob(0),
        )?);
        ids.retain(|id| !id.as_bytes().starts_with(CLAIM_ID_PREFIX.as_bytes()));
        Ok(ids)
    }
}
