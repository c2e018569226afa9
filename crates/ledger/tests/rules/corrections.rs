//! The refund cutoff across a correction of the root's time (rule MASK-4).

use shardnote_ledger::execute_pruned_block;
use shardnote_protocol::{block::Body, settlement::AcceptMask};

use super::*;

const YEAR_MS: u64 = 365 * 86_400_000;

fn list_masks(ledger: &TestLedger) -> Vec<AcceptMask> {
    let blocks = ledger.chains[&ChainId::Root].blocks.iter();
    let decisions = blocks.flat_map(|block| block.body.decisions());
    decisions.map(|decision| decision.accept_mask).collect()
}

/// Finalizes an empty seal that is dated `lead_ms` ahead, so that the next seal is a correction.
fn seal_ahead(ledger: &mut TestLedger, lead_ms: u64) {
    ledger.now_ms += lead_ms;
    let seal = ledger.build_block(ChainId::Root, |_| Ok(())).unwrap();
    ledger.finalize_block(seal);
    ledger.now_ms -= lead_ms;
}

/// Rule REQ-2. From a seal that is more than 10 epochs ahead, a wallet concludes that the two delayed
/// batches cannot arrive. The third batch follows the mint of the correction.
#[test]
fn a_correction_does_not_accept_a_batch_that_an_earlier_seal_has_ruled_out() {
    let (refunded, accepted) = (AcceptMask(0b1), AcceptMask(0b1111));
    let rows: [(&[u64], _); _] = [
        (&[7000], accepted),
        (&[15_000], refunded),
        (&[YEAR_MS], refunded),
        (&[YEAR_MS, 6000], refunded),
    ];
    for (leads_ms, expected) in rows {
        let mut ledger = create_ledger();
        let root = ledger.chains[&ChainId::Root].clone();
        ledger.advance_epoch(&[]);
        save_shield(&mut ledger, SHARD, 0);
        for &lead_ms in leads_ms {
            seal_ahead(&mut ledger, lead_ms);
            ledger.advance_epoch(&[SHARD_CHAIN]);
        }
        save_shield(&mut ledger, SHARD, 1);
        // The root receives the delayed batches together with the status that has the mint.
        let mint = ledger.certify_block(ledger.chains[&ChainId::Root].blocks.last().unwrap());
        let minted = ledger.build_block(SHARD_CHAIN, |builder| builder.set_mint(&mint));
        ledger.finalize_block(minted.unwrap());
        ledger.advance_epoch(&[]);
        save_shield(&mut ledger, SHARD, 2);
        ledger.advance_epoch(&[]);
        let masks = list_masks(&ledger);
        assert_eq!(
            masks,
            [expected, expected, accepted],
            "leads_ms={leads_ms:?}"
        );

        let (genesis, mut state) = (&ledger.network.genesis, root.state);
        for block in &ledger.prune_chain(ChainId::Root)[1..] {
            state = match &block.body {
                Body::Pruned(body) => {
                    execute_pruned_block(genesis, &state, &root.entries, &block.header, body)
                        .map(|(executed, _)| executed)
                }
                _ => shardnote_ledger::execute_block(genesis, &state, &root.entries, block),
            }
            .unwrap()
            .state;
        }
        assert_eq!(state, ledger.chains[&ChainId::Root].state);
    }
}
