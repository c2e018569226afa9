//! A history that a test writes by hand, and may corrupt before the checker sees it.

use std::sync::Arc;

use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use shardnote_checker::{
    CheckedSegment, Checker, History, Origin, OutputOpening, Request, UnhealthyInterval,
};
use shardnote_ledger::testing::TestLedger;
use shardnote_protocol::{
    address::Address,
    block::{Block, Body, RootBody, ShardBody},
    builder::{ClearLeg, PlannedOutput, TransactionPlan, UnprovenTransaction},
    chain::{ChainId, ShardId},
    encryption::OutputRole,
    header::{ShardSummary, Summary},
    keys::SpendingKey,
    note::Note,
    testing::TestNetwork,
    text::PaymentId,
    transaction::{ProofBytes, Transaction},
    witness::InputWitness,
};

pub const SOURCE: ShardId = ShardId(0);
pub const DESTINATION: ShardId = ShardId(1);
pub const OPENING_VALUE: u64 = 1000;
pub const AMOUNT: u64 = 300;

/// Two shards in two zones. The in-memory ledger verifies no proof.
pub struct Scenario {
    pub ledger: TestLedger,
    pub checker: Checker,
    pub payer: SpendingKey,
    pub payee: SpendingKey,
    /// The payer's note on `SOURCE`.
    pub opening_note: Note,
    rng: ChaCha20Rng,
}

/// Returns the blocks of `chain` that `checker` has not observed, if there are any.
pub fn read_new_blocks(
    ledger: &TestLedger,
    checker: &Checker,
    chain: ChainId,
) -> Option<CheckedSegment> {
    let blocks = ledger.chains[&chain].blocks[checker.get_next_height(chain) as usize..].to_vec();
    let network = &ledger.network;
    (!blocks.is_empty()).then(|| {
        CheckedSegment::from_blocks(&network.create_tracker(), network.certify_blocks(blocks))
    })
}

pub fn derive_address(key: &SpendingKey, shard: ShardId) -> Address {
    let viewing_key = key.viewing_key();
    viewing_key.derive_address(shard, viewing_key.derive_diversifier(0))
}

/// Returns the note of `transaction` that has `value`.
pub fn find_note(transaction: &UnprovenTransaction, value: u64) -> Note {
    let mut notes = transaction.witness.outputs.iter();
    notes.find(|note| note.value == value).unwrap().clone()
}

pub fn add_proof(transaction: UnprovenTransaction) -> Arc<Transaction> {
    Arc::new(transaction.finish(ProofBytes([0; 192])))
}

impl Scenario {
    /// The payer, which is the wallet "payer" to the checker, has shielded `OPENING_VALUE`.
    pub fn new() -> Self {
        let network = TestNetwork::new(1, 2, 2);
        let genesis = Arc::clone(&network.genesis);
        let (payer, payee) = (
            network.derive_treasury_key(SOURCE),
            network.derive_member_key(0),
        );
        let mut checker = Checker::new(
            Arc::clone(&genesis),
            Origin::genesis(),
            genesis.list_shards(),
        );
        checker.add_wallet(
            "payer",
            payer.viewing_key(),
            &derive_address(&payer, DESTINATION),
        );
        checker.add_wallet(
            "payee",
            payee.viewing_key(),
            &derive_address(&payee, DESTINATION),
        );
        let mut rng = ChaCha20Rng::seed_from_u64(1);
        let mut ledger = TestLedger::new(network);
        let plan = TransactionPlan {
            clear_leg: Some(ClearLeg::Shield {
                nonce: 0,
                debit_amount: OPENING_VALUE + genesis.fee.0,
            }),
            ..create_plan(&ledger, &payer, SOURCE)
        };
        let shield = plan.build(&genesis, &payer, &mut rng).unwrap();
        let opening_note = find_note(&shield, OPENING_VALUE);
        ledger
            .save_transactions(SOURCE, &[add_proof(shield)])
            .unwrap();
        ledger.advance_epoch(&[]);
        let mut scenario = Self {
            ledger,
            checker,
            payer,
            payee,
            opening_note,
            rng,
        };
        scenario.observe_blocks();
        scenario
    }

    /// Builds a transaction on `shard` that spends `note` and pays `amount` to the payee on
    /// `DESTINATION`.
    pub fn build_payment(
        &mut self,
        key: &SpendingKey,
        shard: ShardId,
        note: &Note,
        amount: u64,
    ) -> UnprovenTransaction {
        let payment = PlannedOutput::new(
            derive_address(&self.payee, DESTINATION),
            amount,
            OutputRole::Payment,
        );
        let plan = TransactionPlan {
            inputs: vec![InputWitness {
                note: note.clone(),
                diversifier: key.viewing_key().derive_diversifier(0),
                membership: None,
            }],
            outputs: vec![payment],
            ..create_plan(&self.ledger, key, shard)
        };
        plan.build(&self.ledger.network.genesis, key, &mut self.rng)
            .unwrap()
    }

    /// Tells the checker of `transaction`. Its outputs of `AMOUNT` are transfers.
    pub fn submit_transaction(&mut self, transaction: UnprovenTransaction) -> Arc<Transaction> {
        let witness = &transaction.witness;
        let inputs = witness.inputs.iter().filter(|input| input.note.value > 0);
        let outputs = witness.outputs.iter().map(|note| OutputOpening {
            note: note.clone(),
            is_transfer: note.value == AMOUNT,
        });
        let request = Request {
            id: transaction
                .effects
                .compute_id(self.ledger.network.genesis.id()),
            shard: transaction.effects.shard,
            scheduled_ms: self.ledger.now_ms,
            inputs: inputs
                .map(|input| input.note.compute_commitment())
                .collect(),
            outputs: outputs.collect(),
        };
        self.checker.record_request(self.ledger.now_ms, request);
        add_proof(transaction)
    }

    pub fn save_transaction(&mut self, transaction: Arc<Transaction>) {
        let shard = transaction.effects.shard;
        self.ledger
            .save_transactions(shard, &[transaction])
            .unwrap();
    }

    /// Saves a transaction that the checker cannot open: a shield of `debit_amount`, or else a payment.
    pub fn save_other_transaction(&mut self, debit_amount: Option<u64>) -> Arc<Transaction> {
        let transaction = Arc::new(self.ledger.generate_transaction(
            SOURCE,
            debit_amount,
            &mut self.rng,
        ));
        self.save_transaction(transaction.clone());
        transaction
    }

    /// Builds a payment of `AMOUNT` from the opening note.
    pub fn build_transfer(&mut self) -> UnprovenTransaction {
        self.build_payment(
            &self.payer.clone(),
            SOURCE,
            &self.opening_note.clone(),
            AMOUNT,
        )
    }

    /// Submits and saves [`Self::build_transfer`], and returns the receipt.
    pub fn save_transfer(&mut self) -> Note {
        let transaction = self.build_transfer();
        let receipt = find_note(&transaction, AMOUNT);
        let transaction = self.submit_transaction(transaction);
        self.save_transaction(transaction);
        receipt
    }

    /// Spends all of `note` on `shard`.
    pub fn spend_note(&mut self, key: &SpendingKey, shard: ShardId, note: &Note) {
        let transaction = self.build_payment(key, shard, note, note.value - 1);
        let transaction = self.submit_transaction(transaction);
        self.save_transaction(transaction);
    }

    pub fn observe_chains(&mut self, chains: impl IntoIterator<Item = ChainId>) {
        for chain in chains {
            if let Some(segment) = read_new_blocks(&self.ledger, &self.checker, chain) {
                self.checker.observe_segment(self.ledger.now_ms, segment);
            }
        }
    }

    pub fn observe_blocks(&mut self) {
        self.observe_chains(self.ledger.network.genesis.list_chains());
    }

    pub fn run_epochs(&mut self, epoch_count: usize, cut_off_chains: &[ChainId]) {
        for _ in 0..epoch_count {
            self.observe_blocks();
            self.ledger.advance_epoch(cut_off_chains);
        }
        self.observe_blocks();
    }

    /// Edits the newest block of `chain`, which its committee then signs.
    pub fn corrupt_block(&mut self, chain: ChainId, edit: impl FnOnce(&mut Block)) {
        let block = self
            .ledger
            .chains
            .get_mut(&chain)
            .unwrap()
            .blocks
            .last_mut()
            .unwrap();
        edit(block);
        block.header.body_digest = block.body.compute_digest();
    }

    pub fn corrupt_shard_block(
        &mut self,
        shard: ShardId,
        edit: impl FnOnce(&mut ShardSummary, &mut ShardBody),
    ) {
        self.corrupt_block(ChainId::Shard(shard), |block| {
            match (&mut block.header.summary, &mut block.body) {
                (Summary::Shard(summary), Body::Shard(body)) => edit(summary, body),
                _ => unreachable!("it is a shard block"),
            }
        });
    }

    pub fn corrupt_root_block(&mut self, edit: impl FnOnce(&mut RootBody)) {
        self.corrupt_block(ChainId::Root, |block| match &mut block.body {
            Body::Root(body) => edit(body),
            _ => unreachable!("it is a root block"),
        });
    }

    pub fn finish(mut self) -> History {
        self.observe_blocks();
        self.checker.finish(self.ledger.now_ms)
    }

    /// Asserts that a violation of `property` contains `expected_text`.
    #[track_caller]
    pub fn assert_violation(self, property: &str, expected_text: &str) {
        let violations = self.finish().list_violations(&[]);
        let is_expected =
            |line: &String| line.starts_with(property) && line.contains(expected_text);
        assert!(violations.iter().any(is_expected), "{violations:#?}");
    }

    #[track_caller]
    pub fn assert_no_violation(self, unhealthy_intervals: &[UnhealthyInterval]) -> History {
        let history = self.finish();
        assert_eq!(history.list_violations(unhealthy_intervals), [""; 0]);
        history
    }
}

fn create_plan(ledger: &TestLedger, key: &SpendingKey, shard: ShardId) -> TransactionPlan {
    let header = &ledger.chains[&ChainId::Shard(shard)].state.header;
    TransactionPlan {
        anchor_opening: header.anchor_opening().unwrap(),
        payment_id: PaymentId::default(),
        inputs: Vec::new(),
        outputs: Vec::new(),
        change_address: derive_address(key, shard),
        change_tag: None,
        clear_leg: None,
    }
}
