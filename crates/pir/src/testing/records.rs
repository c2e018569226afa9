//! Streams of records from operators in memory, and chains of synthetic headers to feed them.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
    time::Duration,
};

use shardnote_protocol::{
    certificate::{Certificate, HeaderProof},
    chain::{ChainId, ShardId},
    digest::Digest,
    encryption::CompactOutput,
    field::FieldElement,
    header::{
        BlockContext, BlockVersion, ConfigurationStamp, Header, HeaderExtension, Seal, ShardStatus,
        ShardSummary, Summary,
    },
    settlement::{AcceptMask, BatchContents, Decision},
    signature::Signature,
    tag::LookupKey,
    tree::{BatchTree, Frontier},
};

use super::{Fault, MemoryOperators};
use crate::{
    GatewayProgress, RecordReader, RecordReply, RecordRequest, TableAnswer,
    operator::records::{
        BatchOutputs, CheckpointStream, Cohort, CohortShares, CohortSources, MemberReply,
        PeerConditions, PeerTracker, RecentLedger, SealedBatch, TableBuilder, TailAnswerer,
        TailLedger, TailWait, TailWaits, answer_cohorts,
    },
};

/// The record tables of honest operators, which are equal.
pub struct MemoryRecords {
    builder: TableBuilder,
    pub ledger: RecentLedger,
    /// That of new cohorts.
    pub move_delay: Duration,
    tails: Mutex<TailLedger>,
    /// One for each operator, because each opens its own keys.
    answerers: [TailAnswerer; 8],
    epoch: Duration,
    /// The operators' clock. New blocks arrive at this time.
    pub time: Duration,
}

/// One cohort of an entry gateway. Its members are numbered in the order of their requests.
pub struct MemoryCohort {
    cohort: Cohort<usize>,
    entry_index: usize,
    /// Has one gateway for each operator but the entry gateway's.
    tracker: PeerTracker,
    /// Of each source: its operator's index, its shares, and a leaf of its next table.
    sources: Vec<(usize, CohortShares, u64)>,
    /// The members whose next table is gone, each with the time of its next reply.
    checkpoint_streams: Vec<(usize, CheckpointStream, Duration)>,
    /// The index of an operator that is late, and the position after its newest table.
    pub late_operator: Option<(usize, u64)>,
    /// How long the entry gateway claims to take from a seal to its answers.
    pub entry_delay: Duration,
    /// The index of an operator that lacks the batches of all tail tables.
    pub operator_without_tail: Option<usize>,
    tail_waits: TailWaits,
    /// Of each member whose stream has not ended, with the height of its checkpoint.
    tail_members: BTreeMap<usize, (Arc<TailWait>, u64)>,
    next_round_at: Duration,
}

/// A batch with what a follower derives from it.
#[derive(Clone)]
pub struct IndexedBatch {
    pub outputs: Vec<CompactOutput>,
    pub lookup_keys: Vec<Option<LookupKey>>,
    pub tree: BatchTree,
}

/// A root and shards whose headers have the right trees, and certificates of the right size.
#[derive(Clone, Default)]
pub struct SyntheticChains {
    receipt_frontier: Frontier,
    /// That of `epoch`.
    receipt_root: FieldElement,
    epoch: u64,
    time_ms: u64,
    /// What the timestamps of shard blocks are ahead of `time_ms`.
    stall_ms: u64,
    /// The height and the local tree of each shard.
    shards: BTreeMap<ShardId, (u64, Frontier)>,
}

/// A root block of [`SyntheticChains`], with the shard blocks that it decides.
pub struct SyntheticSeal {
    pub shard_blocks: Vec<HeaderProof>,
    pub header: Header,
    pub decisions: Vec<Decision>,
}

impl IndexedBatch {
    /// `outputs` must not be empty.
    pub fn new(outputs: Vec<CompactOutput>) -> Self {
        Self {
            lookup_keys: outputs
                .iter()
                .map(CompactOutput::recover_lookup_key)
                .collect(),
            tree: BatchTree::new(outputs.iter().map(|output| output.commitment).collect()),
            outputs,
        }
    }
}

impl BatchOutputs for IndexedBatch {
    fn to_sealed<'a>(&'a self, decision: &'a Decision) -> SealedBatch<'a> {
        SealedBatch {
            decision,
            outputs: &self.outputs,
            lookup_keys: &self.lookup_keys,
            tree: Some(&self.tree),
        }
    }
}

impl MemoryRecords {
    pub fn new(epoch_ms: u64) -> Self {
        Self {
            builder: TableBuilder::new(epoch_ms),
            ledger: RecentLedger::new(epoch_ms),
            move_delay: Duration::ZERO,
            tails: TailLedger::new(Duration::from_millis(epoch_ms)).into(),
            answerers: Default::default(),
            epoch: Duration::from_millis(epoch_ms),
            time: Duration::ZERO,
        }
    }

    /// Appends the next block of a shard, with its `batch`.
    pub fn append_shard_block(&mut self, proof: HeaderProof, batch: Option<IndexedBatch>) {
        let outputs = batch.map(|batch| Arc::new(batch) as _);
        (self.tails.get_mut().expect("no holder panics")).append_shard_block(
            &proof.header,
            outputs,
            self.time,
        );
        self.ledger.append_shard_block(proof);
    }

    /// Appends the next root block.
    pub fn append_seal<'a>(
        &mut self,
        header: &Header,
        statuses: &[ShardStatus],
        batches: impl ExactSizeIterator<Item = (&'a Decision, &'a IndexedBatch)>,
    ) {
        let batches = Vec::from_iter(batches);
        let outputs =
            (batches.iter()).map(|&(decision, batch)| (*decision, Arc::new(batch.clone()) as _));
        (self.tails.get_mut().expect("no holder panics")).append_seal(header, outputs);
        let batches = (batches.into_iter()).map(|(decision, batch)| batch.to_sealed(decision));
        if let Some(seal) = self.builder.append_seal(header, statuses, batches) {
            let now = Duration::from_millis(header.context.timestamp_ms);
            self.ledger.append_seal(seal, now);
        }
    }

    /// Starts `requests`, which have equally many slots, at the operator with `entry_index`.
    pub fn start_cohort(
        &self,
        operators: &MemoryOperators,
        entry_index: usize,
        requests: Vec<RecordRequest>,
    ) -> MemoryCohort {
        let slot_count = requests[0].count_slots().expect("the request is valid");
        let mut tail_waits = TailWaits::default();
        let tail_members =
            (requests.iter()).map(|request| (tail_waits.add_wait(request), request.height));
        let tail_members = tail_members.enumerate().collect();
        let (requests, expired): (Vec<_>, Vec<_>) = (requests.into_iter().zip(0..))
            .partition(|(request, _)| self.ledger.can_start_stream(request));
        let (cohort, sources) = Cohort::new(requests, slot_count, self.epoch, self.move_delay);
        let peer_keys = list_peer_indexes(operators, entry_index)
            .map(|index| (operators.identities()[index].public_key(), 1));
        MemoryCohort {
            late_operator: None,
            entry_delay: Duration::ZERO,
            operator_without_tail: None,
            tail_waits,
            tail_members,
            next_round_at: Duration::ZERO,
            tracker: PeerTracker::new(self.epoch, peer_keys),
            cohort,
            entry_index,
            sources: open_sources(operators, entry_index, sources),
            checkpoint_streams: Vec::from_iter(
                (expired.iter()).map(|(request, index)| {
                    (*index, CheckpointStream::new(request), Duration::ZERO)
                }),
            ),
        }
    }
}

fn apply_fault(fault: Option<Fault>, answer: &mut TableAnswer) {
    match fault {
        Some(Fault::CorruptAnswers) => answer.bytes.iter_mut().for_each(|byte| *byte ^= 1),
        Some(Fault::OtherTables) => answer.header.root[0] ^= 1,
        _ => {}
    }
}

fn list_peer_indexes(
    operators: &MemoryOperators,
    entry_index: usize,
) -> impl Iterator<Item = usize> {
    (0..operators.identities().len()).filter(move |&index| index != entry_index)
}

fn open_sources(
    operators: &MemoryOperators,
    entry_index: usize,
    (own_shares, peer_requests): CohortSources,
) -> Vec<(usize, CohortShares, u64)> {
    let peer_shares = peer_requests.iter().map(|request| {
        let mut identities = operators.identities().iter().enumerate();
        let (index, identity) = identities
            .find(|(_, identity)| identity.public_key() == request.queries[0].1.operator_key)
            .expect("the request names an operator");
        (
            index,
            identity.open_cohort(request).expect("the request is valid"),
        )
    });
    let sources = [(entry_index, own_shares)].into_iter().chain(peer_shares);
    Vec::from_iter(sources.map(|(index, shares)| {
        let position = shares.first_position();
        (index, shares, position)
    }))
}

impl MemoryCohort {
    /// Returns the slots that all operators together answer from each table.
    pub fn count_answered_slots(&self) -> usize {
        (self
            .sources
            .iter()
            .map(|(_, shares, _)| shares.total_slot_count()))
        .sum()
    }

    /// Answers the new tables, and returns the replies that are due at `now` after the cohort's start.
    pub fn take_replies(
        &mut self,
        records: &mut MemoryRecords,
        operators: &MemoryOperators,
        now: Duration,
    ) -> Vec<(usize, MemberReply)> {
        if let Some(sources) = self.cohort.replace_sparse_sources(now) {
            self.sources = open_sources(operators, self.entry_index, sources);
        }
        let get_table_end = |index| match self.late_operator {
            Some((late_index, end)) if late_index == index => end,
            _ => records.ledger.get_table_end(),
        };
        for (source_index, (operator_index, shares, position)) in
            self.sources.iter_mut().enumerate()
        {
            let fault = operators.get_fault(*operator_index);
            if fault == Some(Fault::Unreachable) {
                continue;
            }
            self.cohort.accept_message(source_index, None, now);
            while let Ok(Some(table)) = records.ledger.find_table(*position)
                && *position < get_table_end(*operator_index)
            {
                let mut answer = answer_cohorts(&table, &[shares]).remove(0);
                apply_fault(fault, &mut answer);
                *position = table.end_position();
                self.cohort.accept_message(source_index, Some(answer), now);
            }
        }
        for (peer_index, index) in list_peer_indexes(operators, self.entry_index).enumerate() {
            if operators.get_fault(index) != Some(Fault::Unreachable) {
                let progress = GatewayProgress {
                    answered_position: get_table_end(index),
                    is_full: false,
                };
                (self.tracker).accept_progress((peer_index, 0), Some(progress), now);
            }
        }
        let conditions = (self.tracker).compute_conditions(
            get_table_end(self.entry_index),
            self.entry_delay,
            now,
        );
        let mut replies = Vec::new();
        for (index, stream, due_at) in &mut self.checkpoint_streams {
            if now >= *due_at {
                let reply = stream.take_reply(&records.ledger);
                *due_at = match reply {
                    RecordReply::Expired => Duration::MAX,
                    _ => now + CheckpointStream::get_reply_interval(records.epoch),
                };
                replies.push((*index, Ok(reply)));
            }
        }
        self.cohort
            .send_replies(&records.ledger, &conditions, now, |&index, reply| {
                replies.push((index, reply));
                true
            });
        if now >= self.next_round_at {
            self.next_round_at = now + TailWaits::get_round_interval(records.epoch);
            self.run_round(records, operators, &conditions);
        }
        let replies = replies.into_iter().filter_map(|(index, reply)| {
            let (wait, height) = self.tail_members.get_mut(&index)?;
            let reply = reply.and_then(|reply| wait.amend_reply(reply, *height, &records.ledger));
            match &reply {
                Ok(RecordReply::Heartbeat) => {}
                Ok(RecordReply::Update(update)) => *height = update.proof.header.height,
                _ => drop(self.tail_members.remove(&index)),
            }
            Some((index, reply))
        });
        replies.collect()
    }

    fn run_round(
        &mut self,
        records: &mut MemoryRecords,
        operators: &MemoryOperators,
        conditions: &PeerConditions,
    ) {
        let plans = (records.tails.get_mut().expect("no holder panics"))
            .plan_shards(&records.ledger, records.time);
        for batch in self.tail_waits.start_round(&plans, records.time) {
            let peer_answers = batch.create_requests().map(|(key, request)| {
                let mut identities = operators.identities().iter().enumerate();
                let (index, identity) = (identities
                    .find(|(_, identity)| identity.public_key() == key))
                .expect("the request names an operator");
                let answers =
                    records.answerers[index].answer_request(identity, &request, &records.tails);
                let mut answers = answers.expect("the request is valid");
                let fault = operators.get_fault(index);
                if fault == Some(Fault::Unreachable) || self.operator_without_tail == Some(index) {
                    answers.clear();
                }
                (answers.iter_mut().flatten()).for_each(|answer| apply_fault(fault, answer));
                answers
            });
            let own_answers =
                batch.compute_answers(&records.answerers[self.entry_index], &records.tails);
            batch.deliver_answers(
                own_answers,
                peer_answers,
                conditions,
                records.epoch,
                records.time,
            );
        }
    }
}

impl SyntheticChains {
    /// Returns a reader that starts at the newest seal and the newest block of `shard`.
    pub fn create_reader(&self, shard: ShardId) -> RecordReader {
        let (height, local_frontier) = self.shards.get(&shard).cloned().unwrap_or_default();
        RecordReader::new(shard, height, local_frontier, self.receipt_frontier.clone())
    }

    /// Returns the next block of `shard`, which mints the newest seal and saves `batch`.
    pub fn build_shard_block(
        &mut self,
        shard: ShardId,
        batch: Option<&IndexedBatch>,
    ) -> HeaderProof {
        let minted_seal = self.get_seal();
        let (height, frontier) = self.shards.entry(shard).or_default();
        *height += 1;
        let batch = batch.map(|batch| BatchContents {
            root: batch.tree.root(),
            outputs_digest: Digest::default(),
            output_count: batch.outputs.len() as u32,
            transfer_count: 1,
        });
        let mut summary = ShardSummary {
            local_root: Default::default(),
            batch_count: frontier.leaf_count() + u64::from(batch.is_some()),
            batch,
            minted_epoch: self.epoch,
            minted_seal,
            clear_total: 0,
            net_shielded: 0,
        };
        let build = |summary: ShardSummary| {
            build_header(
                ChainId::Shard(shard),
                *height,
                self.time_ms + self.stall_ms,
                Summary::Shard(summary.into()),
            )
        };
        if let Some(batch) = build(summary).batch_header() {
            (frontier.append(batch.local_leaf().compute_hash(), |_, _| {}))
                .expect("the tree has room");
        }
        summary.local_root = frontier.compute_root();
        HeaderProof {
            header: build(summary),
            descendants: Vec::new(),
            certificate: Certificate {
                committee_version: 0,
                view: 0,
                parent_view: 0,
                signatures: Vec::from_iter((0..7).map(|index| (index, Signature([index; _])))),
                last_change: None,
                has_format_2: false,
                key_changes: Vec::new(),
            },
        }
    }

    /// Lets `duration_ms` pass without a seal.
    pub fn stall_root(&mut self, duration_ms: u64) {
        self.stall_ms += duration_ms;
    }

    /// Decides `shard_blocks` in a seal that ends a stall of the root, and accepts only their own shards.
    pub fn build_late_seal(&mut self, shard_blocks: Vec<HeaderProof>) -> SyntheticSeal {
        let delay_ms = std::mem::take(&mut self.stall_ms);
        self.decide_blocks(delay_ms, shard_blocks, |shard| {
            AcceptMask::NONE.with_shard(shard)
        })
    }

    /// Saves `batches`, and seals them `delay_ms` after the previous seal.
    pub fn build_seal(
        &mut self,
        delay_ms: u64,
        batches: &[(ShardId, &IndexedBatch)],
    ) -> SyntheticSeal {
        let shard_blocks = batches
            .iter()
            .map(|&(shard, batch)| self.build_shard_block(shard, Some(batch)));
        let shard_blocks = Vec::from_iter(shard_blocks);
        self.decide_blocks(delay_ms, shard_blocks, |_| AcceptMask::ALL)
    }

    fn decide_blocks(
        &mut self,
        delay_ms: u64,
        shard_blocks: Vec<HeaderProof>,
        get_mask: fn(ShardId) -> AcceptMask,
    ) -> SyntheticSeal {
        let decisions = Vec::from_iter(shard_blocks.iter().map(|proof| {
            let batch = proof.header.batch_header().expect("the block has a batch");
            Decision {
                batch,
                accept_mask: get_mask(batch.source_shard),
            }
        }));
        for decision in &decisions {
            (self
                .receipt_frontier
                .append(decision.leaf().compute_hash(), |_, _| {}))
            .expect("the tree has room");
        }
        self.receipt_root = self.receipt_frontier.compute_root();
        (self.epoch, self.time_ms) = (self.epoch + 1, self.time_ms + delay_ms);
        let summary = Summary::Root(self.get_seal());
        SyntheticSeal {
            shard_blocks,
            header: build_header(ChainId::Root, self.epoch, self.time_ms, summary),
            decisions,
        }
    }

    fn get_seal(&self) -> Seal {
        Seal {
            receipt_root: self.receipt_root,
            leaf_count: self.receipt_frontier.leaf_count(),
            active_time_ms: self.time_ms,
        }
    }
}

fn build_header(chain: ChainId, height: u64, timestamp_ms: u64, summary: Summary) -> Header {
    Header {
        version: BlockVersion::V4,
        chain,
        height,
        parent: Digest::default(),
        context: BlockContext {
            timestamp_ms,
            ..BlockContext::default()
        },
        body_digest: Digest::default(),
        state_digest: Digest::default(),
        summary,
        cited_committees: None,
        uncorrected_clock: None,
        extension: Some(Box::new(HeaderExtension {
            stamp: ConfigurationStamp {
                number: 0,
                digest: Digest::default(),
                fee: 1,
                protocol_version: 3,
            },
            ledger_offset_ms: 0,
            recovery: Default::default(),
            draining_shards: Vec::new(),
            configuration: None,
        })),
    }
}
