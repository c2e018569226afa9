//! Block versions.

use std::sync::Arc;

use shardnote_ledger::{BlockBuilder, check_transaction, execute_block, testing::TestChain};
use shardnote_protocol::{
    chain::ChainId,
    encoding::{decode, encode},
    header::{BlockVersion, DrainingShard, Header, HeaderExtension},
    request::get_anchor_day,
    tag::Tag,
};

use crate::{SHARD, SHARD_CHAIN, assert_breaks_rule, build_payment, build_shield, create_ledger};

/// BLOCK-5 and TAG-1.
#[test]
fn rejects_a_version_below_the_parents() {
    let mut ledger = create_ledger();
    ledger.block_version = BlockVersion::V2;
    ledger.advance_epoch(&[]);
    assert_breaks_rule(
        get_anchor_day(&ledger.chains[&SHARD_CHAIN].state.header),
        "TAG-1",
    );
    ledger.block_version = BlockVersion::V4;
    ledger.advance_epoch(&[]);
    assert!(get_anchor_day(&ledger.chains[&SHARD_CHAIN].state.header).is_ok());
    ledger.block_version = BlockVersion::V2;
    for &chain in ledger.chains.keys() {
        assert_breaks_rule(ledger.build_block(chain, |_| Ok(())), "BLOCK-5");
    }
}

/// BLOCK-5.
#[test]
fn accepts_version_3_only_on_the_root() {
    let ledger = create_ledger();
    for (chain, TestChain { state, entries, .. }) in &ledger.chains {
        let mut context = state.header.context;
        context.timestamp_ms += 1000;
        let genesis = &ledger.network.genesis;
        let result = BlockBuilder::with_version(BlockVersion::V3, genesis, state, entries, context);
        match chain {
            ChainId::Root => assert!(result.is_ok()),
            _ => assert_breaks_rule(result.map(drop), "BLOCK-5"),
        }
    }
}

/// BLOCK-5.
#[test]
fn a_shard_enters_version_4_exactly_with_a_seal_of_version_4() {
    let mut ledger = create_ledger();
    ledger.advance_epoch(&[SHARD_CHAIN]);
    for (chain, TestChain { state, .. }) in &ledger.chains {
        let expected = match *chain {
            SHARD_CHAIN => BlockVersion::V2,
            _ => BlockVersion::V4,
        };
        assert_eq!(state.header.version, expected, "chain={chain}");
    }
    let mint = ledger.certify_block(ledger.chains[&ChainId::Root].blocks.last().unwrap());
    let entering = ledger.build_block(SHARD_CHAIN, |builder| builder.set_mint(&mint));
    let entering = entering.unwrap().block.header;
    assert_eq!(entering.version, BlockVersion::V4);
    assert_eq!(entering.ledger_time_ms(), mint.header.ledger_time_ms());

    let TestChain { state, entries, .. } = &ledger.chains[&SHARD_CHAIN];
    let mut without_mint = ledger.build_block(SHARD_CHAIN, |_| Ok(())).unwrap().block;
    (without_mint.header.version, without_mint.header.extension) =
        (entering.version, entering.extension);
    let result = execute_block(&ledger.network.genesis, state, entries, &without_mint);
    assert_breaks_rule(result, "BLOCK-1");
    ledger.block_version = BlockVersion::V2;
    let result = ledger.build_block(SHARD_CHAIN, |builder| builder.set_mint(&mint));
    assert_breaks_rule(result, "BLOCK-5");
}

/// BLOCK-6, SEAL-4 and MASK-6.
#[test]
fn rejects_a_changed_header_extension() {
    let mut ledger = create_ledger();
    ledger.advance_epoch(&[]);
    let changes: [fn(&mut HeaderExtension); _] = [
        |extension| extension.stamp.number += 1,
        |extension| extension.stamp.digest.0[0] ^= 1,
        |extension| extension.stamp.fee += 1,
        |extension| extension.stamp.protocol_version += 1,
        |extension| extension.ledger_offset_ms += 1,
        |extension| {
            extension.draining_shards.push(DrainingShard {
                shard: SHARD,
                active_time_ms: 0,
            })
        },
    ];
    let genesis = &ledger.network.genesis;
    for (chain, TestChain { state, entries, .. }) in &ledger.chains {
        let block = ledger.build_block(*chain, |_| Ok(())).unwrap().block;
        let stamp = block.header.extension.as_ref().unwrap().stamp;
        assert_eq!((stamp.number, &stamp.digest), (0, genesis.id()));
        assert_eq!((stamp.fee, stamp.protocol_version), (genesis.fee.0, 3));
        execute_block(genesis, state, entries, &decode(&encode(&block)).unwrap()).unwrap();
        for change in changes {
            let mut block = block.clone();
            change(block.header.extension.as_mut().unwrap());
            assert_breaks_rule(execute_block(genesis, state, entries, &block), "BLOCK-1");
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
    ledger.block_version = BlockVersion::NEWEST;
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
    bytes[discriminant_index] = 12;
    let message = decode::<Header>(&bytes).unwrap_err().to_string();
    assert!(message.contains("block_version=5"), "{message}");
}
