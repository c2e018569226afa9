//! Prices and runs the transactions that merge small notes.

use std::{convert::Infallible, num::NonZeroUsize, sync::Arc};

use serde::Serialize;
use shardnote_protocol::{amount::Amount, note::Nullifier};
use utoipa::ToSchema;

use super::{
    ConflictCounter, Payer, PaymentEvent, PaymentOptions,
    batch::{finish_pending_after_sync, run_concurrently},
    finish_pending_transactions, wait_for_sweeps,
};
use crate::{
    error::{Result, WalletError},
    plan::{
        Step, check_lag,
        selection::{
            SWEEP_INPUT_COUNT, Selection, compute_max_total, count_required_sweeps, select_notes,
        },
    },
};

const DEFAULT_MAX_NOTE_COUNT: usize = 64;
const MIN_BACKGROUND_GROUP_SIZE: usize = 5;
/// How often the notes are counted, so that a sweep does not mark the time of a payment.
const SWEEP_INTERVAL_EPOCH_COUNT: u32 = 10;

/// What an operation costs at most, unless other payments use the wallet's notes meanwhile.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
pub struct Quote {
    /// Sweeps and splits included.
    pub transaction_count: usize,
    pub fees: Amount,
}

impl Quote {
    pub(crate) fn new(transaction_count: usize, fee: Amount) -> Self {
        Self {
            transaction_count,
            fees: Amount(fee.0.saturating_mul(transaction_count as u64)),
        }
    }
}

/// Merges a wallet's notes.
pub struct Sweeper<'a>(pub(crate) &'a Payer);

impl Sweeper<'_> {
    /// Returns the number of notes that the wallet has once its transactions in progress are saved.
    /// A light wallet's head of value 0 does not count.
    pub async fn count_notes(&self) -> Result<usize> {
        let values = self.0.list_expected_values().await?;
        Ok(values.into_iter().filter(|&value| value > 0).count())
    }

    /// Like a payroll, a sweep is a batch job, so one gateway suffices however much that downloads.
    async fn prepare_sweep(&self, options: &PaymentOptions) -> Result<()> {
        let sync = self.0.backend.sync_before_payroll();
        (finish_pending_after_sync(self.0, sync, options).await).map(drop)
    }

    /// Syncs and prices [`Self::sweep_notes`].
    pub async fn quote_sweep(
        &self,
        note_count: NonZeroUsize,
        options: &PaymentOptions,
    ) -> Result<Quote> {
        self.prepare_sweep(options).await?;
        let (values, fee) = (
            self.0.list_expected_values().await?,
            self.0.context.genesis().fee,
        );
        let count_sweeps = |values: &[u64]| {
            let total = compute_max_total(values, note_count.get(), fee.0);
            count_required_sweeps(values, total.into(), note_count.get(), fee.0).unwrap_or(0)
        };
        // A light wallet's head takes an input of each sweep, but only its value can call for one.
        let mut sorted_values = values.clone();
        sorted_values.sort_unstable_by_key(|&value| std::cmp::Reverse(value));
        let sweep_count = match count_sweeps(&sorted_values) {
            0 => 0,
            _ => count_sweeps(&values),
        };
        Ok(Quote::new(sweep_count, fee))
    }

    /// Merges the free notes into at most `note_count`, smallest first, and returns the cost.
    /// It leaves the notes that are worth less than their sweep.
    pub async fn sweep_notes(
        &self,
        note_count: NonZeroUsize,
        options: &PaymentOptions,
    ) -> Result<Quote> {
        self.0.get_spending_key()?;
        self.prepare_sweep(options).await?;
        if !options.allow_delay {
            self.0
                .context
                .read_store(|store| check_lag(store, std::iter::empty()))
                .await?;
        }
        let fee = self.0.context.genesis().fee;
        let mut conflicts = ConflictCounter::default();
        // The total never grows, so incoming payments cannot prolong the sweep. It shrinks by a fee
        // if a light wallet's head takes the input of a note, which then needs a further sweep.
        let (mut total, mut sweep_count) = (u64::MAX, 0);
        loop {
            let (nullifiers, values): (Vec<_>, Vec<_>) =
                self.list_free_notes().await?.into_iter().unzip();
            total = total.min(compute_max_total(&values, note_count.get(), fee.0));
            let Some(Selection::Sweeps(groups)) =
                select_notes(&values, total.into(), note_count.get(), fee.0)
            else {
                return Ok(Quote::new(sweep_count, fee));
            };
            let groups =
                (groups.iter()).map(|group| group.iter().map(|&index| nullifiers[index]).collect());
            let merged_count = run_sweeps(self.0, groups.collect(), options).await?;
            conflicts.record_round(merged_count > 0)?;
            sweep_count += merged_count;
        }
    }

    /// Merges the notes `inputs`, with the head in a light wallet, in one transaction, unless another
    /// transaction has taken one.
    pub async fn merge_notes(
        &self,
        inputs: Vec<Nullifier>,
        options: &PaymentOptions,
    ) -> Result<()> {
        self.0.get_spending_key()?;
        finish_pending_transactions(self.0, options).await?;
        run_sweeps(self.0, vec![inputs], options).await.map(drop)
    }

    /// Keeps the number of notes at `max_note_count` or below; 0 never sweeps. `None` is the wallet's
    /// default. It passes each error to `on_error` and tries again later.
    ///
    /// Sweeps are public. So that they do not count the wallet's incoming payments, each burst has a
    /// random threshold and a random number of real inputs in a transaction.
    pub async fn sweep_in_background(
        &self,
        max_note_count: Option<usize>,
        on_error: impl Fn(WalletError),
    ) -> Infallible {
        let Payer {
            context,
            backend,
            spending_key,
            ..
        } = self.0;
        let default_count = backend
            .allows_background_sweeps()
            .then_some(DEFAULT_MAX_NOTE_COUNT);
        let Some(max_note_count @ 1..) = max_note_count
            .or(default_count)
            .filter(|_| spending_key.is_some())
        else {
            return std::future::pending().await;
        };
        let draw_threshold = || rand::random_range(max_note_count.div_ceil(2)..=max_note_count);
        let mut threshold = draw_threshold();
        loop {
            match self.sweep_above(threshold, max_note_count).await {
                Ok(true) => threshold = draw_threshold(),
                Ok(false) | Err(WalletError::PayrollInProgress) => {}
                Err(error) => on_error(error),
            }
            context
                .clock
                .sleep(context.get_epoch_duration(SWEEP_INTERVAL_EPOCH_COUNT))
                .await;
        }
    }

    /// Runs one burst of sweeps if there are more than `threshold` notes, and tells whether there were.
    async fn sweep_above(&self, threshold: usize, max_note_count: usize) -> Result<bool> {
        if self.count_notes().await? <= threshold {
            return Ok(false);
        }
        let (payer, options) = (self.0, PaymentOptions::default());
        finish_pending_transactions(payer, &options).await?;
        payer
            .context
            .read_store(|store| check_lag(store, std::iter::empty()))
            .await?;
        // After the burst, no payment to one payee needs a sweep.
        let final_note_count = payer.backend.get_max_input_count(1).min(max_note_count);
        let group_size = rand::random_range(MIN_BACKGROUND_GROUP_SIZE..=SWEEP_INPUT_COUNT);
        loop {
            let groups = group_notes(
                &self.list_free_notes().await?,
                group_size,
                final_note_count,
                payer.context.genesis().fee.0,
            );
            if groups.is_empty() || run_sweeps(payer, groups, &options).await? == 0 {
                return Ok(true);
            }
        }
    }

    async fn list_free_notes(&self) -> Result<Vec<(Nullifier, u64)>> {
        // A sweep would merge the notes that a payroll has just split.
        drop(self.0.lock_payroll()?);
        self.0
            .context
            .write_store(|store| {
                store.release_abandoned_reservations()?;
                store.list_free_notes()
            })
            .await
    }
}

/// Groups the smallest of `notes`, which are sorted largest first, so that about `final_note_count`
/// remain. It leaves out the groups that are not worth their `fee`.
fn group_notes(
    notes: &[(Nullifier, u64)],
    group_size: usize,
    final_note_count: usize,
    fee: u64,
) -> Vec<Vec<Nullifier>> {
    let group_size = group_size.min(notes.len()).max(2);
    notes
        .rchunks_exact(group_size)
        .take(
            notes
                .len()
                .saturating_sub(final_note_count)
                .div_ceil(group_size - 1),
        )
        .filter(|group| group.iter().map(|(_, value)| value).sum::<u64>() > fee)
        .map(|group| group.iter().map(|(nullifier, _)| *nullifier).collect())
        .collect()
}

/// Merges each of `groups` whose notes are still free, and returns how many it has merged.
pub(crate) async fn run_sweeps(
    payer: &Payer,
    groups: Vec<Vec<Nullifier>>,
    options: &PaymentOptions,
) -> Result<usize> {
    let transaction_count = groups.len();
    options.report_event(PaymentEvent::Sweeping { transaction_count });
    let submissions = groups.into_iter().map(|inputs| async move {
        let backend = Arc::clone(&payer.backend);
        let step = payer.context.write_store(move |store| {
            store.release_abandoned_reservations()?;
            backend.plan_sweep(store, &inputs)
        });
        let Step::Prove(reserved) = step.await? else {
            return Ok(None);
        };
        let proven = payer
            .prove_plan(*reserved, Some(transaction_count), options)
            .await?;
        let sweep_options = PaymentOptions {
            submission_guard: options.submission_guard.clone(),
            ..PaymentOptions::default()
        };
        let id = payer.submit_transaction(proven, &sweep_options).await?;
        options.report_event(PaymentEvent::SweepSubmitted);
        Ok(Some(id))
    });
    let ids = run_concurrently(payer, submissions.collect()).await?;
    // Another transaction may hold a light wallet's head, which every sweep needs.
    if ids.is_empty() {
        payer.backend.poll_transactions().await?;
    }
    wait_for_sweeps(payer, &ids, options).await
}
