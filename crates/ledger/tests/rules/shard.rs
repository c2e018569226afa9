use shardnote_ledger::{BlockBuilder, ChainState, EntriesHash, execute_block};
use shardnote_protocol::{
    block::{Body, MAX_BATCH_OUTPUT_COUNT},
    builder::build_clear_transfer,
    encoding::{decode, encode},
    header::BlockContext,
    note::Nullifier,
    testing::TREASURY_BALANCE,
    transaction::ClearCredit,
};

use super::*;

#[test]
fn rejects_a_double_spend_within_a_block_and_in_a_later_block() {
    let mut ledger = create_ledger();
    let first = Arc::new(build_payment(&ledger, SHARD, 1));
    let mut second = build_payment(&ledger, SHARD, 2);
    second.effects.nullifiers[1] = first.effects.nullifiers[0];
    let second = Arc::new(second);
    assert_breaks_rule(
        ledger.save_transactions(SHARD, &[first.clone(), second.clone()]),
        "NULL-2",
    );
    ledger.save_transactions(SHARD, &[first]).unwrap();
    assert_breaks_rule(ledger.save_transactions(SHARD, &[second]), "NULL-2");
}

#[test]
fn a_rejected_transaction_leaves_the_block_unchanged() {
    let ledger = create_ledger();
    type Change = fn(&mut Transaction);
    let rows: [(Change, &str); 6] = [
        (|transaction| transaction.effects.shard = ShardId(1), "TX-6"),
        (
            |transaction| transaction.effects.anchor_height = 1,
            "ANCHOR-1",
        ),
        (
            |transaction| transaction.effects.anchor = 1u64.into(),
            "ANCHOR-1",
        ),
        (
            |transaction| transaction.effects.debit.as_mut().unwrap().nonce = 1,
            "CLEAR-1",
        ),
        (
            |transaction| transaction.effects.debit.as_mut().unwrap().amount = TREASURY_BALANCE + 1,
            "CLEAR-2",
        ),
        (
            |transaction| {
                let account = transaction.effects.debit.take().unwrap().account;
                transaction.authorization.signature = None;
                transaction.effects.credit = Some(ClearCredit {
                    account,
                    amount: 3 * TREASURY_BALANCE,
                });
            },
            "SUPPLY-1",
        ),
    ];
    let empty = ledger.build_block(SHARD_CHAIN, |_| Ok(())).unwrap();
    for (change, rule) in rows {
        let mut transaction = build_shield(&ledger, SHARD, 1);
        change(&mut transaction);
        let executed = ledger.build_block(SHARD_CHAIN, |builder| {
            assert_breaks_rule(builder.add_transaction(&Arc::new(transaction)), rule);
            Ok(())
        });
        assert_eq!(executed.unwrap().block, empty.block);
    }
}

#[test]
fn an_anchor_is_valid_for_exactly_the_window_and_then_deleted() {
    let mut ledger = create_ledger();
    let transaction = Arc::new(build_payment(&ledger, SHARD, 1));
    let entry_count = ledger.chains[&SHARD_CHAIN].entries.0.len();
    ledger.now_ms += ledger.network.genesis.timing.anchor_window_ms;
    ledger
        .build_block(SHARD_CHAIN, |builder| builder.add_transaction(&transaction))
        .unwrap();
    ledger.now_ms += 1;
    assert_breaks_rule(
        ledger.save_transactions(SHARD, std::slice::from_ref(&transaction)),
        "ANCHOR-2",
    );
    ledger.save_transactions(SHARD, &[]).unwrap();
    assert_eq!(ledger.chains[&SHARD_CHAIN].entries.0.len(), entry_count);
    assert_breaks_rule(ledger.save_transactions(SHARD, &[transaction]), "ANCHOR-2");
}

#[test]
fn a_clear_transfer_pays_once_and_its_fee_reaches_the_treasury() {
    let mut ledger = create_ledger();
    let payer = ledger.network.derive_treasury_key(SHARD).derive_clear_key();
    let payee = ledger.network.derive_member_key(0).derive_clear_key();
    let opening = ledger.chains[&SHARD_CHAIN]
        .state
        .header
        .anchor_opening()
        .unwrap();
    let genesis = ledger.network.genesis.clone();
    let transfers = [
        Arc::new(
            build_clear_transfer(&genesis, &opening, &payer, 0, payee.public_key(), 50).unwrap(),
        ),
        Arc::new(
            build_clear_transfer(&genesis, &opening, &payee, 0, payee.public_key(), 20).unwrap(),
        ),
    ];
    ledger.save_transactions(SHARD, &transfers).unwrap();
    assert_breaks_rule(ledger.save_transactions(SHARD, &transfers[..1]), "CLEAR-1");
    let chain = &ledger.chains[&SHARD_CHAIN];
    let balances = [payer, payee].map(|key| {
        read_account(&chain.entries, &key.public_key())
            .unwrap()
            .balance
    });
    assert_eq!(balances, [TREASURY_BALANCE - 49, 49]);
    let status = chain.state.header.shard_status().unwrap();
    assert_eq!(
        (status.clear_total, status.net_shielded, status.batch_count),
        (TREASURY_BALANCE, 0, 0)
    );
}

#[test]
fn a_block_stops_at_the_output_limit() {
    let ledger = create_ledger();
    let mut transaction = build_payment(&ledger, SHARD, 1);
    transaction.effects.outputs = vec![transaction.effects.outputs[0].clone(); 16];
    let mut added_count = 0;
    let result = ledger.build_block(SHARD_CHAIN, |builder| {
        (0..1000u64).try_for_each(|index| {
            transaction.effects.nullifiers = [2 * index, 2 * index + 1]
                .map(|value| Nullifier(value.into()))
                .into();
            builder
                .add_transaction(&Arc::new(transaction.clone()))
                .map(|()| added_count += 1)
        })
    });
    assert_breaks_rule(result, "BLOCK-3");
    assert_eq!(added_count * 16, MAX_BATCH_OUTPUT_COUNT);
}

#[test]
fn execution_rejects_a_block_that_differs_from_its_entries() {
    let ledger = create_ledger();
    let transaction = Arc::new(build_shield(&ledger, SHARD, 1));
    let built = ledger
        .build_block(SHARD_CHAIN, |builder| builder.add_transaction(&transaction))
        .unwrap();
    let chain = &ledger.chains[&SHARD_CHAIN];
    let execute = |block| {
        execute_block(
            &ledger.network.genesis,
            &chain.state,
            &chain.entries,
            &block,
        )
    };
    assert_eq!(execute(built.block.clone()).unwrap().state, built.state);

    let mut block = built.block.clone();
    block.header.state_digest.0[0] ^= 1;
    assert_breaks_rule(execute(block), "BLOCK-1");
    let mut block = built.block.clone();
    block.body = Body::Zone(Vec::new());
    assert_breaks_rule(execute(block), "BLOCK-1");
    let mut block = built.block;
    block.header.context = BlockContext {
        timestamp_ms: chain.state.header.context.timestamp_ms,
        ..block.header.context
    };
    assert_breaks_rule(execute(block), "BLOCK-2");
}

/// GEN-3.
#[test]
fn a_checkpoint_opens_a_shard_with_spent_nullifiers() {
    let network = TestNetwork::with_parameters(1, 1, 1, |parameters| {
        parameters.kind = shardnote_protocol::genesis::NetworkKind::Benchmark;
        parameters.shards[0].checkpoint =
            Some(shardnote_ledger::create_checkpoint(SHARD, 1000, 30));
    });
    let entries: Vec<_> =
        shardnote_ledger::list_checkpoint_entries(&network.genesis, SHARD_CHAIN).collect();
    assert_eq!(entries.len(), 1030);
    assert!(entries.is_sorted_by(|left, right| left.0 < right.0));
    assert_eq!(network.genesis.supply(), TREASURY_BALANCE + 30);

    let mut ledger = TestLedger::new(network);
    save_shield(&mut ledger, SHARD, 1);
    ledger.advance_epoch(&[]);
    let chain = &ledger.chains[&SHARD_CHAIN];
    let mut hash = EntriesHash::default();
    chain
        .entries
        .0
        .iter()
        .for_each(|(key, value)| hash.add_entry(key, value));
    assert_eq!(&hash, chain.state.entries_hash());
    let mut transaction = build_payment(&ledger, SHARD, 2);
    transaction.effects.nullifiers[0] = borsh::from_slice(&entries[500].0[1..]).unwrap();
    assert_breaks_rule(
        ledger.save_transactions(SHARD, &[Arc::new(transaction)]),
        "NULL-2",
    );
}

/// BLOCK-4.
#[test]
fn the_header_commits_to_every_entry() {
    let mut ledger = create_ledger();
    for seed in 0..3 {
        save_shield(&mut ledger, SHARD, seed);
        ledger.now_ms += ledger.network.genesis.timing.anchor_window_ms;
    }
    let chain = &ledger.chains[&SHARD_CHAIN];
    let mut state: ChainState = decode(&encode(&chain.state)).unwrap();
    assert!(state.matches_header());
    let mut hash = EntriesHash::default();
    for (key, value) in chain.entries.0.iter().rev() {
        assert_ne!(&hash, state.entries_hash());
        hash.add_entry(key, value);
    }
    assert_eq!(&hash, state.entries_hash());
    state.header = chain.blocks[1].header.clone();
    assert!(!state.matches_header());
}

/// BLOCK-2 and ANCHOR-2.
#[test]
fn a_correction_expires_every_anchor_for_good() {
    for error_ms in [4000, 60_000, 365 * 86_400_000] {
        let mut ledger = create_ledger();
        let correct_ms = ledger.now_ms + 1000;
        let mut transactions = vec![Arc::new(build_payment(&ledger, SHARD, 1))];
        ledger.now_ms = correct_ms + error_ms;
        ledger.save_transactions(SHARD, &[]).unwrap();
        transactions.push(Arc::new(build_payment(&ledger, SHARD, 2)));

        let (genesis, chain) = (&ledger.network.genesis, &ledger.chains[&SHARD_CHAIN]);
        let child = ledger.build_block(SHARD_CHAIN, |_| Ok(())).unwrap();
        let build_at = |timestamp_ms| {
            let context = BlockContext {
                timestamp_ms,
                ..child.block.header.context
            };
            BlockBuilder::new(genesis, &chain.state, &chain.entries, context)?.finish()
        };
        assert_breaks_rule(build_at(correct_ms + error_ms - 3999), "BLOCK-2");
        assert_breaks_rule(build_at(genesis.timestamp_ms), "BLOCK-2");
        let correction = build_at(correct_ms).unwrap();
        ledger.finalize_block(correction);

        for (seed, now_ms) in [(3, correct_ms), (4, correct_ms + error_ms)] {
            ledger.now_ms = now_ms;
            for transaction in transactions.chunks(1) {
                assert_breaks_rule(ledger.save_transactions(SHARD, transaction), "ANCHOR-2");
            }
            ledger.save_transactions(SHARD, &[]).unwrap();
            let fresh = Arc::new(build_payment(&ledger, SHARD, seed));
            ledger.save_transactions(SHARD, &[fresh]).unwrap();
        }
    }
}
