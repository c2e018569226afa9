//! Block versions.

use std::sync::Arc;

use shardnote_ledger::{BlockBuilder, check_transaction, execute_block, testing::TestChain};
use shardnote_protocol::{
    chain::ChainId,
    encoding::{decode, encode},
    header::{BlockVersion, Header},
    request::get_anchor_day,
    tag::Tag,
};

use crate::{SHARD, SHARD_CHAIN, assert_breaks_rule, build_payment, build_shield, create_ledger};

/// BLOCK-5 and TAG-1.
#[test]
fn rejects_a_version_below_the_parents() {
    let mut ledger = create_ledger();
    ledger.block_version = BlockVersion::V1;
    ledger.advance_epoch(&[]);
    assert_breaks_rule(
        get_anchor_day(&ledger.chains[&SHARD_CHAIN].state.header),
        "TAG-1",
    );
    ledger.block_version = BlockVersion::V2;
    ledger.advance_epoch(&[]);
    assert!(get_anchor_day(&ledger.chains[&SHARD_CHAIN].state.header).is_ok());
    ledger.block_version = BlockVersion::V1;
    for &chain in ledger.chains.keys() {
        assert_breaks_rule(ledger.build_block(chain, |_| Ok(())), "BLOCK-5");
    }
}

/// BLOCK-5.
#[test]
fn accepts_version_3_only_from_a_correction_of_the_root() {
    let mut ledger = create_ledger();
    (0..10).for_each(|_| ledger.advance_epoch(&[]));
    for (chain, TestChain { state, entries, .. }) in &ledger.chains {
        for (offset_ms, is_correction) in [(1000, false), (-5000, true)] {
            let mut context = state.header.context;
            context.timestamp_ms = ledger.now_ms.strict_add_signed(offset_ms);
            let genesis = &ledger.network.genesis;
            let result =
                BlockBuilder::with_version(BlockVersion::V3, genesis, state, entries, context);
            match is_correction && *chain == ChainId::Root {
                true => assert!(result.is_ok()),
                false => assert_breaks_rule(result.map(drop), "BLOCK-5"),
            }
        }
    }
}

/// TX-7.
#[test]
fn accepts_only_the_outputs_of_the_blocks_version() {
    let mut ledger = create_ledger();
    let signed = Arc::new(build_payment(&ledger, SHARD, 1));
    let mut unsigned = build_shield(&ledger, SHARD, 2);
    for output in &mut unsigned.effects.outputs {
        output.compact.tag = Tag::Unsigned([0; _]);
    }
    let unsigned = Arc::new(unsigned);
    let (genesis, chain) = (
        ledger.network.genesis.clone(),
        ledger.chains[&SHARD_CHAIN].clone(),
    );
    let admission = check_transaction(
        &genesis,
        &chain.state,
        &chain.entries,
        ledger.now_ms,
        &unsigned,
    );
    assert_breaks_rule(admission, "TX-7");
    for (version, accepted, rejected) in [
        (BlockVersion::V2, &signed, &unsigned),
        (BlockVersion::V1, &unsigned, &signed),
    ] {
        ledger.block_version = version;
        let build_block =
            |entry| ledger.build_block(SHARD_CHAIN, |builder| builder.add_transaction(entry));
        assert_breaks_rule(build_block(rejected), "TX-7");
        let block = decode(&encode(&build_block(accepted).unwrap().block)).unwrap();
        let executed = execute_block(&genesis, &chain.state, &chain.entries, &block).unwrap();
        assert_eq!(executed.block.header.version, version);
    }

    // A batch that was saved before the upgrade settles after it.
    ledger.save_transactions(SHARD, &[unsigned]).unwrap();
    ledger.block_version = BlockVersion::V2;
    ledger.advance_epoch(&[]);
    let (_, summary) = ledger.chains[&SHARD_CHAIN]
        .state
        .header
        .shard_summary()
        .unwrap();
    assert_eq!(summary.minted_seal.leaf_count, 1);
}

#[test]
fn names_an_unsupported_block_version() {
    let header = &create_ledger().chains[&SHARD_CHAIN].state.header;
    let mut bytes = encode(header);
    let discriminant_index = bytes.len() + 1 - encode(&header.summary).len();
    bytes[discriminant_index] = 9;
    let message = decode::<Header>(&bytes).unwrap_err().to_string();
    assert!(message.contains("block_version=4"), "{message}");
}
