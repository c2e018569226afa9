//! The prover of the wallets in memory. It simulates their proofs, and tells the checker their openings.

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use shardnote_checker::{OutputOpening, Property, Request};
use shardnote_proof::check_witness;
use shardnote_protocol::{
    builder::UnprovenTransaction,
    chain::NetworkId,
    encryption::OutputRole,
    transaction::{Shape, Transaction, TransactionId},
};
use shardnote_wallet_core::{
    error::Result,
    platform::{BoxFuture, Prover},
};
use tokio::{task::spawn_blocking, time::sleep};

use super::recorder::Recorder;
use crate::simulator::Simulator;

/// One transaction in this interval is checked against the real circuit.
const CIRCUIT_CHECK_INTERVAL_MS: u64 = 250;

/// What the provers of all sessions share.
pub(super) struct ProverContext {
    pub network_id: NetworkId,
    pub simulator: Arc<Simulator>,
    pub delay_ms: u64,
    pub recorder: Arc<Recorder>,
    pub last_checked_interval: AtomicU64,
}

/// The prover of one session.
pub(super) struct SimulatedProver {
    pub context: Arc<ProverContext>,
    pub times: Arc<PaymentTimes>,
}

/// The Unix times that a payer and its prover share.
#[derive(Default)]
pub(super) struct PaymentTimes {
    /// The session submits nothing before this time.
    pub pay_ms: u64,
    /// When the first proof was ready. From then on the checker has its transaction.
    pub proved_ms: OnceLock<u64>,
}

impl ProverContext {
    /// Checks the witness of `unproven` in the background, if it is the first of its interval.
    fn sample_witness(&self, id: TransactionId, unproven: &UnprovenTransaction) {
        let interval = self.recorder.clock.time_ms() / CIRCUIT_CHECK_INTERVAL_MS;
        if (self.last_checked_interval).fetch_max(interval, Ordering::Relaxed) >= interval {
            return;
        }
        let (witness, recorder) = (unproven.witness.clone(), Arc::clone(&self.recorder));
        tokio::spawn(async move {
            let result = spawn_blocking(move || check_witness(&witness)).await;
            recorder.lock_measurement().add_count("circuit_checks", 1);
            if let Ok(Err(error)) = result {
                let detail = format!(
                    "transaction {id} of a light wallet does not satisfy the circuit: {error}"
                );
                recorder.record_violation(Property::Circuit, detail).await;
            }
        });
    }
}

impl Prover for SimulatedProver {
    fn load_key<'a>(&'a self, _: Shape, _: BoxFuture<'a, Result<()>>) -> BoxFuture<'a, Result<()>> {
        Box::pin(async { Ok(()) })
    }

    fn prove_transaction(
        &self,
        unproven: UnprovenTransaction,
        _: Option<usize>,
    ) -> BoxFuture<'_, Result<Transaction>> {
        Box::pin(async move {
            let ProverContext { recorder, .. } = &*self.context;
            let (delay_ms, witness) = (self.context.delay_ms, &unproven.witness);
            let scheduled_ms = self.times.pay_ms.max(recorder.clock.time_ms() + delay_ms);
            let delay = sleep(Duration::from_millis(delay_ms));
            let id = unproven.effects.compute_id(&self.context.network_id);
            self.context.sample_witness(id, &unproven);
            let inputs = witness.inputs.iter().filter(|input| input.note.value > 0);
            let outputs = unproven.sent_notes.iter().map(|sent| OutputOpening {
                note: sent.opened.note.clone(),
                is_transfer: sent.record.role == OutputRole::Payment,
            });
            let request = Request {
                id,
                shard: unproven.effects.shard,
                scheduled_ms,
                inputs: (inputs.map(|input| input.note.compute_commitment())).collect(),
                outputs: outputs.collect(),
            };
            let simulator = &self.context.simulator;
            let proof = simulator.prove(witness.shape, &witness.public_inputs, &mut rand::rng());
            delay.await;
            let submitted_ms = scheduled_ms.max(recorder.clock.time_ms());
            recorder
                .update_checker(move |checker| checker.record_request(submitted_ms, request))
                .await;
            self.times
                .proved_ms
                .get_or_init(|| recorder.clock.time_ms());
            Ok(unproven.finish(proof))
        })
    }

    fn parallelism(&self) -> usize {
        1
    }
}
