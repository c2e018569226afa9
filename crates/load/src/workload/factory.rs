//! Turns orders into transactions with real notes and ciphertexts, and simulated proofs.

use std::sync::{Arc, Mutex};

use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use shardnote_proof::{WitnessError, check_witness};
use shardnote_protocol::{
    address::Address,
    builder::{PlannedOutput, TransactionPlan},
    encryption::{OutputRole, SentNote},
    field::FieldElement,
    genesis::Genesis,
    settlement::AnchorOpening,
    text::PaymentId,
    transaction::{Shape, Transaction, TransactionId},
    witness::{InputWitness, Membership},
};

use super::{
    Members,
    job::{Job, JobOutput, Payee, Purpose},
};
use crate::simulator::Simulator;

const ADDRESS_CACHE_SIZE: usize = 1 << 18;

/// Everything that decides one transaction. Any thread can build it.
pub struct Order {
    pub(super) job: Job,
    pub(super) anchor_opening: AnchorOpening,
    /// One for each input, if the transaction is to be checked against the circuit.
    pub(super) memberships: Option<Vec<Membership>>,
    /// When the payer starts to prove.
    pub(super) start_ms: u64,
    pub(super) seed: [u8; 32],
}

/// The transaction of an [`Order`], for [`super::Workload::add_transaction`].
pub struct BuiltTransaction {
    pub(super) id: TransactionId,
    pub(super) transaction: Arc<Transaction>,
    pub(super) shape: Shape,
    pub(super) job: Job,
    pub(super) start_ms: u64,
    /// Each output, with its part of the job unless it is change or padding.
    pub(super) outputs: Vec<(SentNote, Option<JobOutput>)>,
    pub(super) circuit_result: Option<Result<(), WitnessError>>,
}

/// Builds transactions. Threads can share it.
pub struct TransactionFactory {
    genesis: Arc<Genesis>,
    members: Members,
    simulator: Arc<Simulator>,
    /// Direct-mapped by member. An address costs two hashes and two curve operations.
    addresses: Vec<Mutex<Option<(u64, Address)>>>,
}

impl Order {
    /// Tells whether it is part of a payroll, a trace or the opening notes and has many outputs.
    pub fn is_payout(&self) -> bool {
        self.job.payments.len() >= Shape::Pay.output_count()
    }
}

impl BuiltTransaction {
    pub(crate) fn transaction(&self) -> &Transaction {
        &self.transaction
    }
}

impl TransactionFactory {
    /// `simulator` must hold the trapdoor of the keys in `genesis`.
    pub fn new(genesis: Arc<Genesis>, members: Members, simulator: Arc<Simulator>) -> Self {
        Self {
            genesis,
            members,
            simulator,
            addresses: (0..ADDRESS_CACHE_SIZE).map(|_| Mutex::default()).collect(),
        }
    }

    /// Builds the transaction of `order`. The result depends on nothing but the order.
    pub fn build_transaction(&self, order: Order) -> BuiltTransaction {
        let Order { job, .. } = order;
        let rng = &mut ChaCha20Rng::from_seed(order.seed);
        let job_outputs = job.list_outputs(self.genesis.fee.0);
        let is_sampled = order.memberships.is_some();
        let mut memberships = order.memberships.into_iter().flatten();
        let inputs = job.inputs.iter().map(|held| InputWitness {
            note: held.note.clone(),
            diversifier: held.diversifier,
            membership: memberships.next(),
        });
        let outputs = job_outputs.iter().zip(1..).map(|(output, part_index)| {
            let planned = match &output.payment.payee {
                Payee::Member(member) => PlannedOutput::new(
                    self.get_address(*member),
                    output.payment.amount,
                    OutputRole::Payment,
                ),
                Payee::External(planned) => (**planned).clone(),
            };
            PlannedOutput {
                part_index,
                ..planned
            }
        });
        let plan = TransactionPlan {
            anchor_opening: order.anchor_opening,
            payment_id: PaymentId::default(),
            inputs: inputs.collect(),
            outputs: outputs.collect(),
            change_address: self.get_address(job.payer),
            change_tag: None,
            clear_leg: job.clear_leg,
        };
        let mut unproven = plan
            .build(&self.genesis, &self.members.derive_key(job.payer), rng)
            .expect("the workload plans only what its inputs cover");

        let circuit_result = is_sampled.then(|| check_witness(&unproven.witness));
        let shape = unproven.witness.shape;
        let statement = &mut unproven.witness.public_inputs;
        if job.purpose == Purpose::Forgery {
            statement.digest = FieldElement::generate(rng);
        }
        let proof = self.simulator.prove(shape, statement, rng);
        let mut job_outputs: Vec<_> = job_outputs.into_iter().map(Some).collect();
        let outputs = unproven.sent_notes.drain(..).map(|sent| {
            let index = (sent.record.part_index as usize).checked_sub(1);
            (sent, index.and_then(|index| job_outputs[index].take()))
        });
        BuiltTransaction {
            outputs: outputs.collect(),
            id: unproven.effects.compute_id(self.genesis.id()),
            transaction: Arc::new(unproven.finish(proof)),
            shape,
            job,
            start_ms: order.start_ms,
            circuit_result,
        }
    }

    fn get_address(&self, member: u64) -> Address {
        let slot = &self.addresses[member as usize % ADDRESS_CACHE_SIZE];
        let mut entry = slot.lock().expect("derivation does not panic");
        match &*entry {
            Some((cached_member, address)) if *cached_member == member => address.clone(),
            _ => {
                let key = self.members.derive_key(member);
                let viewing_key = key.viewing_key();
                let diversifier = viewing_key.derive_diversifier(0);
                let address =
                    viewing_key.derive_address(self.members.get_shard(member), diversifier);
                entry.insert((member, address)).1.clone()
            }
        }
    }
}
