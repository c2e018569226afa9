//! Keeps the record tables and the checkpoints up with the ledger. No failure here stops the gateway.

use std::sync::Arc;

use shardnote_pir::operator::records::{BatchOutputs, SealedBatch, TableBuilder, is_batch_omitted};
use shardnote_protocol::chain::{ChainId, ShardId};
use shardnote_protocol::settlement::Decision;
use tokio::task::spawn_blocking;

use super::{RecordState, Task};
use crate::feed::Batch;
use crate::ledger::Ledger;

/// A new builder starts this many seals before the newest. They end a tick, so that streams can start
/// while the root is down.
const REPLAYED_SEAL_COUNT: u64 = 8;
/// A feed that is further behind skips a chain's blocks, which expires its streams. At the peak they cover
/// 13 s, after which wallets have left a stream anyway.
const MAX_BACKLOG_BLOCK_COUNT: u64 = 128;

impl BatchOutputs for Batch {
    fn to_sealed<'a>(&'a self, decision: &'a Decision) -> SealedBatch<'a> {
        SealedBatch {
            decision,
            outputs: &self.outputs,
            lookup_keys: &self.lookup_keys,
            tree: (!self.outputs.is_empty()).then(|| self.tree()),
        }
    }
}

pub(super) async fn follow_seals(ledger: Arc<Ledger>, state: Arc<RecordState>) -> Task {
    let epoch_ms = ledger.genesis.timing.epoch_ms;
    let is_needed = move |decision: &_, header: &_| !is_batch_omitted(decision, header, epoch_ms);
    loop {
        let mut builder = TableBuilder::new(epoch_ms);
        let tip_height = ledger.get_state(ChainId::Root).height();
        for epoch in tip_height.saturating_sub(REPLAYED_SEAL_COUNT).max(1).. {
            let seal = tokio::select! {
                biased;
                () = ledger.wait_for_height(ChainId::Root, epoch + MAX_BACKLOG_BLOCK_COUNT) => break,
                seal = ledger.wait_for_partial_seal(epoch, is_needed) => seal,
            };
            (state.metrics.sealed).observe_age(seal.status.proof.header.context.timestamp_ms);
            let (state, arrival_time) =
                (state.clone(), ledger.get_arrival_time(ChainId::Root, epoch));
            let append_seal = move || {
                let batches =
                    (seal.batches.iter()).map(|(decision, batch)| batch.to_sealed(decision));
                let (header, statuses) = (&seal.status.proof.header, &seal.status.shards);
                (state.lock_tails()).append_seal(
                    header,
                    seal.batches
                        .iter()
                        .map(|(decision, batch)| (*decision, batch.clone() as _)),
                );
                if let Some(seal) = builder.append_seal(header, statuses, batches) {
                    state.append_seal(seal, arrival_time);
                }
                builder
            };
            builder = spawn_blocking(append_seal).await?;
        }
    }
}

pub(super) async fn follow_shard(
    ledger: Arc<Ledger>,
    state: Arc<RecordState>,
    shard: ShardId,
) -> Task {
    let chain = ChainId::Shard(shard);
    let mut next_height = ledger
        .get_state(chain)
        .height()
        .saturating_sub(REPLAYED_SEAL_COUNT)
        .max(1);
    loop {
        ledger.wait_for_height(chain, next_height).await;
        let tip_height = ledger.get_state(chain).height();
        let heights =
            next_height.max(tip_height.saturating_sub(MAX_BACKLOG_BLOCK_COUNT))..=tip_height;
        let (ledger, state) = (ledger.clone(), state.clone());
        let append_blocks = move || {
            // After a block that cannot be read, streams start at the next one.
            for proof in heights.flat_map(|height| ledger.read_header_proof(chain, height)) {
                let batch =
                    (proof.header.batch_header()).and_then(|batch| ledger.read_batch(batch).ok());
                (state.lock_tails()).append_shard_block(
                    &proof.header,
                    batch.map(|batch| batch as _),
                    state.measure_age(),
                );
                state.write_ledger().append_shard_block(proof);
            }
        };
        spawn_blocking(append_blocks).await?;
        next_height = tip_height + 1;
    }
}
