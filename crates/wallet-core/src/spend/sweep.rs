//! Prices and runs the transactions that merge small notes.

use std::{convert::Infallible, num::NonZeroUsize, sync::Arc};

use serde::Serialize;
use shardnote_protocol::{amount::Amount, note::Nullifier};

use super::{
    Payer, PaymentEvent, PaymentOptions, batch::run_concurrently, finish_pending_transactions,
    wait_for_sweeps,
};
use crate::{
    error::{Result, WalletError},
    plan::{
        Step, check_lag,
        selection::{Selection, compute_max_total, count_required_sweeps, select_notes},
    },
};

const DEFAULT_MAX_NOTE_COUNT: usize = 64;
/// How often the notes are counted, so that a sweep does not mark the time of a payment.
const SWEEP_INTERVAL_EPOCH_COUNT: u32 = 10;

/// What an operation costs at most, unless other payments use the wallet's notes meanwhile.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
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
    pub async fn count_notes(&self) -> Result<usize> {
        Ok(self.0.list_expected_values().await?.len())
    }

    /// Syncs and prices [`Self::sweep_notes`].
    pub async fn quote_sweep(
        &self,
        note_count: NonZeroUsize,
        options: &PaymentOptions,
    ) -> Result<Quote> {
        finish_pending_transactions(self.0, options).await?;
        let (values, fee) = (
            self.0.list_expected_values().await?,
            self.0.context.genesis().fee,
        );
        let total = compute_max_total(&values, note_count.get(), fee.0);
        let sweep_count = count_required_sweeps(&values, total.into(), note_count.get(), fee.0);
        Ok(Quote::new(sweep_count.unwrap_or(0), fee))
    }

    /// Merges the free notes into at most `note_count`, smallest first, and returns the cost.
    /// It leaves the notes that are worth less than their sweep.
    pub async fn sweep_notes(
        &self,
        note_count: NonZeroUsize,
        options: &PaymentOptions,
    ) -> Result<Quote> {
        self.0.get_spending_key()?;
        finish_pending_transactions(self.0, options).await?;
        if !options.allow_delay {
            self.0
                .context
                .read_store(|store| check_lag(store, std::iter::empty()))
                .await?;
        }
        let fee = self.0.context.genesis().fee;
        // The total is fixed in the first round, so incoming payments cannot prolong the sweep.
        let (mut fixed_total, mut sweep_count) = (None, 0);
        loop {
            // A sweep would merge the notes that a payroll has just split.
            drop(self.0.lock_payroll()?);
            let notes = self.0.context.write_store(|store| {
                store.release_abandoned_reservations()?;
                store.list_free_notes()
            });
            let (nullifiers, values): (Vec<_>, Vec<_>) = notes.await?.into_iter().unzip();
            let total = *fixed_total
                .get_or_insert_with(|| compute_max_total(&values, note_count.get(), fee.0));
            let Some(Selection::Sweeps(groups)) =
                select_notes(&values, total.into(), note_count.get(), fee.0)
            else {
                return Ok(Quote::new(sweep_count, fee));
            };
            let groups =
                (groups.iter()).map(|group| group.iter().map(|&index| nullifiers[index]).collect());
            sweep_count += run_sweeps(self.0, groups.collect(), options).await?;
        }
    }

    /// Sweeps whenever the wallet has more than `max_note_count` notes; 0 never does. `None` is the
    /// wallet's default. It passes each error to `on_error` and tries again later.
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
        // After the sweep, no payment to one payee needs another.
        let note_count =
            NonZeroUsize::new(backend.get_max_input_count(1)).expect("a payment has an input");
        let sweep_notes = async || {
            if self.count_notes().await? > max_note_count {
                self.sweep_notes(note_count, &PaymentOptions::default())
                    .await?;
            }
            Ok(())
        };
        loop {
            match sweep_notes().await {
                Ok(()) | Err(WalletError::PayrollInProgress) => {}
                Err(error) => on_error(error),
            }
            context
                .clock
                .sleep(context.get_epoch_duration(SWEEP_INTERVAL_EPOCH_COUNT))
                .await;
        }
    }
}

/// Merges each of `groups` whose notes are still free, and returns how many it has merged.
pub(super) async fn run_sweeps(
    payer: &Payer,
    groups: Vec<Vec<Nullifier>>,
    options: &PaymentOptions,
) -> Result<usize> {
    let transaction_count = groups.len();
    options.report_event(PaymentEvent::Sweeping { transaction_count });
    let submissions = groups.into_iter().map(|inputs| async move {
        let backend = Arc::clone(&payer.backend);
        let step = payer
            .context
            .write_store(move |store| backend.plan_sweep(store, &inputs));
        let Step::Prove(reserved) = step.await? else {
            return Ok(None);
        };
        let proven = payer.prove_plan(*reserved, Some(transaction_count)).await?;
        let id = payer
            .submit_transaction(proven, &PaymentOptions::default())
            .await?;
        options.report_event(PaymentEvent::SweepSubmitted);
        Ok(Some(id))
    });
    let ids = run_concurrently(payer, submissions.collect()).await?;
    wait_for_sweeps(payer, &ids, options).await?;
    Ok(ids.len())
}
