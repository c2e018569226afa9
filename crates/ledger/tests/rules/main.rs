//! The rules of `docs/protocol.md` that need chain state.

mod captured_shard;
mod certificates;
mod cited_committees;
mod configurations;
mod key_changes;
mod ledger_time;
mod legacy_cited_committees;
mod legacy_key_changes;
mod recovery;
mod restart_model;
mod settlement;
mod shard;
mod versions;
mod zone_blocks;

use std::sync::Arc;

use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use shardnote_ledger::{read_account, testing::TestLedger};
use shardnote_protocol::{
    builder::{ClearLeg, TransactionPlan},
    chain::{ChainId, ShardId, ZoneId},
    keys::Diversifier,
    testing::TestNetwork,
    transaction::{ProofBytes, Transaction},
};

const SHARD: ShardId = ShardId(0);
const SHARD_CHAIN: ChainId = ChainId::Shard(SHARD);
const ZONE_CHAIN: ChainId = ChainId::Zone(ZoneId(0));

fn create_ledger() -> TestLedger {
    TestLedger::new(TestNetwork::new(1, 4, 2))
}

/// The treasury of `shard` shields 100. `seed` selects the nullifiers. The proof is not valid,
/// which the ledger does not check.
fn build_shield(ledger: &TestLedger, shard: ShardId, seed: u64) -> Transaction {
    let key = ledger.network.derive_treasury_key(shard);
    let chain = &ledger.chains[&ChainId::Shard(shard)];
    let nonce = read_account(&chain.entries, &key.derive_clear_key().public_key())
        .unwrap()
        .nonce;
    let plan = TransactionPlan {
        anchor_opening: chain.state.header.anchor_opening().unwrap(),
        payment_id: Default::default(),
        inputs: Vec::new(),
        outputs: Vec::new(),
        change_address: key
            .viewing_key()
            .derive_address(shard, Diversifier([0; 16])),
        change_tag: None,
        clear_leg: Some(ClearLeg::Shield {
            nonce,
            debit_amount: 101,
        }),
    };
    plan.build(
        &ledger.network.genesis,
        &key,
        &mut ChaCha20Rng::seed_from_u64(seed),
    )
    .unwrap()
    .finish(ProofBytes([0; 192]))
}

/// A transaction with no clear leg.
fn build_payment(ledger: &TestLedger, shard: ShardId, seed: u64) -> Transaction {
    let mut transaction = build_shield(ledger, shard, seed);
    transaction.effects.debit = None;
    transaction.authorization.signature = None;
    transaction
}

fn save_shield(ledger: &mut TestLedger, shard: ShardId, seed: u64) {
    ledger
        .save_transactions(shard, &[Arc::new(build_shield(ledger, shard, seed))])
        .unwrap();
}

#[track_caller]
fn assert_breaks_rule<T: std::fmt::Debug>(result: Result<T, impl std::fmt::Display>, rule: &str) {
    let message = result.map_err(|error| error.to_string()).unwrap_err();
    assert!(
        message.starts_with(&format!("{rule}:")),
        "expected {rule}, got {message}"
    );
}
