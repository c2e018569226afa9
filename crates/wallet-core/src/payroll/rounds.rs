//! Makes the transactions of a payroll in rounds, and plans again after each (rule LOCK-5).

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering},
};

use shardnote_protocol::text::PaymentId;

use crate::{
    error::{Result, WalletError},
    plan::{Job, PayrollWork, RoundOptions, Step},
    platform::MaybeSendSync,
    spend::{
        ConflictCounter, Payer, PaymentOptions, run_batch, wait_for_sweeps, wait_until_saved_since,
    },
    store::{Store, derive_registration_id},
};

/// Makes each of `jobs` skip once the facts from which its round was planned have changed. A job that
/// loses its inputs during its proof runs again by itself.
fn skip_outdated_jobs(store: &Store, id: &PaymentId, jobs: Vec<Job>) -> Result<Vec<Job>> {
    let read_version = |store: &Store, id: &PaymentId| -> Result<_> {
        Ok((
            store.read_newest_revision(id)?,
            store.is_cancelled(id)?,
            store.is_payroll_inherited(id)?,
        ))
    };
    let (version, sequence) = (read_version(store, id)?, store.read_last_sequence()?);
    let is_id_derived = derive_registration_id(id).is_some();
    let jobs = jobs.into_iter().map(|job| -> Job {
        let id = id.clone();
        Arc::new(move |store| {
            // Rule LOCK-3: the revision is read in the same database transaction as the lock.
            if read_version(store, &id)? != version
                || (is_id_derived && store.has_other_wage_after(&id, sequence)?)
            {
                return Ok(Step::Skip);
            }
            job(store)
        })
    });
    Ok(jobs.collect())
}

/// Makes each of `jobs` first repeat the checks of `read_work` if the wallet has stored another payment since
/// they have last passed. A job that waits for a light wallet's head thus keeps waiting within its round.
fn recheck_after_other_payments(
    store: &Store,
    id: &PaymentId,
    jobs: Vec<Job>,
    read_work: Arc<impl Fn(&Store) -> Result<PayrollWork> + MaybeSendSync + 'static>,
) -> Result<Vec<Job>> {
    let checked_sequence = Arc::new(AtomicU64::new(store.read_last_sequence()?));
    let jobs = jobs.into_iter().map(|job| -> Job {
        let (id, read_work) = (id.clone(), Arc::clone(&read_work));
        let checked_sequence = Arc::clone(&checked_sequence);
        Arc::new(move |store| {
            if store.has_other_payment_after(&id, checked_sequence.load(Ordering::Relaxed))? {
                read_work(store)?;
            }
            checked_sequence.store(store.read_last_sequence()?, Ordering::Relaxed);
            job(store)
        })
    });
    Ok(jobs.collect())
}

/// Ends when `read_work` returns nothing to do and no barrier is due. Fails if no transaction has been
/// saved for one anchor window. `remaining_split_count` limits the transactions without a wage.
/// With `depends_on_other_payments`, no job runs after a payment that `read_work` has not seen.
pub(super) async fn run_rounds(
    payer: &Payer,
    id: &PaymentId,
    read_work: impl Fn(&Store) -> Result<PayrollWork> + MaybeSendSync + 'static,
    mut remaining_split_count: usize,
    depends_on_other_payments: bool,
    options: &PaymentOptions,
) -> Result<()> {
    let (read_work, timing) = (Arc::new(read_work), &payer.context.genesis().timing);
    let (mut last_progress, mut progress_timestamp_ms, mut conflicts) =
        (None, 0, ConflictCounter::default());
    loop {
        let (backend, read_work) = (Arc::clone(&payer.backend), Arc::clone(&read_work));
        let round_options = RoundOptions {
            allow_delay: options.allow_delay,
            may_split: remaining_split_count > 0,
        };
        let round = payer.context.read_store(move |store| {
            let work = read_work(store)?;
            let remaining_counts = [
                usize::from(work.revision.is_some()),
                store.list_due_barriers(&work.id)?.len(),
                work.outputs.len(),
            ];
            if remaining_counts == [0; 3] {
                return Ok(None);
            }
            let mut jobs = backend.plan_payroll_round(store, &work, round_options)?;
            if depends_on_other_payments {
                jobs = recheck_after_other_payments(store, &work.id, jobs, read_work)?;
            }
            Ok(Some((
                skip_outdated_jobs(store, &work.id, jobs)?,
                remaining_counts,
                store.read_cursor()?.timestamp_ms(),
            )))
        });
        let Some((jobs, remaining_counts, timestamp_ms)) = round.await? else {
            return Ok(());
        };
        let progress = (remaining_counts, remaining_split_count);
        let has_progress = last_progress.replace(progress) != Some(progress);
        conflicts.record_round(has_progress)?;
        if has_progress {
            progress_timestamp_ms = timestamp_ms;
        } else if timestamp_ms.abs_diff(progress_timestamp_ms) > timing.anchor_window_ms {
            return Err(WalletError::TransactionUnsaved {
                detail: "the payroll's transactions expired before the shard saved them".into(),
            });
        }
        let (ids, submitted_at) = run_batch(payer, jobs, options).await?;
        let (payout_ids, split_ids): (Vec<_>, Vec<_>) =
            ids.into_iter().partition(|other| other == id);
        let saved_count = wait_for_sweeps(payer, &split_ids, options).await?;
        remaining_split_count = remaining_split_count.saturating_sub(saved_count);
        if !payout_ids.is_empty() {
            wait_until_saved_since(payer, id, options, submitted_at).await?;
        }
    }
}

/// Rule LOCK-11: saves the due barriers of the cancelled payroll `id`.
pub(crate) async fn run_barriers(
    payer: &Payer,
    id: &PaymentId,
    options: &PaymentOptions,
) -> Result<()> {
    let work = PayrollWork {
        id: id.clone(),
        revision: None,
        outputs: Vec::new(),
    };
    // Without splits, each barrier spends any note, and costs exactly one fee.
    run_rounds(payer, id, move |_| Ok(work.clone()), 0, false, options).await
}
