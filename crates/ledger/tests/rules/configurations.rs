//! Rules CONFIG-1 to CONFIG-4, GROW-1 and GROW-2.

use std::{collections::BTreeSet, sync::Arc};

use shardnote_ledger::{
    Citation, LedgerError, MemoryState, create_genesis_block, execute_block, execute_pruned_block,
    testing::TestLedger,
};
use shardnote_protocol::{
    block::{Block, Body},
    chain::{ChainId, ShardId, ZoneId},
    configuration::{
        ApprovalScope, Change, Configuration, ConfigurationDownload, ConfigurationError,
        MAX_APPROVAL_LIFETIME_MS,
    },
    genesis::{Genesis, GenesisParameters},
    header::{ShardStatus, Summary},
    signature::PublicKey,
};

use crate::{SHARD, ZONE_CHAIN, assert_breaks_rule, create_ledger, save_shield};

/// In zone 0.
const NEW_SHARD: ShardId = ShardId(4);
/// In the new zone 2.
const LAST_SHARD: ShardId = ShardId(5);

/// Returns the genesis of `ledger` without any later configuration.
fn copy_original(ledger: &TestLedger) -> Genesis {
    let parameters = GenesisParameters::clone(&ledger.network.genesis);
    parameters.try_into().unwrap()
}

fn create_grown_ledger() -> TestLedger {
    let mut ledger = create_ledger();
    ledger.advance_epoch(&[]);
    let approved = ledger.network.propose_growth(&[0, 2]);
    ledger.record_configuration(&approved).unwrap();
    ledger
}

/// Saves a batch, and returns the shards that its mask accepts.
fn seal_batch(ledger: &mut TestLedger, seed: u64, cut_off_chains: &[ChainId]) -> Vec<u8> {
    save_shield(ledger, SHARD, seed);
    ledger.advance_epoch(cut_off_chains);
    let root_block = ledger.chains[&ChainId::Root].blocks.last().unwrap();
    let mask = root_block.body.decisions()[0].accept_mask;
    (0..8)
        .filter(|index| mask.accepts(ShardId(*index)))
        .collect()
}

/// Executes `blocks` under `genesis`, and returns the citations of the pruned ones.
fn replay_blocks(genesis: &Genesis, blocks: &[Block]) -> Result<Vec<Citation>, LedgerError> {
    let first = create_genesis_block(genesis, blocks[0].header.chain);
    assert_eq!(first.block, blocks[0]);
    let (mut state, mut entries, mut citations) = (first.state, MemoryState::default(), Vec::new());
    entries.apply_writes(&first.writes);
    for block in &blocks[1..] {
        let executed = match &block.body {
            Body::Pruned(body) => {
                let (executed, cited) =
                    execute_pruned_block(genesis, &state, &entries, &block.header, body)?;
                citations.extend(cited);
                executed
            }
            _ => execute_block(genesis, &state, &entries, block)?,
        };
        entries.apply_writes(&executed.writes);
        state = executed.state;
    }
    Ok(citations)
}

/// The root has run for less than `refund_timeout_ms`, so no lag clears these bits.
#[test]
fn a_mask_accepts_a_new_shard_only_after_its_first_mint() {
    let mut ledger = create_grown_ledger();
    let cut_off = [ChainId::Shard(LAST_SHARD)];
    assert_eq!(seal_batch(&mut ledger, 1, &cut_off), [0, 1, 2, 3]);
    assert_eq!(seal_batch(&mut ledger, 2, &cut_off), [0, 1, 2, 3, 4]);
    assert_eq!(seal_batch(&mut ledger, 3, &[]), [0, 1, 2, 3, 4]);
    assert_eq!(seal_batch(&mut ledger, 4, &[]), [0, 1, 2, 3, 4, 5]);
    let stamp = ledger.network.genesis.newest_stamp();
    for chain in ledger.chains.values() {
        assert_eq!(chain.state.header.stamp(), Some(&stamp));
    }
}

#[test]
fn whole_and_pruned_chains_execute_alike_under_every_later_configuration() {
    let mut ledger = create_grown_ledger();
    // The root cites a block of zone 0 from before its adoption.
    let executed = ledger.build_block(ZONE_CHAIN, |_| Ok(())).unwrap();
    ledger.finalize_block(executed);
    let report = ledger.certify_block(ledger.chains[&ZONE_CHAIN].blocks.last().unwrap());
    let executed = ledger.build_block(ChainId::Root, |builder| builder.add_zone_report(&report));
    ledger.finalize_block(executed.unwrap());
    for (seed, zones) in [(1, &[2, 3][..]), (2, &[0])] {
        (0..3).for_each(|_| ledger.advance_epoch(&[]));
        seal_batch(&mut ledger, seed, &[]);
        let approved = ledger.network.propose_growth(zones);
        ledger.record_configuration(&approved).unwrap();
    }
    (0..3).for_each(|_| ledger.advance_epoch(&[]));

    let headers = (ledger.chains.values()).flat_map(|c| c.blocks.iter().map(|block| &block.header));
    let claims = headers.flat_map(|header| {
        let batch = header
            .batch_header()
            .map(|batch| Citation::from_batch(&batch));
        Citation::from_summary(header).into_iter().chain(batch)
    });
    let claims = BTreeSet::from_iter(claims.map(|claim| claim.digest));
    let genesis = &ledger.network.genesis;
    for (&chain, contents) in &ledger.chains {
        replay_blocks(genesis, &contents.blocks).unwrap();
        let blocks = ledger.prune_chain(chain);
        for block in &blocks[1..] {
            let must_be_whole = block.header.recorded_configuration().is_some()
                || !block.body.transactions().is_empty();
            assert_eq!(block.body.is_pruned(), !must_be_whole, "chain={chain}");
        }
        let citations = replay_blocks(genesis, &blocks).unwrap();
        assert!(
            citations.iter().all(|cited| claims.contains(&cited.digest)),
            "chain={chain}"
        );
    }
}

#[test]
fn an_unknown_configuration_is_no_verdict() {
    let mut ledger = create_grown_ledger();
    (0..3).for_each(|_| ledger.advance_epoch(&[]));
    let original = copy_original(&ledger);
    for chain in [ChainId::Root, ZONE_CHAIN] {
        let error = replay_blocks(&original, &ledger.chains[&chain].blocks).unwrap_err();
        assert_eq!(error, ConfigurationError::Unknown { number: 1 }.into());
    }
    replay_blocks(&original, &ledger.chains[&ChainId::Shard(SHARD)].blocks).unwrap();
}

#[test]
fn a_known_configuration_counts_only_once_the_state_has_it() {
    let mut ledger = create_ledger();
    ledger.advance_epoch(&[]);
    let approved = ledger.network.propose_growth(&[0]);
    (ledger.network.genesis)
        .restore_configurations([&approved.configuration])
        .unwrap();
    let mut header = ledger
        .build_block(ZONE_CHAIN, |_| Ok(()))
        .unwrap()
        .block
        .header;
    let Summary::Zone(summary) = &mut header.summary else {
        panic!("the block is a zone's");
    };
    summary
        .shards
        .push(ShardStatus::create_unreported(NEW_SHARD));
    let report = Arc::new(ledger.network.certify_header(&header));
    let result = ledger.build_block(ChainId::Root, |builder| builder.add_zone_report(&report));
    assert_breaks_rule(result, "REPORT-1");
}

#[test]
fn a_new_shard_opens_without_money() {
    let mut ledger = create_grown_ledger();
    ledger.advance_epoch(&[]);
    let mut block = ledger.chains[&ChainId::Shard(NEW_SHARD)].blocks[1].clone();
    let Summary::Shard(summary) = &mut block.header.summary else {
        panic!("the block is a shard's");
    };
    summary.clear_total += 1;
    let report = ledger.create_shard_report(&block);
    let result = ledger.build_block(ZONE_CHAIN, |builder| builder.add_shard_report(&report));
    assert_breaks_rule(result, "SUPPLY-2");
}

#[test]
fn the_root_refuses_an_invalid_configuration() {
    fn get_shard(configuration: &mut Configuration) -> (&mut ZoneId, &mut PublicKey) {
        match &mut configuration.changes[1] {
            Change::AddShard { zone, treasury, .. } => (zone, treasury),
            change => panic!("unexpected change={change:?}"),
        }
    }
    fn close_shard(index: u8) -> Change {
        let (shard, weight) = (ShardId(index), 0);
        Change::SetWeight { shard, weight }
    }
    type Edit = fn(&mut Configuration);
    let rows: [(Edit, &str); 10] = [
        (|c| c.number = 2, "does not follow"),
        (|c| c.previous_digest.0[0] ^= 1, "does not follow"),
        (|c| c.changes.clear(), "has no change"),
        (|c| c.changes.truncate(1), "zone-2 has no shard"),
        (|c| *get_shard(c).0 = ZoneId(3), "zone-3 does not exist"),
        (
            |c| *get_shard(c).1 = PublicKey([0; 32]),
            "the treasury of chain=shard-4",
        ),
        (|c| c.changes.push(c.changes[1].clone()), "has had a seat"),
        (|c| c.changes.push(close_shard(5)), "shard-5 does not exist"),
        (
            |c| c.changes.extend((0..5).map(close_shard)),
            "every shard would have weight=0",
        ),
        (
            |c| c.changes = vec![c.changes[1].clone(); 64],
            "the limit is",
        ),
    ];
    let mut ledger = create_ledger();
    let valid = ledger.network.propose_growth(&[2]);
    let crowded = ledger.network.propose_growth(&[0; 15]);
    let edited = rows.map(|(edit, expected)| {
        let mut approved = valid.clone();
        edit(&mut approved.configuration);
        (approved, expected)
    });
    for (approved, expected) in edited
        .into_iter()
        .chain([(crowded, "more than 16 children")])
    {
        let error = ledger.record_configuration(&approved).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
    ledger.record_configuration(&valid).unwrap();
    assert_breaks_rule(ledger.record_configuration(&valid), "CONFIG-1");
}

#[test]
fn approvals_need_seven_current_keys_and_expire() {
    let mut ledger = create_ledger();
    let approved = ledger.network.propose_growth(&[0]);
    let header = &ledger.chains[&ChainId::Root].state.header;
    let scope = ApprovalScope::from_header(*ledger.network.genesis.id(), header);
    let seats = ledger.committees.get_newest_seats(ChainId::Root).unwrap();
    let expires_at_ms = approved.configuration.expires_at_ms;
    assert_eq!(
        approved.verify_approvals(&scope, &seats, expires_at_ms - 1),
        Ok(())
    );
    assert_breaks_rule(
        approved.verify_approvals(&scope, &seats, expires_at_ms),
        "CONFIG-1",
    );
    let earliest_ms = expires_at_ms - MAX_APPROVAL_LIFETIME_MS;
    let verify_at = |time_ms| approved.verify_approvals(&scope, &seats, time_ms);
    assert_eq!(verify_at(earliest_ms), Ok(()));
    assert_breaks_rule(verify_at(earliest_ms - 1), "CONFIG-1");
    let root_record = Some(
        ledger
            .create_record(ChainId::Root, 1)
            .record
            .compute_digest(),
    );
    let recovered = ApprovalScope {
        root_record,
        ..scope
    };
    let repeated =
        (ledger.network).approve_changes(approved.configuration.changes.clone(), root_record);
    assert_breaks_rule(
        approved.verify_approvals(&recovered, &seats, earliest_ms),
        "CONFIG-1",
    );
    assert_eq!(
        repeated.verify_approvals(&recovered, &seats, earliest_ms),
        Ok(())
    );
    let (mut incomplete, mut edited) = (approved.clone(), approved.clone());
    incomplete.approvals.pop();
    edited.configuration.expires_at_ms += 1;
    for invalid in [incomplete, edited] {
        assert_breaks_rule(
            invalid.verify_approvals(&scope, &seats, earliest_ms + 1),
            "CONFIG-1",
        );
    }
    ledger.replace_keys(ChainId::Root, 1);
    let seats = ledger.committees.get_newest_seats(ChainId::Root).unwrap();
    assert_breaks_rule(
        approved.verify_approvals(&scope, &seats, earliest_ms + 1),
        "CONFIG-1",
    );
}

#[test]
fn a_download_takes_only_the_configurations_of_its_stamp() {
    let mut ledger = create_grown_ledger();
    let approved = ledger.network.propose_growth(&[1]);
    ledger.record_configuration(&approved).unwrap();
    let (source, original) = (&ledger.network.genesis, copy_original(&ledger));
    let mut download = ConfigurationDownload::new(&original, &source.newest_stamp());
    while let Some(number) = download.advance().unwrap() {
        let configuration = source.get_configuration(number).unwrap().clone();
        let mut forged = configuration.clone();
        forged.changes.pop();
        assert_breaks_rule(download.add_configuration(forged), "CONFIG-3");
        download.add_configuration(configuration).unwrap();
        assert_eq!(original.shard_count(), 4);
    }
    assert_eq!((original.shard_count(), original.zone_count()), (7, 3));
    assert_eq!(
        original.get_parent(ChainId::Shard(ShardId(6))),
        Some(ChainId::Zone(ZoneId(1)))
    );
}
