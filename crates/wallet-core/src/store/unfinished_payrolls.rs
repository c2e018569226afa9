//! Rule MOVE-4: the payrolls that a wallet leaves to its successor.

use std::collections::BTreeSet;

use shardnote_protocol::text::PaymentId;

use super::{Attempt, CLAIM_ID_PREFIX, MoveState, PayrollHistory, PayrollVersion, Store};
use crate::{
    error::Result,
    payment::Payment,
    status::{Direction, PaymentState},
};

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
    pub(super) fn list_open_payrolls(&self) -> Result<BTreeSet<PaymentId>> {
        let mut ids = self.list_unfinished_payrolls()?;
        ids.extend(self.sql.query_rows(
            "SELECT DISTINCT id FROM payments WHERE status IN ('pending', 'saved') AND id IS NOT NULL AND part_index > 0",
            &[],
            |row| row.get_blob(0),
        )?);
        ids.retain(|id| !id.as_bytes().starts_with(CLAIM_ID_PREFIX.as_bytes()));
        Ok(ids)
    }

    /// Tells whether every row that `history` has not paid is still owed. That is unknown after an
    /// amendment, and after another payment that may have replaced a wage.
    pub(super) fn can_successor_continue(&self, history: &PayrollHistory) -> Result<bool> {
        if history.amendment_height.is_some() {
            return Ok(false);
        }
        let (run_height, refunds) = (
            self.read_run_height(&history.id)?,
            self.list_owed_refunds(history)?,
        );
        let has_unsent_wage = history.has_unsent_wage();
        let may_replace_wage = |payment: &Payment| {
            let is_after = |height| payment.height.is_none() || payment.height > height;
            let resembles = |wage: &Attempt| {
                is_after(wage.payment.height)
                    && (payment.address() == wage.payment.address()
                        || payment.amount == wage.amount)
            };
            payment.direction == Direction::Outgoing
                && payment.status.is_live()
                && MoveState::from_payment_id(self.account, &payment.id).is_none()
                && ((has_unsent_wage && is_after(run_height)) || refunds.iter().any(resembles))
        };
        Ok(!(self.list_other_payments(&history.id)?.iter()).any(may_replace_wage))
    }
}
