//! Payments in which each payee pays the money on after a random delay.
//!
//! Notes, ciphertexts and anchors are real. Proofs are simulated, so opening notes need no funding.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;
use rand_distr::Exp1;
use rayon::prelude::*;
use shardnote_load::simulator::Simulator;
use shardnote_protocol::{
    address::Address,
    block::{Block, Body},
    builder::{PlannedOutput, TransactionPlan},
    chain::ShardId,
    encoding::{encode, get_encoded_size},
    encryption::{OutputRole, SentNote},
    field::FieldElement,
    genesis::Genesis,
    keys::SpendingKey,
    note::{Note, Nullifier},
    settlement::AnchorOpening,
    tag::{SIGNED_TAG_SIZE, Tag},
    testing::TestNetwork,
    text::PaymentId,
    transaction::Transaction,
    witness::InputWitness,
};

use super::{
    Scenario,
    linkage::{Burn, Observation, Recording},
    search::Patterns,
};

/// Few members, each with one address, so that keys and addresses repeat often.
const MEMBERS_PER_SHARD: usize = 8;
const CROSS_SHARD_SHARE: f64 = 0.4;
const OPENING_VALUE_RANGE: std::ops::Range<u64> = 1 << 60..1 << 61;
const CHANGE_RANGE: std::ops::Range<u64> = 1 << 40..1 << 44;
/// The mean time until a payee can spend, which sets how many notes circulate at a given rate.
const MEAN_SETTLEMENT_MS: f64 = 700.0;

/// A note that its owner will spend.
struct HeldNote {
    member_index: usize,
    note: Note,
    /// The index of the observation that created it; `None` for an opening note.
    burn_index: Option<usize>,
}

/// A submitted payment.
struct Payment {
    submitted_ms: u64,
    spent_burn_index: Option<usize>,
    payee_note: HeldNote,
}

/// The members, and the recording of what an observer sees of them. It performs no I/O.
pub(crate) struct Traffic<'a> {
    scenario: &'a Scenario,
    genesis: Arc<Genesis>,
    simulator: &'a Simulator,
    rng: ChaCha20Rng,
    /// A member's shard is its index modulo the shard count.
    members: Vec<(SpendingKey, Address)>,
    /// By the time of the spend and a random number.
    due_notes: BTreeMap<(u64, u64), HeldNote>,
    /// By first nullifier.
    payments: HashMap<Nullifier, Payment>,
    /// Saved notes that are not spendable yet, each with its source shard and height.
    saved_notes: Vec<(HeldNote, ShardId, u64)>,
    /// For each epoch, the height up to which each shard's batches are decided.
    decided_heights: Vec<Vec<u64>>,
    anchors: BTreeMap<ShardId, AnchorOpening>,
    /// Kept only if the scenario runs on nodes.
    sent_notes: Vec<SentNote>,
    pub recording: Recording,
}

impl<'a> Traffic<'a> {
    pub fn new(
        scenario: &'a Scenario,
        network: &TestNetwork,
        simulator: &'a Simulator,
        seed: u64,
    ) -> Self {
        let shard_count = network.genesis.shards.len();
        let members = (0..shard_count * MEMBERS_PER_SHARD).map(|index| {
            let key = network.derive_member_key(index as u64);
            let (viewing_key, shard) = (key.viewing_key(), ShardId((index % shard_count) as u8));
            let address = viewing_key.derive_address(shard, viewing_key.derive_diversifier(0));
            (key, address)
        });
        let mut traffic = Self {
            scenario,
            genesis: network.genesis.clone(),
            simulator,
            rng: ChaCha20Rng::seed_from_u64(seed),
            members: members.collect(),
            due_notes: BTreeMap::new(),
            payments: HashMap::new(),
            saved_notes: Vec::new(),
            decided_heights: vec![vec![0; shard_count]],
            anchors: BTreeMap::new(),
            sent_notes: Vec::new(),
            recording: Recording::new(shard_count),
        };
        let cycle_seconds = scenario.mean_respend_seconds + MEAN_SETTLEMENT_MS / 1000.0;
        for _ in 0..(scenario.transfers_per_second * cycle_seconds).round() as usize {
            traffic.add_opening_note();
        }
        traffic
    }

    /// Returns the transactions that are due, with the newest anchors (rule PRIV-2).
    pub fn build_transactions(&mut self, now_ms: u64) -> Vec<Arc<Transaction>> {
        let mut orders = Vec::new();
        while self.anchors.len() == self.genesis.shards.len()
            && let Some(entry) = self
                .due_notes
                .first_entry()
                .filter(|entry| entry.key().0 <= now_ms)
        {
            orders.push((entry.remove(), ChaCha20Rng::from_rng(&mut self.rng)));
        }
        let build = |(held, mut rng): (HeldNote, _)| {
            (held.burn_index, self.build_transaction(held, &mut rng))
        };
        let built: Vec<_> = orders.into_par_iter().map(build).collect();
        let transactions = built.into_iter().map(
            |(spent_burn_index, (transaction, payee_note, sent_notes))| {
                let payment = Payment {
                    submitted_ms: now_ms,
                    spent_burn_index,
                    payee_note,
                };
                self.payments
                    .insert(transaction.effects.nullifiers[0], payment);
                if self.scenario.runs_on_nodes {
                    self.sent_notes.extend(sent_notes);
                }
                Arc::new(transaction)
            },
        );
        transactions.collect()
    }

    /// Takes each finalized block once, in the order of its chain.
    pub fn observe_block(&mut self, now_ms: u64, block: &Block) {
        if let Body::Root(body) = &block.body {
            let mut heights = self.decided_heights.last().expect("epoch 0 exists").clone();
            for decision in &body.decisions {
                heights[usize::from(decision.batch.source_shard.0)] = decision.batch.height;
            }
            self.decided_heights.push(heights);
        }
        let Some((shard, summary)) = block.header.shard_summary() else {
            return;
        };
        let height = block.header.height;
        self.anchors.extend(
            block
                .header
                .anchor_opening()
                .map(|opening| (shard, opening)),
        );
        self.recording
            .add_bytes(shard, now_ms, get_encoded_size(block));
        let epoch = (summary.minted_epoch as usize).min(self.decided_heights.len() - 1);
        for transaction in block.body.transactions() {
            self.observe_transaction(transaction, height);
        }
        let decided_heights = &self.decided_heights[epoch];
        let is_spendable = |(held, source, height): &mut (HeldNote, ShardId, u64)| {
            held.note.shard == shard
                && (*source == shard || *height <= decided_heights[usize::from(source.0)])
        };
        for (held, ..) in self
            .saved_notes
            .extract_if(.., is_spendable)
            .collect::<Vec<_>>()
        {
            self.schedule_spend(now_ms, held);
        }
        self.recording
            .observe_mint(shard, height, &self.decided_heights[epoch]);
    }

    /// Returns the keys of the members and the openings of their outputs.
    pub fn list_patterns(&self) -> Patterns {
        let mut patterns = Patterns::default();
        self.members
            .iter()
            .for_each(|(key, _)| patterns.add_keys(key));
        self.sent_notes
            .iter()
            .for_each(|sent| patterns.add_output(sent));
        patterns
    }

    fn observe_transaction(&mut self, transaction: &Transaction, height: u64) {
        let effects = &transaction.effects;
        let payment = self.payments.remove(&effects.nullifiers[0]);
        let mut payment = payment.expect("only the members submit, and nothing is saved twice");
        let burns = &mut self.recording.burns;
        let index = burns.len();
        if let Some(spent_index) = payment.spent_burn_index {
            burns[spent_index].spender_index = Some(index);
        }
        burns.push(Burn {
            observation: Observation {
                shard: effects.shard,
                submitted_ms: payment.submitted_ms,
                height,
                anchor_height: effects.anchor_height,
                bytes: encode(transaction),
                mint_heights: BTreeMap::from([(effects.shard, height)]),
            },
            destination: payment.payee_note.note.shard,
            spender_index: None,
        });
        payment.payee_note.burn_index = Some(index);
        self.saved_notes
            .push((payment.payee_note, effects.shard, height));
    }

    fn add_opening_note(&mut self) {
        let member_index = self.rng.random_range(0..self.members.len());
        let address = &self.members[member_index].1;
        let note = Note {
            value: self.rng.random_range(OPENING_VALUE_RANGE),
            shard: address.shard,
            owner: address.owner,
            refund_owner: address.owner,
            rho: FieldElement::generate(&mut self.rng),
            blinding: FieldElement::ZERO,
        };
        // The first anchors exist after one epoch.
        self.schedule_spend(
            self.genesis.timing.epoch_ms,
            HeldNote {
                member_index,
                note,
                burn_index: None,
            },
        );
    }

    fn schedule_spend(&mut self, now_ms: u64, held: HeldNote) {
        let delay_ms =
            self.rng.sample::<f64, _>(Exp1) * self.scenario.mean_respend_seconds * 1000.0;
        let due_ms = now_ms + delay_ms as u64;
        if due_ms < self.scenario.seconds * 1000 {
            self.due_notes.insert((due_ms, self.rng.random()), held);
        }
    }

    fn build_transaction(
        &self,
        held: HeldNote,
        rng: &mut ChaCha20Rng,
    ) -> (Transaction, HeldNote, Vec<SentNote>) {
        let (key, address) = &self.members[held.member_index];
        let is_cross_shard = rng.random_bool(CROSS_SHARD_SHARE);
        let (member_index, payee) = loop {
            let index = rng.random_range(0..self.members.len());
            if (self.members[index].1.shard != address.shard) == is_cross_shard {
                break (index, &self.members[index].1);
            }
        };
        let tag = self.scenario.is_control.then(|| {
            let mut tag: [u8; SIGNED_TAG_SIZE] = rng.random();
            tag[0] = payee.shard.0;
            tag[1..9].copy_from_slice(&held.note.compute_commitment().to_bytes()[..8]);
            Tag::Signed(tag)
        });
        let amount = held.note.value - rng.random_range(CHANGE_RANGE);
        let memo = hex::encode(rng.random::<[u8; 12]>());
        let plan = TransactionPlan {
            anchor_opening: self.anchors[&address.shard],
            payment_id: PaymentId::default(),
            inputs: vec![InputWitness {
                note: held.note,
                diversifier: address.diversifier,
                membership: None,
            }],
            outputs: vec![PlannedOutput {
                memo: memo.parse().expect("the text fits a memo"),
                ..PlannedOutput::new(payee.clone(), amount, OutputRole::Payment)
            }],
            change_address: address.clone(),
            change_tag: None,
            clear_leg: None,
        };
        let mut unproven = plan
            .build(&self.genesis, key, rng)
            .expect("the input covers the output");
        if let Some(tag) = tag {
            let effects = &mut unproven.effects;
            (effects.outputs.iter_mut()).for_each(|output| output.compact.tag = tag);
            unproven.witness.public_inputs = effects.compute_public_inputs(&self.genesis);
        }
        let sent_notes = std::mem::take(&mut unproven.sent_notes);
        let payment = sent_notes
            .iter()
            .find(|sent| sent.record.role == OutputRole::Payment);
        let note = payment.expect("the plan has a payment").opened.note.clone();
        let proof =
            self.simulator
                .prove(unproven.witness.shape, &unproven.witness.public_inputs, rng);
        (
            unproven.finish(proof),
            HeldNote {
                member_index,
                note,
                burn_index: None,
            },
            sent_notes,
        )
    }
}
