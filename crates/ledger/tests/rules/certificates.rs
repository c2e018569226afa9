use shardnote_protocol::certificate::CertificateVerifier;
use shardnote_protocol::{
    block::Body,
    certificate::{HeaderProof, MAX_SEGMENT_HEADER_COUNT},
    compact::{Checkpoint, CompactBlock, CompactEpoch, NetworkStatus},
    header::Header,
};

use super::*;

fn create_settled_ledger() -> TestLedger {
    let mut ledger = create_ledger();
    save_shield(&mut ledger, SHARD, 1);
    save_shield(&mut ledger, SHARD, 2);
    ledger.advance_epoch(&[]);
    ledger
}

#[test]
fn rejects_a_certificate_without_7_distinct_signers_at_every_tier() {
    let mut ledger = create_ledger();
    ledger.advance_epoch(&[]);
    ledger.now_ms += 1000;
    let rows: [(&[u8], bool); 6] = [
        (&[3, 4, 5, 6, 7, 8, 9], true),
        (&[0, 1, 2, 3, 4, 5, 6, 7, 8, 9], true),
        (&[0, 1, 2, 3, 4, 5], false),
        (&[0, 1, 2, 3, 4, 5, 5], false),
        (&[0, 1, 2, 3, 4, 5, 0], false),
        (&[], false),
    ];
    for (signer_indexes, is_valid) in rows {
        for (signer, verifier) in [
            (SHARD_CHAIN, ZONE_CHAIN),
            (ZONE_CHAIN, ChainId::Root),
            (ChainId::Root, SHARD_CHAIN),
        ] {
            let block = ledger.build_block(signer, |_| Ok(())).unwrap().block;
            let certificate = ledger
                .network
                .sign_header(&block.header, signer_indexes.iter().copied());
            let proof = HeaderProof {
                header: block.header,
                descendants: Vec::new(),
                certificate,
            };
            let result = ledger.build_block(verifier, |builder| match verifier {
                ChainId::Zone(_) => {
                    builder.add_shard_report(&Arc::new(shardnote_protocol::block::ShardReport {
                        proof,
                        outputs: Vec::new(),
                    }))
                }
                ChainId::Root => builder.add_zone_report(&Arc::new(proof)),
                ChainId::Shard(_) => builder.set_mint(&Arc::new(proof)),
            });
            if is_valid {
                drop(result.unwrap())
            } else {
                assert_breaks_rule(result, "CERT-2")
            }
        }
    }
}

#[test]
fn rejects_a_certificate_of_another_block_chain_committee_or_network() {
    let ledger = create_settled_ledger();
    let genesis = &ledger.network.genesis;
    let blocks = &ledger.chains[&SHARD_CHAIN].blocks;
    let proof = ledger.network.certify_header(&blocks[1].header);
    proof.verify(genesis, SHARD_CHAIN).unwrap();
    assert_breaks_rule(proof.verify(genesis, ChainId::Root), "CERT-1");
    for (chain, block) in [(ZONE_CHAIN, &blocks[1]), (SHARD_CHAIN, &blocks[2])] {
        let (digest, position) = (block.header.compute_digest(), proof.get_position(chain));
        assert_breaks_rule(
            genesis.verify_certificate(&proof.certificate, &digest, position),
            "CERT-3",
        );
    }
    let same_keys =
        TestNetwork::with_parameters(1, 4, 2, |parameters| parameters.name = "other".into());
    assert_breaks_rule(proof.verify(&same_keys.genesis, SHARD_CHAIN), "CERT-3");

    let mut changed = proof.clone();
    changed.certificate.committee_version = 1;
    assert_breaks_rule(changed.verify(genesis, SHARD_CHAIN), "CERT-1");
    let mut changed = proof.clone();
    changed.certificate.signatures[6].0 = 10;
    assert_breaks_rule(changed.verify(genesis, SHARD_CHAIN), "CERT-2");
    let mut changed = proof;
    changed.certificate.signatures[6].0 = 7;
    assert_breaks_rule(changed.verify(genesis, SHARD_CHAIN), "CERT-3");
}

#[test]
fn a_segment_proves_its_blocks_only_in_order_and_unaltered() {
    let ledger = create_settled_ledger();
    let genesis = &ledger.network.genesis;
    let blocks = &ledger.chains[&SHARD_CHAIN].blocks[1..];
    let segment = ledger.network.certify_blocks(
        blocks
            .iter()
            .map(|block| CompactBlock::from_block(block).unwrap())
            .collect(),
    );
    segment.clone().verify(genesis, SHARD_CHAIN, 1).unwrap();
    segment
        .get_header_proof(0)
        .unwrap()
        .verify(genesis, SHARD_CHAIN)
        .unwrap();
    assert_breaks_rule(segment.clone().verify(genesis, SHARD_CHAIN, 2), "CERT-4");
    let mut changed = segment.clone();
    changed.blocks.remove(1);
    assert_breaks_rule(changed.verify(genesis, SHARD_CHAIN, 1), "CERT-4");
    let mut changed = segment;
    changed.blocks[0].transactions.clear();
    assert_breaks_rule(changed.verify(genesis, SHARD_CHAIN, 1), "BLOCK-1");
}

#[test]
fn rejects_a_segment_whose_certificate_is_too_far_for_an_archive_to_serve() {
    let ledger = create_settled_ledger();
    let first = ledger.chains[&SHARD_CHAIN].blocks[1].header.clone();
    let headers = std::iter::successors(Some(first), |parent| {
        Some(Header {
            height: parent.height + 1,
            parent: parent.compute_digest(),
            ..parent.clone()
        })
    });
    let verify_segment = |header_count, block_count| {
        let mut segment = ledger
            .network
            .certify_blocks(headers.clone().take(header_count).collect());
        segment.descendants = segment.blocks.split_off(block_count);
        segment.verify(&ledger.network.genesis, SHARD_CHAIN, 1)
    };
    for block_count in [1, MAX_SEGMENT_HEADER_COUNT] {
        verify_segment(MAX_SEGMENT_HEADER_COUNT, block_count).unwrap();
        assert_breaks_rule(
            verify_segment(MAX_SEGMENT_HEADER_COUNT + 1, block_count),
            "CERT-4",
        );
    }
}

#[test]
fn compact_root_data_and_checkpoints_match_only_their_header() {
    let ledger = create_settled_ledger();
    let genesis = &ledger.network.genesis;
    let (root, shard) = (&ledger.chains[&ChainId::Root], &ledger.chains[&SHARD_CHAIN]);
    let Body::Root(body) = &root.blocks[1].body else {
        unreachable!()
    };
    let outputs = shard.blocks[1..=2]
        .iter()
        .map(|block| ledger.create_shard_report(block).outputs.clone());
    let epoch = CompactEpoch::new(root.state.header.clone(), body, outputs.collect());
    let verify = |epoch| {
        ledger
            .network
            .certify_blocks(vec![epoch])
            .verify(genesis, ChainId::Root, 1)
    };
    verify(epoch.clone()).unwrap();
    let changes: [fn(&mut CompactEpoch); 3] = [
        |epoch| epoch.outputs[1].truncate(1),
        |epoch| epoch.outputs.truncate(1),
        |epoch| epoch.decisions[0].accept_mask.0 ^= 2,
    ];
    for change in changes {
        let mut changed = epoch.clone();
        change(&mut changed);
        assert_breaks_rule(verify(changed), "BLOCK-1");
    }

    let mut status = NetworkStatus::new(ledger.network.certify_header(&root.state.header), body);
    status.verify(genesis).unwrap();
    status.shards[1].minted_epoch += 1;
    assert_breaks_rule(status.verify(genesis), "BLOCK-1");

    let mut checkpoint = Checkpoint {
        proof: ledger.network.certify_header(&shard.state.header),
        local_frontier: shard.state.frontier().clone(),
        receipt_frontier: root.state.frontier().clone(),
    };
    checkpoint.verify(genesis, SHARD).unwrap();
    checkpoint.receipt_frontier = checkpoint.local_frontier.clone();
    assert_breaks_rule(checkpoint.verify(genesis, SHARD), "BLOCK-1");
}
