//! Prices and runs the transactions that merge small notes.

use std::num::NonZeroUsize;

use serde::Serialize;
use shardnote_protocol::{amount::Amount, note::Nullifier, text::PaymentId};

use super::{
    BatchSize, PaymentEvent, PaymentOptions, check_lag,
    reserve::reserve_sweep,
    selection::{Selection, compute_max_total, count_required_sweeps, select_notes},
};
use crate::{Wallet, error::Result};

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

impl Wallet {
    /// Returns the number of notes that the wallet has once its transactions in progress are saved.
    pub async fn count_notes(&self) -> Result<usize> {
        Ok(self.list_expected_values().await?.len())
    }

    /// Syncs and prices [`Self::sweep_notes`].
    pub async fn quote_sweep(
        &self,
        note_count: NonZeroUsize,
        options: &PaymentOptions,
    ) -> Result<Quote> {
        self.finish_pending_transactions(options).await?;
        let (values, fee) = (self.list_expected_values().await?, self.genesis().fee);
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
        self.get_spending_key()?;
        self.finish_pending_transactions(options).await?;
        if !options.allow_delay {
            self.read_store(|store| check_lag(store, std::iter::empty()))
                .await?;
        }
        let fee = self.genesis().fee;
        // The total is fixed in the first round, so incoming payments cannot prolong the sweep.
        let (mut fixed_total, mut sweep_count) = (None, 0);
        loop {
            // A sweep would merge the notes that a payroll has just split.
            drop(self.lock_payroll()?);
            let notes = self.write_store(|store| {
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
            sweep_count += self.run_sweeps(groups.collect(), options).await?;
        }
    }

    /// Merges each of `groups` whose notes are still free, and returns how many it has merged.
    pub(super) async fn run_sweeps(
        &self,
        groups: Vec<Vec<Nullifier>>,
        options: &PaymentOptions,
    ) -> Result<usize> {
        let transaction_count = groups.len();
        options.report_event(PaymentEvent::Sweeping { transaction_count });
        let jobs = (groups.into_iter())
            .map(|inputs| self.submit_sweep(inputs, BatchSize(transaction_count), options));
        let ids = self.run_batch(jobs.collect()).await?;
        self.wait_for_sweeps(&ids, options).await?;
        Ok(ids.len())
    }

    async fn submit_sweep(
        &self,
        inputs: Vec<Nullifier>,
        batch: BatchSize,
        options: &PaymentOptions,
    ) -> Result<Option<PaymentId>> {
        let Some(reserved) = self
            .write_store(|store| reserve_sweep(store, inputs))
            .await?
        else {
            return Ok(None);
        };
        let proven = self.prove_plan(reserved, Some(batch)).await?;
        let id = self
            .submit_transaction(proven, &PaymentOptions::default())
            .await?;
        options.report_event(PaymentEvent::SweepSubmitted);
        Ok(Some(id))
    }

    pub(crate) async fn list_expected_values(&self) -> Result<Vec<u64>> {
        self.write_store(|store| store.list_expected_values()).await
    }
}
