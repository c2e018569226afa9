//! Gateways that answer from the ledger in memory, and can misbehave.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use futures::{StreamExt, future::BoxFuture, stream};
use prost::Message;
use shardnote_api::{
    ApiError, ChainTip, FollowEvent, ResponseStream, SpendPrefixesRequest, SubmitError,
    SubmitErrorCode, SubmitResult, Transport, get_spend_prefix,
    proto::{CheckpointRequest, Payload, SegmentKind, SegmentRequest},
};
use shardnote_pir::{Method, RecordReply, RecordRequest};
use shardnote_protocol::{
    chain::{ChainId, ShardId},
    compact::CompactBlock,
    encoding::decode,
    fence::FenceRequest,
    spend_context::{
        DecidedBatch, FollowRequest, LeafCounts, SavedTransaction, SpendContext,
        SpendContextRequest,
    },
    transaction::{Effects, Transaction},
    tree::BatchTree,
};
use tokio::time::Instant;

use crate::{
    harness::{EPOCH, World},
    ledger::{Ledger, list_effects},
};

const ROUND_TRIP_TIME: Duration = Duration::from_millis(20);
pub const STREAM_RECORDS_METHOD: &str = "/shardnote.v1.Records/StreamRecords";
const SEGMENT_BLOCK_COUNT: usize = 16;

/// How an operator misbehaves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Unreachable,
    /// It accepts calls and never answers.
    Silent,
    /// It answers no call that needs its peers.
    SilentPeers,
    /// It refuses every call of this method, like a full process.
    Overloaded {
        method: &'static str,
    },
    /// It answers each table call after 4 epochs, and every other call at once.
    SlowTables,
    /// It refuses each query after an epoch, as for a window that has left its cache.
    ExpiredWindows,
    /// It answers after 4 epochs.
    Slow,
    /// It sends each segment after 4 epochs.
    SlowSegments,
    /// Each reply counts as 16 MiB, like a segment of a busy ledger.
    LargeReplies,
    CorruptAnswers,
    OtherTables,
    /// It swaps two tags in the download of a tail.
    AlteredBatches,
    /// It omits the last batch of that download.
    OmittedBatches,
    /// It serves the home shard's checkpoint at this height.
    Stale {
        height: u64,
    },
    /// It serves every chain only up to its [`Ledger::frozen_heights`].
    Frozen,
    /// It accepts a transaction and adds it to [`Ledger::held_transactions`].
    HoldSubmissions,
    /// It accepts a transaction and drops it.
    DropSubmissions,
    /// It forwards a transaction, reports it as expired and ends the stream.
    FalseRejection,
    /// It gets no fence, like a gateway of blocks that the nodes have abandoned.
    NoFences,
    /// Its streams of records have checkpoints, and no answers.
    WithholdAnswers,
    /// Like that, but the first answer follows in the update with which the wallet's timeout ends.
    DelayFirstAnswer,
    /// Its streams of records have no answers from tail tables.
    WithholdTailAnswers,
    /// It gets no fence, and its streams of records have no update, as while the shard is down.
    NoFencesOrUpdates,
    /// It refuses streams of records, as until its first seal after a restart.
    NoSeal,
    /// It no longer has the record tables, as after a restart.
    ExpiredTables,
    /// It inverts a bit of each record, after a valid MAC.
    CorruptRecords,
    /// Its streams of records have invalid certificates.
    FalseCertificates,
    /// Its streams of records have proofs with this many invalid descendants.
    PaddedProofs {
        descendant_count: usize,
    },
    /// Each answer is also a tail answer of its update, as when a tick ends just after its tail table.
    RepeatAnswers,
}

pub struct MemoryGateway {
    pub world: Arc<World>,
    pub operator_index: usize,
    /// Counts one byte for each reply.
    pub received_byte_count: AtomicU64,
}

/// What the stream of a transaction has shown.
#[derive(Clone, Copy)]
enum Stage {
    Pending,
    Saved { height: u64 },
    Decided { epoch: u64 },
    Ended,
}

fn encode_reply(value: &impl BorshSerialize) -> Bytes {
    Payload::from_value(value).encode_to_vec().into()
}

fn decode_request<T: BorshDeserialize>(request: Bytes) -> T {
    decode(&Payload::decode(request).unwrap().data).unwrap()
}

fn get_served_height(ledger: &Ledger, fault: Option<Fault>, chain: ChainId) -> u64 {
    match (fault, chain) {
        (Some(Fault::Stale { height }), ChainId::Shard(_)) => height,
        (Some(Fault::Frozen), _) => ledger.frozen_heights[&chain],
        _ => ledger.get_height(chain),
    }
}

fn forward_transactions(
    ledger: &mut Ledger,
    fault: Option<Fault>,
    transactions: impl IntoIterator<Item = Transaction>,
) {
    match fault {
        Some(Fault::DropSubmissions) => {}
        Some(Fault::HoldSubmissions) => ledger.held_transactions.extend(transactions),
        _ => ledger.mempool.extend(transactions),
    }
}

impl MemoryGateway {
    /// A stale gateway has all blocks, and only its checkpoints are old.
    async fn wait_for_segment(&self, request: &SegmentRequest, fault: Option<Fault>) -> Bytes {
        let (chain, fault) = (
            request.chain.parse().unwrap(),
            fault.filter(|fault| *fault == Fault::Frozen),
        );
        let deadline = Instant::now() + Duration::from_millis(request.wait_ms.into());
        loop {
            let height = get_served_height(&self.world.lock_ledger(), fault, chain);
            if height >= request.start_height {
                return build_segment(&self.world.lock_ledger(), request, height);
            }
            if Instant::now() >= deadline {
                return Payload::default().encode_to_vec().into();
            }
            tokio::time::sleep(5 * ROUND_TRIP_TIME).await;
        }
    }

    /// Runs the production cohort. A fault that starts later affects the open stream.
    fn stream_records(&self, request: RecordRequest) -> ResponseStream<Bytes> {
        let (world, index, started_at) =
            (Arc::clone(&self.world), self.operator_index, Instant::now());
        let cohort = {
            let mut ledger = world.lock_ledger();
            ledger.update_records();
            (ledger.records).start_cohort(&ledger.operators, index, vec![request])
        };
        let state = (world, cohort, None);
        let replies = stream::unfold(state, move |(world, mut cohort, mut delayed)| async move {
            tokio::time::sleep(ROUND_TRIP_TIME).await;
            let replies = {
                let mut ledger = world.lock_ledger();
                ledger.update_records();
                let ledger = &mut *ledger;
                cohort.take_replies(&mut ledger.records, &ledger.operators, started_at.elapsed())
            };
            let fault = world.get_fault(index);
            let replies = replies.into_iter().filter_map(|(_, reply)| {
                let reply = match (fault, reply) {
                    (Some(Fault::Silent | Fault::SilentPeers), _) => return None,
                    (Some(Fault::Unreachable), _) | (_, Err(_)) => {
                        let detail = "the stream was reset".into();
                        return Some(Err(ApiError::Unreachable { detail }));
                    }
                    (Some(Fault::Stale { .. } | Fault::Frozen | Fault::NoFencesOrUpdates), _) => {
                        RecordReply::Heartbeat
                    }
                    (Some(Fault::ExpiredTables), _) => RecordReply::Expired,
                    (Some(Fault::DelayFirstAnswer), Ok(RecordReply::Update(mut update))) => {
                        let time_ms = update.proof.header.active_time_ms().unwrap();
                        let answer = update.answers.drain(..).next();
                        let (first_ms, answer) = delayed.get_or_insert((time_ms, answer));
                        if Duration::from_millis(time_ms - *first_ms) > 3 * EPOCH {
                            update.answers.extend(answer.take());
                        }
                        RecordReply::Update(update)
                    }
                    (Some(fault), Ok(RecordReply::Update(mut update))) => {
                        update.answers.retain(|_| fault != Fault::WithholdAnswers);
                        (update.tail_answers).retain(|_| fault != Fault::WithholdTailAnswers);
                        for answer in update
                            .answers
                            .iter_mut()
                            .filter(|_| fault == Fault::CorruptRecords)
                        {
                            answer.bytes[40] ^= 1;
                        }
                        if fault == Fault::RepeatAnswers {
                            update.tail_answers.extend(update.answers.clone());
                        }
                        if let Fault::PaddedProofs { descendant_count } = fault {
                            update.proof.descendants =
                                vec![update.proof.header.clone(); descendant_count];
                        }
                        if fault == Fault::FalseCertificates {
                            update.proof.certificate.signatures[0].1.0[0] ^= 1;
                        }
                        RecordReply::Update(update)
                    }
                    (_, Ok(reply)) => reply,
                };
                Some(Ok(encode_reply(&reply)))
            });
            Some((
                stream::iter(Vec::from_iter(replies)),
                (world, cohort, delayed),
            ))
        });
        replies.flatten().boxed()
    }

    async fn accept_call(
        &self,
        method: &'static str,
        request: &Bytes,
    ) -> Result<Option<Fault>, ApiError> {
        let fault = self
            .world
            .record_call(self.operator_index, method, request.len());
        tokio::time::sleep(ROUND_TRIP_TIME).await;
        if fault == Some(Fault::Slow)
            || fault == Some(Fault::SlowSegments) && method.ends_with("/GetSegment")
        {
            tokio::time::sleep(4 * EPOCH).await;
        }
        let is_query = method == Method::Query.path();
        if fault == Some(Fault::SlowTables) && (is_query || method == Method::GetManifest.path()) {
            tokio::time::sleep(4 * EPOCH).await;
        }
        match fault {
            Some(Fault::ExpiredWindows) if is_query => {
                tokio::time::sleep(EPOCH).await;
                let detail = "the gateway has no time to build the window again".into();
                Err(ApiError::NotFound { detail })
            }
            Some(Fault::Unreachable) => Err(ApiError::Unreachable {
                detail: "connection refused".into(),
            }),
            Some(Fault::Overloaded { method: name }) if method.ends_with(name) => {
                Err(ApiError::Overloaded {
                    detail: "the process is full".into(),
                })
            }
            Some(Fault::NoSeal) if method.ends_with("/StreamRecords") => Err(ApiError::NotFound {
                detail: "the gateway has no recent seal".into(),
            }),
            Some(Fault::NoFences | Fault::NoFencesOrUpdates) if method.ends_with("/GetFence") => {
                Err(ApiError::NotFound {
                    detail: "no quorum".into(),
                })
            }
            Some(Fault::Silent) => std::future::pending().await,
            Some(Fault::SilentPeers)
                if [
                    Method::GetManifest.path(),
                    Method::Query.path(),
                    STREAM_RECORDS_METHOD,
                ]
                .contains(&method) =>
            {
                std::future::pending().await
            }
            _ => Ok(fault),
        }
    }
}

impl Transport for MemoryGateway {
    fn call(
        &self,
        method: &'static str,
        request: Bytes,
        _: Duration,
    ) -> BoxFuture<'_, Result<Bytes, ApiError>> {
        Box::pin(async move {
            let fault = self.accept_call(method, &request).await?;
            let byte_count = if fault == Some(Fault::LargeReplies) {
                16 << 20
            } else {
                1
            };
            self.received_byte_count
                .fetch_add(byte_count, Ordering::Relaxed);
            if method.ends_with("/GetSegment") {
                let request = SegmentRequest::decode(request).unwrap();
                return Ok(self.wait_for_segment(&request, fault).await);
            }
            let mut ledger = self.world.lock_ledger();
            if method.ends_with("/Submit") {
                let transactions: Vec<Transaction> = decode_request(request);
                let results = vec![SubmitResult::Ok(()); transactions.len()];
                forward_transactions(&mut ledger, fault, transactions);
                return Ok(encode_reply(&results));
            }
            let get_height = |shard| get_served_height(&ledger, fault, ChainId::Shard(shard));
            let epoch = get_served_height(&ledger, fault, ChainId::Root);
            if let Some(method) = [Method::GetManifest, Method::Query]
                .into_iter()
                .find(|known| known.path() == method)
            {
                let request = Payload::decode(request).unwrap();
                let reply =
                    ledger
                        .operators
                        .handle_call(self.operator_index, method, &request.data);
                let data = reply.map_err(|error| ApiError::NotFound {
                    detail: error.to_string(),
                })?;
                return Ok(Payload { data: data.into() }.encode_to_vec().into());
            }
            Ok(match method.trim_start_matches("/shardnote.v1.Gateway/") {
                "GetCheckpoint" => {
                    let shard = ShardId(CheckpointRequest::decode(request).unwrap().shard as u8);
                    encode_reply(
                        &ledger
                            .build_update(shard, get_height(shard), LeafCounts::default())
                            .checkpoint,
                    )
                }
                "GetFence" => {
                    let FenceRequest { shard, nonce } = decode_request(request);
                    let blocks = ledger.get_blocks(ChainId::Shard(shard));
                    let view = blocks[blocks.len() - 1].header.context.view;
                    let header = &blocks[get_height(shard) as usize].header;
                    encode_reply(&ledger.chains.network.build_fence(&nonce, view, header))
                }
                "GetSpendContext" => {
                    let request: SpendContextRequest = decode_request(request);
                    encode_reply(&build_spend_context(
                        &ledger,
                        &request,
                        get_height(request.shard),
                        epoch,
                    ))
                }
                "GetLocalBatches" => {
                    let mut batches = ledger.build_short_tail(&decode_request(request));
                    match (fault, &mut batches) {
                        (Some(Fault::OmittedBatches), Some(batches)) => _ = batches.pop(),
                        (Some(Fault::AlteredBatches), Some(batches)) => {
                            let outputs = &mut batches[0].outputs;
                            (outputs[0].tag, outputs[1].tag) = (outputs[1].tag, outputs[0].tag);
                        }
                        _ => {}
                    }
                    encode_reply(&batches)
                }
                "GetSpendPrefixes" => {
                    let SpendPrefixesRequest { shard, heights } = decode_request(request);
                    if heights.end > get_height(shard) + 1 {
                        let detail = "the gateway lacks the last height".into();
                        return Err(ApiError::NotFound { detail });
                    }
                    let blocks = ledger.get_blocks(ChainId::Shard(shard));
                    let prefixes = (heights
                        .flat_map(|height| list_effects(&blocks[height as usize])))
                    .filter_map(|effects| Some(get_spend_prefix(*effects.nullifiers.first()?)));
                    encode_reply(&Some(Vec::from_iter(prefixes)))
                }
                "GetNetworkStatus" => encode_reply(&ledger.build_status(epoch).unwrap()),
                "ListChainTips" => {
                    let tips = ledger.chains.network.genesis.list_chains().map(|chain| {
                        let height = get_served_height(&ledger, fault, chain);
                        let header = &ledger.get_blocks(chain)[height as usize].header;
                        ChainTip {
                            chain,
                            height,
                            timestamp_ms: header.context.timestamp_ms,
                            claimed_height: Some(height),
                        }
                    });
                    encode_reply(&Vec::from_iter(tips))
                }
                _ => panic!("a wallet called method={method}"),
            })
        })
    }

    fn received_byte_count(&self) -> u64 {
        self.received_byte_count.load(Ordering::Relaxed)
    }

    fn open_stream(
        &self,
        method: &'static str,
        request: Bytes,
    ) -> BoxFuture<'_, Result<ResponseStream<Bytes>, ApiError>> {
        Box::pin(async move {
            let fault = self.accept_call(method, &request).await?;
            if method.ends_with("/StreamSegments") {
                let segment = build_segment(
                    &self.world.lock_ledger(),
                    &SegmentRequest::decode(request).unwrap(),
                    u64::MAX,
                );
                return Ok(stream::iter([Ok(segment)]).boxed());
            }
            if method == STREAM_RECORDS_METHOD {
                return Ok(self.stream_records(decode_request(request)));
            }
            let FollowRequest {
                transaction,
                old_counts,
            } = decode_request(request);
            forward_transactions(&mut self.world.lock_ledger(), fault, [transaction.clone()]);
            let (verdict, stage) = match fault {
                Some(Fault::FalseRejection) => (
                    Err(SubmitError::new(SubmitErrorCode::Expired, "expired")),
                    Stage::Ended,
                ),
                Some(Fault::Frozen) => (Ok(()), Stage::Ended),
                _ if is_head_spent(&self.world.lock_ledger(), &transaction.effects) => (
                    Err(SubmitError::new(SubmitErrorCode::Conflict, "spent")),
                    Stage::Pending,
                ),
                _ => (Ok(()), Stage::Pending),
            };
            let state = (
                Arc::clone(&self.world),
                transaction.effects,
                old_counts,
                stage,
            );
            let events = stream::unfold(
                state,
                |(world, effects, mut counts, mut stage)| async move {
                    while !matches!(stage, Stage::Ended) {
                        tokio::time::sleep(5 * ROUND_TRIP_TIME).await;
                        let event =
                            find_event(&world.lock_ledger(), &effects, &mut counts, &mut stage);
                        if let Some(event) = event {
                            return Some((event, (world, effects, counts, stage)));
                        }
                    }
                    None
                },
            );
            let events = stream::iter([FollowEvent::Submitted(verdict)]).chain(events);
            Ok(events.map(|event| Ok(encode_reply(&event))).boxed())
        })
    }
}

fn is_head_spent(ledger: &Ledger, effects: &Effects) -> bool {
    let blocks = ledger.get_blocks(ChainId::Shard(effects.shard));
    blocks
        .iter()
        .flat_map(list_effects)
        .any(|saved| saved.nullifiers.first() == effects.nullifiers.first())
}

fn build_spend_context(
    ledger: &Ledger,
    request: &SpendContextRequest,
    height: u64,
    epoch: u64,
) -> SpendContext {
    let update = ledger.build_update(request.shard, height, request.old_counts);
    let minted_status = request
        .read_batch_count
        .and_then(|_| ledger.build_status(ledger.get_minted_epoch(request.shard, height)));
    let tail_path = request
        .find_tail_start(minted_status.as_ref())
        .and_then(|position| {
            ledger.build_leaf_path(
                ChainId::Shard(request.shard),
                &update.checkpoint.local_frontier,
                position,
            )
        });
    SpendContext {
        update,
        newest_status: ledger.build_status(epoch),
        minted_status,
        tail_path,
    }
}

fn build_segment(ledger: &Ledger, request: &SegmentRequest, max_height: u64) -> Bytes {
    let blocks =
        &ledger.get_blocks(request.chain.parse().unwrap())[request.start_height as usize..];
    let blocks =
        (blocks.iter().take(SEGMENT_BLOCK_COUNT)).filter(|block| block.header.height <= max_height);
    match request.kind() {
        SegmentKind::CompactBlocks => encode_reply(
            &ledger.certify_blocks(blocks.filter_map(CompactBlock::from_block).collect()),
        ),
        SegmentKind::CompactEpochs => encode_reply(
            &ledger.certify_blocks(
                blocks
                    .map(|block| ledger.build_epoch(block.header.height))
                    .collect(),
            ),
        ),
        _ => {
            encode_reply(&ledger.certify_blocks(blocks.map(|block| block.header.clone()).collect()))
        }
    }
}

/// Returns the event after `stage` if it has happened, and advances `stage` and `counts`.
fn find_event(
    ledger: &Ledger,
    effects: &Effects,
    counts: &mut LeafCounts,
    stage: &mut Stage,
) -> Option<FollowEvent> {
    let (shard, chain) = (effects.shard, ChainId::Shard(effects.shard));
    let (tip_height, timing) = (
        ledger.get_height(chain),
        ledger.chains.network.genesis.timing,
    );
    match *stage {
        Stage::Pending => {
            let blocks = &ledger.get_blocks(chain)[effects.anchor_height as usize..];
            let has_head = |saved: &Effects| saved.nullifiers.first() == effects.nullifiers.first();
            let block = blocks
                .iter()
                .find(|block| list_effects(block).any(has_head));
            if block.is_some()
                || timing.has_anchor_expired_at(
                    blocks[0].header.block_time(),
                    blocks[blocks.len() - 1].header.block_time(),
                )
            {
                *stage = Stage::Ended;
            }
            let block = block.filter(|block| list_effects(block).any(|saved| saved == effects))?;
            let outputs = list_effects(block).flat_map(|saved| &saved.outputs);
            let commitments: Vec<_> = outputs.map(|output| output.compact.commitment).collect();
            let first_index = commitments
                .iter()
                .position(|&other| other == effects.outputs[0].compact.commitment)?;
            let (tree, update) = (
                BatchTree::new(commitments),
                ledger.build_update(shard, tip_height, *counts),
            );
            (*stage, *counts) = (
                Stage::Saved {
                    height: block.header.height,
                },
                update.checkpoint.leaf_counts(),
            );
            let position = block.header.batch_header()?.index;
            Some(FollowEvent::Saved(Box::new(SavedTransaction {
                proof: ledger.certify_header(&block.header),
                batch_paths: (0..effects.outputs.len())
                    .map(|index| tree.get_path(first_index + index))
                    .collect(),
                leaf_path: ledger
                    .build_leaf_path(chain, &update.checkpoint.local_frontier, position)?
                    .path,
                update,
            })))
        }
        Stage::Saved { height } => {
            let minted_epoch = ledger.get_minted_epoch(shard, tip_height);
            let receipt = ledger
                .receipts
                .get(&(shard, height))
                .filter(|receipt| receipt.epoch <= minted_epoch)?;
            let update = ledger.build_update(shard, tip_height, *counts);
            *stage = Stage::Decided {
                epoch: receipt.epoch,
            };
            Some(FollowEvent::Decided(Box::new(DecidedBatch {
                seal: ledger.build_status(receipt.epoch)?.proof,
                previous_header: ledger
                    .build_status(receipt.epoch - 1)
                    .map(|status| status.proof.header),
                accept_mask: receipt.decision.accept_mask,
                leaf_path: ledger
                    .build_leaf_path(
                        ChainId::Root,
                        &update.checkpoint.receipt_frontier,
                        receipt.position,
                    )?
                    .path,
                update,
            })))
        }
        Stage::Decided { epoch } => {
            let status = ledger.build_status(ledger.get_height(ChainId::Root))?;
            status
                .is_minted_by_healthy_shards(epoch, timing.epoch_ms)
                .then(|| {
                    *stage = Stage::Ended;
                    FollowEvent::Minted(Box::new(status))
                })
        }
        Stage::Ended => None,
    }
}
