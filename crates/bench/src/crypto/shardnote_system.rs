//! Pay transactions, through the code that wallets and nodes run.

use std::sync::Arc;

use anyhow::Result;
use rand::RngExt;
use shardnote_proof::{ProvingKey, Verifier, sample::SpendScenario, setup::generate_keys};
use shardnote_protocol::{
    chain::ShardId,
    encryption::{CompactOutput, NoteSeed, Output, OutputRole, OutputScanner, PayerRecord},
    field::FieldElement,
    genesis::Genesis,
    keys::Diversifier,
    tag::TagSigningKey,
    testing::TestNetwork,
    text::{Memo, PaymentId},
    transaction::{Shape, Transaction},
};

use super::{SCAN_OUTPUT_COUNT, System, VERIFY_BATCH_SIZE};

pub(super) struct ShardnoteSystem {
    genesis: Arc<Genesis>,
    proving_key: ProvingKey,
    verifier: Verifier,
    transactions: Vec<Transaction>,
    scanner: OutputScanner,
    outputs: Vec<CompactOutput>,
}

impl ShardnoteSystem {
    pub(super) fn new() -> Result<Self> {
        let rng = &mut rand::rng();
        let keys = generate_keys(rng);
        let network = TestNetwork::with_parameters(rng.random(), 1, 1, |parameters| {
            parameters.circuits = keys.each_ref().map(ProvingKey::to_circuit_keys);
        });
        let outputs = (0..SCAN_OUTPUT_COUNT as u64).map(|member_index| {
            let key = network.derive_member_key(member_index);
            let key = key.viewing_key();
            let record = PayerRecord {
                seed: NoteSeed(rng.random()),
                address: key.derive_address(ShardId(0), Diversifier(rng.random())),
                role: OutputRole::Payment,
                payment_id: PaymentId::default(),
                part_index: 0,
            };
            let rho = FieldElement::generate(rng);
            let tag = TagSigningKey::generate(rng);
            let (output, _) = Output::create(key, record, 1, rho, Memo::default(), &tag)
                .expect("the address is derived from a key");
            output.compact
        });
        let [proving_key, ..] = keys;
        Ok(Self {
            proving_key,
            verifier: Verifier::new(&network.genesis)?,
            transactions: Vec::new(),
            scanner: OutputScanner::new(network.derive_member_key(0).viewing_key()),
            outputs: outputs.collect(),
            genesis: network.genesis,
        })
    }
}

impl System for ShardnoteSystem {
    fn prove_transaction(&mut self) -> Result<()> {
        let rng = &mut rand::rng();
        let unproven = SpendScenario::new(Shape::Pay).build(&self.genesis, rng);
        let proof = self.proving_key.prove(&unproven.witness, rng)?;
        self.transactions.push(unproven.finish(proof));
        Ok(())
    }

    fn verify_batch(&self) -> bool {
        let batch: Vec<_> = self
            .transactions
            .iter()
            .cycle()
            .take(VERIFY_BATCH_SIZE)
            .collect();
        self.verifier.verify_transactions(&batch) == vec![Ok(()); VERIFY_BATCH_SIZE]
    }

    fn scan_outputs(&self) -> usize {
        let outputs = self.outputs.iter();
        outputs
            .filter_map(|output| self.scanner.open_as_payee(output))
            .count()
    }
}
