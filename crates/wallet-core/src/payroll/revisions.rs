//! Rules LOCK-6 and LOCK-12: decides whether a file continues its payroll, revises it, or is refused.

use std::collections::{HashMap, HashSet};

use shardnote_protocol::digest::Digest;

use super::matching::{Matching, PayrollFile, check_paid_wages, list_displaced_rows};
use crate::{
    error::{FileDifference, Result, WalletError},
    order_tag::find_lock_id,
    revision::{PlanDigest, Revision, RevisionKind},
    status::{PaymentState, PaymentStatus},
    store::{PayrollHistory, PayrollVersion, Store},
};

/// Returns the revision that a run of `file` must save first, or `None` if it needs none.
pub(super) fn select_revision(
    store: &Store,
    file: &PayrollFile,
    matching: &Matching,
    amends_revision: Option<u32>,
) -> Result<Option<Revision>> {
    let history = &matching.history;
    // A cancellation that came after the last wage has stopped nothing of this file.
    let is_paid =
        || history.compute_state(store.account) == PaymentState::Stored(PaymentStatus::Settled);
    if history.is_cancelled && is_paid() && has_newest_wages(store, file, matching) {
        return Ok(None);
    }
    check_not_cancelled(history)?;
    // Rule LOCK-7: the cancellation of an invoice's default id spends no lock of that id.
    if history.is_single_payment() || find_lock_id(&file.id) != file.id {
        return Err(WalletError::PaymentIdReused { part_index: 0 });
    }
    let due_rows = matching.list_due_rows(&file.rows).map(|(row, _)| row);
    check_paid_wages(&file.id, &matching.unmatched, due_rows)?;
    let build_revision = |number, kind| Revision {
        number,
        kind,
        wage_count: file.rows.len() as u32,
        total: file.total,
        digest: file.digests.plan_digest,
    };
    let Some(number) = history.version.number() else {
        // An amendment under a mistyped id would pay every wage again.
        return match amends_revision {
            Some(_) => Err(WalletError::UnknownPayment),
            None => Ok(Some(build_revision(1, RevisionKind::Append))),
        };
    };
    if has_newest_wages(store, file, matching) {
        return Ok(None);
    }
    if amends_revision == Some(number) {
        return Ok(Some(build_revision(number + 1, RevisionKind::Amendment)));
    }
    let known_wages = find_newest_wages(store, file, history)?;
    let difference = compare_file(file, matching, known_wages.as_deref());
    // Rule LOCK-12: another copy has only the count of an earlier release to check the file against.
    let is_verified = known_wages.is_some() || matches!(history.version, PayrollVersion::Legacy(_));
    let new_line_numbers = HashSet::<_>::from_iter(&difference.new_line_numbers);
    let is_new = |index: usize| new_line_numbers.contains(&file.rows[index].0);
    let has_all_wages = difference.missing_wage_count == 0
        && (!file.hides_earlier_wages || list_displaced_rows(&file.rows, is_new).is_empty());
    if is_verified && has_all_wages && history.amendment_height.is_none() {
        return Ok(Some(build_revision(number + 1, RevisionKind::Append)));
    }
    Err(WalletError::PayrollChanged {
        id: file.id.clone(),
        revision: number,
        difference: Some(Box::new(difference)),
    })
}

pub(super) fn check_not_cancelled(history: &PayrollHistory) -> Result<()> {
    match history.is_cancelled {
        true => Err(WalletError::PayrollCancelled {
            paid_count: history.wages.iter().filter(|wage| wage.is_paid()).count(),
        }),
        false => Ok(()),
    }
}

/// Tells whether every copy already knows that the payroll consists of the wages of `file`.
fn has_newest_wages(store: &Store, file: &PayrollFile, matching: &Matching) -> bool {
    let history = &matching.history;
    match history.version {
        PayrollVersion::Unsaved => false,
        PayrollVersion::Legacy(counts) => {
            counts.is_saved
                && matching.list_due_rows(&file.rows).next().is_none()
                && history.compute_state(store.account)
                    == PaymentState::Stored(PaymentStatus::Settled)
        }
        PayrollVersion::Saved(revision) => revision.digest == file.digests.plan_digest,
    }
}

/// Returns the wages of the newest revision if they are those of a stored file, the attempted ones, or
/// the first rows of `file`. The revision's digest verifies each candidate.
fn find_newest_wages(
    store: &Store,
    file: &PayrollFile,
    history: &PayrollHistory,
) -> Result<Option<Vec<Digest>>> {
    let attempted_digests = history.list_digests(|_| true);
    let revision = match history.version {
        PayrollVersion::Unsaved => return Ok(None),
        PayrollVersion::Legacy(counts) => {
            return store.find_legacy_wages(&file.id, counts, attempted_digests);
        }
        PayrollVersion::Saved(revision) => revision,
    };
    let first_rows = (file.digests.wage_digests).get(..revision.wage_count as usize);
    let candidates = [
        store.read_payroll_file(&file.id, revision.digest)?,
        Some(attempted_digests),
        first_rows.map(<[_]>::to_vec),
    ];
    Ok((candidates.into_iter().flatten())
        .find(|wages| PlanDigest::compute(store.account, &file.id, wages) == revision.digest))
}

/// `known_wages` are those of the newest revision, if this copy has them.
fn compare_file(
    file: &PayrollFile,
    matching: &Matching,
    known_wages: Option<&[Digest]>,
) -> FileDifference {
    let (history, row_count) = (&matching.history, file.rows.len());
    let wage_count = history.version.wage_count();
    let mut new_line_numbers = Vec::new();
    let missing_wage_count = match known_wages {
        Some(known_wages) => {
            let mut counts = HashMap::<_, usize>::new();
            for digest in known_wages {
                *counts.entry(digest).or_default() += 1;
            }
            let digests = &file.digests;
            for (&line_number, digest) in digests.line_numbers.iter().zip(&digests.wage_digests) {
                match counts.get_mut(digest) {
                    Some(count @ 1..) => *count -= 1,
                    _ => new_line_numbers.push(line_number),
                }
            }
            counts.values().sum()
        }
        None => {
            let unmatched = matching.unmatched.iter();
            let refunded_wages =
                unmatched.filter(|wage| wage.payment.height >= history.amendment_height);
            (refunded_wages.count()).max(wage_count.unwrap_or(0).saturating_sub(row_count))
        }
    };
    FileDifference {
        wage_count,
        row_count,
        missing_wage_count,
        new_line_numbers,
    }
}
