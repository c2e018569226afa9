//! Writes a certified history with a backdated clock.

use std::{collections::BTreeMap, path::Path, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use shardnote_command::get_unix_time_ms;
use shardnote_ledger::{read_account, testing::TestLedger};
use shardnote_proof::{KEY_DIRECTORY_NAME, ProvingKey, setup::generate_keys, write_key_files};
use shardnote_protocol::{
    address::Address,
    builder::{ClearLeg, PlannedOutput, TransactionPlan},
    chain::{ChainId, ShardId},
    header::Header,
    keys::Diversifier,
    network::Network,
    request::{PaymentUri, TAG_PERIOD_MS, TagKey, get_anchor_day, get_tag_period},
    tag::Tag,
    testing::TestNetwork,
    transaction::{ProofBytes, Shape},
};
use tokio::runtime::Handle;

use crate::replay::{ReplayedLedger, generate_transaction};

pub const HOME_SHARD: ShardId = ShardId(1);
const PAYER_SHARD: ShardId = ShardId(0);
const EPOCH_BATCH_COUNT: u64 = 100;
const BLOCK_TRANSACTION_COUNT: usize = 25;
/// The first payment also shields this much, from which the unrelated transactions pay their fees.
const FEE_RESERVE: u64 = 1_000_000_000;

pub struct History {
    /// Lists the nodes, and no operator.
    pub network: Network,
    ledger: ReplayedLedger,
    /// The next counter of each tag key and day.
    counters: BTreeMap<(TagKey, u64), u64>,
    fee_reserve: u64,
    rng: ChaCha20Rng,
}

impl History {
    /// Writes the proving keys to `directory`, and starts a ledger `day_count` days ago. From then
    /// on it also runs one epoch in each epoch of real time.
    pub fn start(directory: &Path, day_count: u64) -> Result<Self> {
        let keys = generate_keys(&mut rand::rng());
        write_key_files(&directory.join(KEY_DIRECTORY_NAME), &keys)?;
        let test_network = TestNetwork::with_parameters(1, 2, 1, |parameters| {
            parameters.circuits = keys.each_ref().map(ProvingKey::to_circuit_keys);
            let day = get_tag_period(get_unix_time_ms()) - day_count;
            parameters.timestamp_ms = day * TAG_PERIOD_MS + TAG_PERIOD_MS / 2;
        });
        let epoch = Duration::from_millis(test_network.genesis.timing.epoch_ms);
        let ledger = ReplayedLedger::new(TestLedger::new(test_network));
        let network = Handle::current().block_on(ledger.serve_chains())?;
        let ticking_ledger = ledger.clone();
        tokio::spawn(async move {
            loop {
                ticking_ledger.update(|ledger| ledger.advance_epoch(&[]));
                tokio::time::sleep(epoch).await;
            }
        });
        Ok(Self {
            network,
            ledger,
            counters: BTreeMap::new(),
            fee_reserve: FEE_RESERVE,
            rng: ChaCha20Rng::seed_from_u64(1),
        })
    }

    pub fn unrelated_address(&self) -> Address {
        let key = self
            .ledger
            .update(|ledger| ledger.network.derive_member_key(0));
        key.viewing_key()
            .derive_address(PAYER_SHARD, Diversifier([0; _]))
    }

    /// Runs an epoch, and returns the newest header of each chain.
    pub fn mint_all_batches(&self) -> Vec<Header> {
        self.ledger.update(|ledger| {
            ledger.advance_epoch(&[]);
            ledger
                .chains
                .values()
                .map(|chain| chain.state.header.clone())
                .collect()
        })
    }

    /// Moves the clock to midnight, so the following outputs are listed under two days.
    pub fn skip_to_next_day(&self) {
        self.ledger.update(|ledger| {
            ledger.advance_epoch(&[]);
            ledger.skip_time(ledger.now_ms.next_multiple_of(TAG_PERIOD_MS) - ledger.now_ms);
            ledger.advance_epoch(&[]);
        });
    }

    /// Lets the next payment to `request` come from a payer who has not paid it yet.
    pub fn reset_counters(&mut self, request: &PaymentUri) {
        self.counters
            .retain(|&(key, _), _| Some(key) != request.tag_key);
    }

    /// Pays each of `values` in a batch of its own, and returns the tag of the last payment.
    pub fn pay_request(&mut self, request: &PaymentUri, values: &[u64]) -> Result<Tag> {
        let (mut tag, change_address) = (None, self.unrelated_address());
        for epoch_values in values.chunks(EPOCH_BATCH_COUNT as usize) {
            for &value in epoch_values {
                let output = request.plan_output(value);
                tag = Some(
                    self.ledger
                        .clone()
                        .update(|ledger| self.save_payment(ledger, output, &change_address))?,
                );
            }
            self.mint_all_batches();
        }
        tag.context("values is empty")
    }

    fn save_payment(
        &mut self,
        ledger: &mut TestLedger,
        mut output: PlannedOutput,
        change_address: &Address,
    ) -> Result<Tag> {
        let (genesis, chain) = (
            &self.network.genesis,
            &ledger.chains[&ChainId::Shard(PAYER_SHARD)],
        );
        let day = get_anchor_day(&chain.state.header)?;
        let tag_key = output
            .tag_key
            .context("the request is not that of a light wallet")?;
        let counter = self.counters.entry((tag_key, day)).or_default();
        let signing_key = tag_key.derive_signing_key(genesis.id(), day, *counter);
        let lookup_key = signing_key.compute_lookup_key();
        (*counter, output.tag) = (*counter + 1, Some(signing_key));
        let treasury = ledger.network.derive_treasury_key(PAYER_SHARD);
        let plan = TransactionPlan {
            anchor_opening: chain
                .state
                .header
                .anchor_opening()
                .context("the chain is a shard")?,
            payment_id: "history".parse()?,
            inputs: Vec::new(),
            clear_leg: Some(ClearLeg::Shield {
                nonce: read_account(&chain.entries, &treasury.derive_clear_key().public_key())?
                    .nonce,
                debit_amount: output.value + genesis.fee.0 + std::mem::take(&mut self.fee_reserve),
            }),
            outputs: vec![output],
            change_address: change_address.clone(),
            change_tag: None,
        };
        let transaction = Arc::new(
            plan.build(genesis, &treasury, &mut self.rng)?
                .finish(ProofBytes([0; _])),
        );
        ledger.save_transactions(PAYER_SHARD, std::slice::from_ref(&transaction))?;
        let mut outputs = transaction
            .effects
            .outputs
            .iter()
            .map(|output| &output.compact);
        Ok(outputs
            .find(|output| output.recover_lookup_key() == Some(lookup_key))
            .context("an output has the tag")?
            .tag)
    }

    /// Adds batches of one transaction each, from both shards in turn.
    pub fn add_unrelated_batches(&mut self, batch_count: u64) -> Result<()> {
        for index in 1..=batch_count {
            let shard = ShardId((index % 2) as u8);
            self.ledger.update(|ledger| {
                let transaction = generate_transaction(ledger, shard, Shape::Pay, &mut self.rng);
                ledger.save_transactions(shard, &[Arc::new(transaction)])
            })?;
            if index % EPOCH_BATCH_COUNT == 0 {
                self.mint_all_batches();
            }
        }
        Ok(())
    }

    /// Adds at least `copy_count` outputs that repeat `tag`.
    pub fn copy_tag(&mut self, tag: Tag, copy_count: usize) -> Result<()> {
        for _ in 0..copy_count.div_ceil(BLOCK_TRANSACTION_COUNT * Shape::Payout.output_count()) {
            self.ledger.update(|ledger| {
                let transactions = [(); BLOCK_TRANSACTION_COUNT].map(|()| {
                    let mut transaction =
                        generate_transaction(ledger, PAYER_SHARD, Shape::Payout, &mut self.rng);
                    transaction
                        .effects
                        .outputs
                        .iter_mut()
                        .for_each(|output| output.compact.tag = tag);
                    Arc::new(transaction)
                });
                ledger.save_transactions(PAYER_SHARD, &transactions)
            })?;
            self.mint_all_batches();
        }
        Ok(())
    }
}
