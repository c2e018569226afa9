//! Rule LOCK-13: the one status that every copy computes for a payroll.

use shardnote_protocol::{digest::Digest, text::PaymentId};

use super::{Attempt, Resource, Store, legacy_payrolls::LegacyCounts, wages::match_wages};
use crate::{
    account::Account,
    error::Result,
    intent::IntentState,
    payment::Payment,
    revision::{PlanDigest, RECORD_PART_INDEX, Revision, RevisionKind},
    status::{PaymentState, PaymentStatus},
};

/// What says which wages a payroll owes.
#[derive(Clone, Copy)]
pub(crate) enum PayrollVersion {
    /// No transaction of the payroll but its registration is saved.
    Unsaved,
    /// Revision 0 (rule LOCK-12).
    Legacy(LegacyCounts),
    /// The newest revision.
    Saved(Revision),
}

/// The history of one payroll id, as of one database transaction.
pub(crate) struct PayrollHistory {
    pub id: PaymentId,
    pub version: PayrollVersion,
    /// The height of the newest amendment.
    pub amendment_height: Option<u64>,
    pub is_cancelled: bool,
    pub has_due_barrier: bool,
    /// The latest attempt of each wage, unless it has failed. They are ordered by `part_index`.
    pub wages: Vec<Attempt>,
}

impl PayrollVersion {
    /// Returns the value that an amendment must name.
    pub fn number(&self) -> Option<u32> {
        match self {
            Self::Unsaved => None,
            Self::Legacy(_) => Some(0),
            Self::Saved(revision) => Some(revision.number),
        }
    }

    pub fn plan_digest(&self) -> Option<PlanDigest> {
        match self {
            Self::Saved(revision) => Some(revision.digest),
            _ => None,
        }
    }

    pub fn wage_count(&self) -> Option<usize> {
        match self {
            Self::Unsaved => None,
            Self::Legacy(counts) => counts.highest_count,
            Self::Saved(revision) => Some(revision.wage_count as usize),
        }
    }
}

impl PayrollHistory {
    /// Tells whether a single payment has the id, which a payroll without a revision may have tried.
    pub fn is_single_payment(&self) -> bool {
        (self.wages.last()).is_some_and(|wage| !wage.payment.is_wage())
    }

    /// Returns the digests of the wages that `is_selected` accepts.
    pub fn list_digests(&self, is_selected: impl Fn(&Attempt) -> bool) -> Vec<Digest> {
        let wages = self.wages.iter().filter(|wage| is_selected(wage));
        wages.filter_map(Attempt::compute_digest).collect()
    }

    /// Tells whether the ledger lacks an attempt of a wage of the newest revision, or may lack one.
    /// A wage that was refunded before an amendment may be withdrawn, so it does not count.
    pub fn has_unsent_wage(&self) -> bool {
        let sent_wages = self.wages.iter().filter(|wage| {
            let height = wage.payment.height;
            height.is_some() && (wage.is_paid() || height >= self.amendment_height)
        });
        (self.version.wage_count()).is_none_or(|wage_count| sent_wages.count() < wage_count)
    }

    /// Returns the state by the ledger and the wages that this copy has stored.
    pub fn compute_state(&self, account: &Account) -> PaymentState {
        let statuses = (self.wages.iter()).filter_map(|wage| match wage.compute_state() {
            IntentState::Attempted(status) => Some(status),
            _ => None,
        });
        let status = PaymentStatus::combine(statuses);
        if let Some(status @ (PaymentStatus::Pending | PaymentStatus::Saved)) = status {
            return PaymentState::Stored(status);
        }
        let paid_digests = self.list_digests(Attempt::is_paid);
        let is_count_reached =
            (self.version.wage_count()).is_some_and(|count| paid_digests.len() >= count);
        let is_paid = match self.version {
            PayrollVersion::Unsaved => false,
            PayrollVersion::Legacy(counts) => {
                status == Some(PaymentStatus::Settled)
                    && counts.highest_count == Some(paid_digests.len())
                    && !counts.has_decreased
            }
            PayrollVersion::Saved(revision) => {
                PlanDigest::compute(account, &self.id, &paid_digests) == revision.digest
            }
        };
        let has_refund = status == Some(PaymentStatus::Refunded);
        match self.version {
            PayrollVersion::Saved(_) if is_count_reached && !is_paid && !self.is_cancelled => {
                PaymentState::Conflict
            }
            _ if self.has_due_barrier => PaymentState::Incomplete,
            _ if is_paid => PaymentState::Stored(PaymentStatus::Settled),
            _ if self.is_cancelled => PaymentState::Cancelled,
            PayrollVersion::Legacy(_) if has_refund => {
                PaymentState::Stored(PaymentStatus::Refunded)
            }
            PayrollVersion::Legacy(counts)
                if counts.has_decreased
                    || is_count_reached
                    || (counts.highest_count.is_none() && status.is_some()) =>
            {
                PaymentState::Unknown
            }
            _ if self.has_unsent_wage() => PaymentState::Incomplete,
            _ => PaymentState::Stored(PaymentStatus::Refunded),
        }
    }
}

impl Store<'_> {
    pub(crate) fn read_payroll_history(&self, id: &PaymentId) -> Result<PayrollHistory> {
        let (revisions, mut wages) = (self.list_revisions(id)?, self.list_wages(id)?);
        wages.retain(|wage| !wage.is_failed());
        let has_saved_wage =
            (wages.iter()).any(|wage| wage.payment.is_wage() && wage.payment.height.is_some());
        let version = match revisions.last() {
            Some(&(revision, _)) => PayrollVersion::Saved(revision),
            None if has_saved_wage || !self.list_legacy_splits(id)?.is_empty() => {
                PayrollVersion::Legacy(self.read_legacy_counts(id)?)
            }
            None => PayrollVersion::Unsaved,
        };
        let amendment =
            (revisions.iter()).rfind(|(revision, _)| revision.kind == RevisionKind::Amendment);
        Ok(PayrollHistory {
            id: id.clone(),
            version,
            amendment_height: amendment.map(|&(_, height)| height),
            is_cancelled: self.is_cancelled(id)?,
            has_due_barrier: !self.list_due_barriers(id)?.is_empty(),
            wages,
        })
    }

    /// Returns the state of `id`, or `None` unless it is the id of a payroll. `is_running` tells
    /// whether a call in this directory is paying it.
    pub(crate) fn read_payroll_state(
        &self,
        id: &PaymentId,
        is_running: bool,
    ) -> Result<Option<PaymentState>> {
        let history = self.read_payroll_history(id)?;
        if history.is_single_payment() {
            return Ok(None);
        }
        let is_revision_pending =
            (self.find_lock_holder(&Resource::Part(id.clone(), RECORD_PART_INDEX))?).is_some();
        let mut state = history.compute_state(self.account);
        if matches!(history.version, PayrollVersion::Unsaved)
            && !is_revision_pending
            && self.read_registration_height(id)?.is_none()
        {
            if !self.list_parts(id)?.iter().any(Payment::is_wage) {
                return Ok(None);
            }
            // The only transaction of the payroll is pending or has failed.
            if state == PaymentState::Incomplete {
                state = PaymentState::Stored(PaymentStatus::Failed);
            }
        }
        // Until a run has saved its revision, only this directory knows of it.
        let has_later_revision = is_running
            && (self.read_last_run_digest(id)?)
                .is_some_and(|digest| history.version.plan_digest() != Some(digest));
        Ok(Some(match state {
            PaymentState::Stored(PaymentStatus::Pending | PaymentStatus::Saved)
            | PaymentState::Cancelled => state,
            _ if is_revision_pending || has_later_revision => PaymentState::Preparing,
            PaymentState::Stored(PaymentStatus::Settled) => state,
            _ if is_running => PaymentState::Preparing,
            _ => state,
        }))
    }

    /// Returns the refunded wages of `history` that are still owed, or that may be: without the file
    /// of an amended payroll, a copy cannot tell which wages are withdrawn.
    pub(crate) fn list_owed_refunds(&self, history: &PayrollHistory) -> Result<Vec<Attempt>> {
        let state = history.compute_state(self.account);
        if history.is_cancelled || state == PaymentState::Stored(PaymentStatus::Settled) {
            return Ok(Vec::new());
        }
        let mut wages = history.wages.clone();
        if let Some(wage_digests) = self.read_newest_file(history)? {
            let attempts = match_wages(wages, &wage_digests).0;
            wages = attempts.into_iter().flatten().collect();
            wages.sort_by_key(|wage| wage.payment.part_index);
        }
        wages.retain(|wage| wage.is_refunded() && wage.payment.is_wage());
        Ok(wages)
    }

    /// Returns the wages of the newest revision, if this directory has read its file.
    pub(crate) fn read_newest_file(&self, history: &PayrollHistory) -> Result<Option<Vec<Digest>>> {
        (history.version.plan_digest()).map_or(Ok(None), |digest| {
            self.read_payroll_file(&history.id, digest)
        })
    }

    /// Returns the results of [`Self::list_owed_refunds`] for all payrolls, each with whether an
    /// amendment may have withdrawn it.
    pub(crate) fn list_unpaid_wages(&self) -> Result<Vec<(Payment, bool)>> {
        let mut wages = Vec::new();
        for id in self.list_refunded_payrolls()? {
            let history = self.read_payroll_history(&id)?;
            let has_file = self.read_newest_file(&history)?.is_some();
            wages.extend(self.list_owed_refunds(&history)?.into_iter().map(|wage| {
                let may_be_withdrawn = !has_file && wage.payment.height < history.amendment_height;
                (wage.payment, may_be_withdrawn)
            }));
        }
        Ok(wages)
    }
}
