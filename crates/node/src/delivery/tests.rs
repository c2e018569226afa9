use super::{
    BatchStore, ParentProgress,
    buffer::{MAX_CHILD_REPORT_COUNT, ReportBuffer},
    error::InvalidMessage,
    message::{Cursor, Message, Report},
    report_verifier::ReportVerifier,
    reporter::find_first_height,
    router::adopt_progress,
    subscription::{Outcome, Subscription},
};
use crate::{Backlog, EntrySource, Parent, watch::Watch};
use shardnote_ledger::{LedgerError, testing::TestLedger};
use shardnote_protocol::{
    block::Body,
    certificate::CertificateError,
    chain::{ChainId, ShardId, ZoneId},
    committee_tracker::CommitteeTracker,
    compact::NetworkStatus,
    encryption::CompactOutput,
    header::Summary,
    settlement::{BatchContents, BatchHeader, compute_outputs_digest},
    testing::TestNetwork,
    tree::BatchTree,
};
use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

const SHARD: ChainId = ChainId::Shard(ShardId(0));
const OTHER_SHARD: ChainId = ChainId::Shard(ShardId(1));
const ZONE: ChainId = ChainId::Zone(ZoneId(0));

/// A zone of two shards with its buffer.
struct Zone {
    ledger: TestLedger,
    buffer: ReportBuffer,
    committees: CommitteeTracker,
}

impl Zone {
    fn new() -> Self {
        let ledger = TestLedger::new(TestNetwork::new(1, 2, 1));
        let buffer = ReportBuffer::new(&ledger.chains[&ZONE].state, &crate::Timeouts::new(1000));
        let committees = CommitteeTracker::new(ledger.network.genesis.clone(), &[]);
        Self {
            ledger,
            buffer,
            committees,
        }
    }

    /// Certifies a block of `chain` that ends at `batch_count`.
    fn create_report(
        &self,
        chain: ChainId,
        height: u64,
        batch_count: u64,
        has_batch: bool,
    ) -> Report {
        let (contents, mut outputs) = create_batch();
        outputs.retain(|_| has_batch);
        let mut header = self.ledger.chains[&chain].state.header.clone();
        let Summary::Shard(summary) = &mut header.summary else {
            panic!("chain={chain} is not a shard");
        };
        (header.height, summary.batch_count) = (height, batch_count);
        summary.batch = has_batch.then_some(contents);
        let proof = self.ledger.network.certify_header(&header);
        Report { proof, outputs }
    }

    fn append_report(&self, chain: ChainId, report: Report) -> Result<u64, InvalidMessage> {
        let verifier = ReportVerifier {
            committees: &self.committees,
            batches: &BatchStore::default(),
        };
        verifier.append_reports(&self.buffer, chain, vec![Arc::new(report)], 0)
    }

    fn parent(&self) -> Parent {
        Parent {
            state: Arc::new(self.ledger.chains[&ZONE].state.clone()),
            unfinalized_blocks: Vec::new(),
            failed_rotation_count: 0,
        }
    }

    /// Finalizes a block from the buffer and returns the height and batch count of each shard.
    fn finalize_block(&mut self) -> Vec<(u64, u64)> {
        let executed = self.ledger.build_block(ZONE, |builder| {
            self.buffer.fill_block(&self.parent(), builder);
            Ok(())
        });
        let executed = executed.unwrap();
        self.buffer
            .observe_finalized(&executed.block, &executed.state);
        self.ledger.finalize_block(executed);
        let children = self.ledger.chains[&ZONE].state.children().iter();
        children
            .map(|child| (child.height, child.batch_count))
            .collect()
    }
}

/// Returns a valid batch of one transfer.
pub(super) fn create_batch() -> (BatchContents, Vec<CompactOutput>) {
    let output: CompactOutput = borsh::BorshDeserialize::deserialize(&mut &[0; 1024][..]).unwrap();
    let root = BatchTree::new(vec![output.commitment; 2]).root();
    let outputs = vec![output; 2];
    let contents = BatchContents {
        root,
        outputs_digest: compute_outputs_digest(&outputs),
        output_count: 2,
        transfer_count: 1,
    };
    (contents, outputs)
}

fn get_time(offset_ms: u64) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_millis(offset_ms)
}

fn get_cursor(height: u64) -> Option<Cursor> {
    let batch_count = 0;
    Some(Cursor {
        height,
        batch_count,
    })
}

/// Rule SEAL-1. A seal that leaves a report out, or a newer status, does not postpone it.
#[test]
fn the_root_is_due_by_the_age_of_its_reports() {
    let mut ledger = TestLedger::new(TestNetwork::new(1, 2, 1));
    let buffer = ReportBuffer::new(
        &ledger.chains[&ChainId::Root].state,
        &crate::Timeouts::new(1000),
    );
    let mut batch_count = 0;
    let mut append_report = |batch: Option<BatchHeader>, now_ms| {
        ledger.advance_epoch(&[ZONE]);
        let executed = ledger.build_block(ZONE, |_| Ok(())).unwrap();
        let mut header = executed.block.header.clone();
        ledger.finalize_block(executed);
        let Summary::Zone(summary) = &mut header.summary else {
            unreachable!()
        };
        summary.batches.extend(batch);
        batch_count += summary.batches.len() as u64;
        summary.batch_count = batch_count;
        let (proof, outputs) = (ledger.network.certify_header(&header), Vec::new());
        assert!(buffer.append_report(Arc::new(Report { proof, outputs }), now_ms));
        let parent = Parent {
            state: Arc::new(ledger.chains[&ChainId::Root].state.clone()),
            unfinalized_blocks: Vec::new(),
            failed_rotation_count: 0,
        };
        (header.context.timestamp_ms, buffer.get_backlog(&parent))
    };
    let (first_ms, backlog) = append_report(None, 0);
    let due_ms = first_ms + 1000;
    assert_eq!(backlog, Backlog::Timed { due_ms });
    assert_eq!(append_report(None, 0).1, Backlog::Timed { due_ms });

    let mut batch: BatchHeader = borsh::BorshDeserialize::deserialize(&mut &[0; 1024][..]).unwrap();
    batch.timestamp_ms = first_ms + 3000;
    let due_ms = batch.timestamp_ms + 500;
    let arrival_ms = due_ms - 200;
    assert_eq!(
        append_report(Some(batch), arrival_ms).1,
        Backlog::Timed { due_ms }
    );

    // An overdue batch waits until the oldest report has been collected, unless the seal is full.
    batch.timestamp_ms = arrival_ms - 1000;
    let due_ms = arrival_ms + 185;
    assert_eq!(
        append_report(Some(batch), arrival_ms + 10).1,
        Backlog::Timed { due_ms }
    );
    batch.timestamp_ms = arrival_ms - 1400;
    let due_ms = arrival_ms + 100;
    assert_eq!(
        append_report(Some(batch), arrival_ms + 15).1,
        Backlog::Timed { due_ms }
    );
    batch.contents.transfer_count = 2048;
    assert_eq!(
        append_report(Some(batch), arrival_ms + 20).1,
        Backlog::Timed { due_ms: arrival_ms }
    );
}

/// Rules REPORT-1 and REPORT-2.
#[test]
fn buffers_only_reports_that_skip_and_repeat_no_batch() {
    let mut zone = Zone::new();
    assert_eq!(zone.buffer.get_backlog(&zone.parent()), Backlog::Empty);
    // (height, batch_count, has_batch), the expected number of new reports, and the backlog.
    let rows = [
        ((2, 0, false), 1, Backlog::Status),
        ((1, 0, false), 0, Backlog::Status),
        ((5, 2, true), 0, Backlog::Status),
        ((4, 1, false), 0, Backlog::Status),
        ((3, 1, true), 1, Backlog::Timed { due_ms: 100 }),
        ((3, 1, true), 0, Backlog::Timed { due_ms: 100 }),
        ((5, 2, true), 1, Backlog::Timed { due_ms: 100 }),
        ((9, 2, false), 1, Backlog::Timed { due_ms: 100 }),
    ];
    for ((height, batch_count, has_batch), expected_count, expected_backlog) in rows {
        let report = zone.create_report(SHARD, height, batch_count, has_batch);
        assert_eq!(
            zone.append_report(SHARD, report),
            Ok(expected_count),
            "height={height}"
        );
        assert_eq!(zone.buffer.get_backlog(&zone.parent()), expected_backlog);
    }
    assert_eq!(zone.finalize_block(), [(9, 2), (0, 0)]);
    assert_eq!(zone.buffer.get_backlog(&zone.parent()), Backlog::Empty);
}

/// Rules CERT-1 to CERT-3 and REPORT-3.
#[test]
fn verifies_a_report_before_buffering_it() {
    let zone = Zone::new();
    let modify = |change: fn(&mut Report)| {
        let mut report = zone.create_report(SHARD, 1, 1, true);
        change(&mut report);
        report
    };
    let wrong_chain = CertificateError::WrongChain {
        chain: OTHER_SHARD,
        expected_chain: SHARD,
    };
    let rows = [
        (
            modify(|r| r.outputs.clear()),
            LedgerError::OutputsMismatch {
                shard: ShardId(0),
                height: 1,
            }
            .into(),
        ),
        (
            Report {
                outputs: create_batch().1,
                ..zone.create_report(SHARD, 1, 0, false)
            },
            InvalidMessage::UnexpectedOutputs { height: 1 },
        ),
        (
            modify(|r| r.proof.header.height = 7),
            CertificateError::InvalidSignature.into(),
        ),
        (
            modify(|r| r.proof.certificate.signatures.truncate(6)),
            CertificateError::InsufficientSigners { signer_count: 6 }.into(),
        ),
        (
            modify(|r| r.proof.descendants = vec![r.proof.header.clone(); 10_000]),
            InvalidMessage::Oversized,
        ),
        (
            zone.create_report(OTHER_SHARD, 1, 1, true),
            wrong_chain.into(),
        ),
    ];
    for (report, expected_error) in rows {
        assert_eq!(zone.append_report(SHARD, report), Err(expected_error));
    }
    assert_eq!(zone.buffer.get_backlog(&zone.parent()), Backlog::Empty);
}

#[test]
fn full_buffer_takes_no_report_and_its_backlog_delays_no_other_child() {
    let mut zone = Zone::new();
    for height in 1..=MAX_CHILD_REPORT_COUNT as u64 + 1 {
        let is_new =
            (zone.buffer).append_report(zone.create_report(SHARD, height, height, true).into(), 0);
        assert_eq!(is_new, height <= MAX_CHILD_REPORT_COUNT as u64);
    }
    assert_eq!(zone.buffer.get_open_cursor(SHARD), None);
    let report = zone.create_report(OTHER_SHARD, 1, 1, true);
    assert_eq!(zone.append_report(OTHER_SHARD, report), Ok(1));
    assert_eq!(zone.finalize_block(), [(255, 255), (1, 1)]);
    assert!(zone.buffer.get_open_cursor(SHARD).is_some());
}

#[test]
fn false_claims_do_not_delay_the_pull_from_the_correct_sender() {
    let mut subscription = Subscription::new(3, crate::Timing::new(1000));
    for sender in [(2, 1), (1, 2)] {
        subscription.record_claim(sender, u64::MAX, Outcome::Announced, get_time(0));
    }
    subscription.record_claim((0, 3), 1, Outcome::Announced, get_time(0));
    let mut take_senders =
        |time_ms| subscription.take_due_senders(get_cursor(0), get_time(time_ms));
    let expected: [&[u8]; 5] = [&[], &[2], &[1], &[0], &[]];
    assert_eq!([39, 40, 80, 120, 239].map(&mut take_senders), expected);
    for (sender, height) in [((2, 1), u64::MAX), ((1, 2), u64::MAX), ((0, 3), 1)] {
        subscription.record_claim(sender, height, Outcome::Announced, get_time(320));
    }
    assert_eq!(
        subscription.take_due_senders(get_cursor(0), get_time(320)),
        [0, 1, 2]
    );
}

#[test]
fn a_pull_is_repeated_only_after_a_claim_that_follows_its_timeout() {
    let zone = Zone::new();
    let mut subscription = Subscription::new(3, crate::Timing::new(1000));
    // The time, the height of a message's first report, the cursor's height, and whether a pull follows.
    let rows = [
        (0, Some(90), 10, true),
        (199, Some(91), 10, false),
        (200, None, 10, true),
        (599, None, 10, false),
        (5000, Some(11), 20, true),
        (9000, Some(11), 20, false),
        (9001, None, 20, false),
        (9200, None, 20, true),
    ];
    for (time_ms, first_height, cursor_height, expected) in rows {
        let (now, mut outcome) = (get_time(time_ms), Outcome::Announced);
        let cursor = Some(Cursor {
            height: cursor_height,
            batch_count: cursor_height,
        });
        assert!(
            subscription.take_due_senders(cursor, now).is_empty(),
            "time_ms={time_ms}"
        );
        if let Some(height) = first_height {
            let report = zone.create_report(SHARD, height, height, true);
            subscription.record_reports(3, &report.proof.header, now);
            outcome = Outcome::Unused;
        }
        subscription.record_claim((3, 0), 100, outcome, now);
        let is_pulled = subscription.take_due_senders(cursor, now) == [3];
        assert_eq!(is_pulled, expected, "time_ms={time_ms}");
    }
}

#[test]
fn announcement_during_a_satisfied_timer_is_not_lost() {
    let mut subscription = Subscription::new(3, crate::Timing::new(1000));
    subscription.record_claim((2, 1), 1, Outcome::Announced, get_time(0));
    subscription.record_claim((2, 1), 2, Outcome::Announced, get_time(30));
    assert!(
        subscription
            .take_due_senders(get_cursor(1), get_time(40))
            .is_empty()
    );
    assert_eq!(
        subscription.take_due_senders(get_cursor(1), get_time(80)),
        [2]
    );
    assert!(
        subscription
            .take_due_senders(get_cursor(2), get_time(90))
            .is_empty()
    );
    assert_eq!(subscription.deadline(), None);
}

#[test]
fn subscribes_to_the_last_sender_that_delivered() {
    let mut subscription = Subscription::new(3, crate::Timing::new(1000));
    let rows = [
        (3, Outcome::Advanced, None),
        (2, Outcome::Announced, None),
        (2, Outcome::Advanced, Some(true)),
        (3, Outcome::Unused, Some(false)),
        (2, Outcome::Unused, None),
        (2, Outcome::Announced, Some(true)),
    ];
    for (sender_index, outcome, expected) in rows {
        let message = subscription.update_provider(sender_index, outcome);
        assert_eq!(message, expected.map(Message::Subscription));
    }
}

#[test]
fn finds_the_next_batch_with_few_reads() {
    let high = 1_000_000;
    for (expected_height, max_probe_count) in [(8, 1), (9, 3), (20, 8), (500_001, 40), (high, 40)] {
        let mut probe_count = 0;
        let height = find_first_height(7, high, |height| {
            probe_count += 1;
            height >= expected_height
        });
        assert_eq!(height, expected_height);
        assert!(probe_count <= max_probe_count, "probe_count={probe_count}");
    }
}

#[test]
fn adopts_only_newer_and_certified_progress() {
    let mut ledger = TestLedger::new(TestNetwork::new(1, 2, 2));
    let [older, newer] = [(); 2].map(|()| {
        ledger.advance_epoch(&[]);
        let get_block = |chain| ledger.chains[&chain].blocks.last().unwrap();
        let root_block = get_block(ChainId::Root);
        let Body::Root(body) = &root_block.body else {
            panic!("the root has a block of another tier");
        };
        let proof = ledger.network.certify_header(&root_block.header);
        ParentProgress {
            zone: Some(ledger.certify_block(get_block(ZONE))),
            root: Some(Arc::new(NetworkStatus::new(proof, body))),
        }
    });
    let committees = CommitteeTracker::new(ledger.network.genesis.clone(), &[]);
    let known = Watch::new(older.clone());
    let adopt = |parent, progress: &_| adopt_progress(&committees, parent, &known, progress);
    let forgeries: [fn(&mut ParentProgress); 3] = [
        |progress| Arc::make_mut(progress.root.as_mut().unwrap()).shards[0].height -= 1,
        |progress| {
            Arc::make_mut(progress.zone.as_mut().unwrap())
                .header
                .context
                .leader_index += 1
        },
        |progress| {
            drop(
                Arc::make_mut(progress.zone.as_mut().unwrap())
                    .certificate
                    .signatures
                    .split_off(3),
            )
        },
    ];
    for forge in forgeries {
        let mut forged = newer.clone();
        forge(&mut forged);
        assert!(matches!(
            adopt(ZONE, &forged),
            Err(InvalidMessage::Certificate(_))
        ));
    }
    assert!(adopt(ChainId::Zone(ZoneId(1)), &newer).is_err());
    assert_eq!(adopt(ChainId::Root, &newer), Err(InvalidMessage::WrongLink));
    assert_eq!(known.read(Clone::clone), older);
    for progress in [&newer, &older] {
        assert_eq!(adopt(ZONE, progress), Ok(()));
        assert_eq!(known.read(Clone::clone), newer);
    }
}

#[test]
fn a_report_whose_certificate_the_ledger_refuses_is_pulled_again_with_its_successors() {
    let mut zone = Zone::new();
    for height in 1..=3 {
        let mut report = zone.create_report(SHARD, height, height, true);
        if height == 2 {
            report.proof.certificate.signatures.pop();
        }
        assert!(zone.buffer.append_report(Arc::new(report), 0));
    }
    assert_eq!(zone.finalize_block(), [(1, 1), (0, 0)]);
    for height in 2..=3 {
        let report = zone.create_report(SHARD, height, height, true);
        assert_eq!(zone.append_report(SHARD, report), Ok(1));
    }
    assert_eq!(zone.finalize_block(), [(3, 3), (0, 0)]);
}

#[test]
fn another_child_is_first_after_each_failed_rotation() {
    let zone = Zone::new();
    for child in [SHARD, OTHER_SHARD] {
        zone.append_report(child, zone.create_report(child, 1, 1, true))
            .unwrap();
    }
    for (failed_rotation_count, expected_heights) in [(0, [1, 0]), (1, [0, 1])] {
        let parent = Parent {
            failed_rotation_count,
            ..zone.parent()
        };
        let executed = zone.ledger.build_block(ZONE, |builder| {
            builder.limit_entries_size(1);
            zone.buffer.fill_block(&parent, builder);
            Ok(())
        });
        let state = executed.unwrap().state;
        let heights: Vec<_> = state.children().iter().map(|child| child.height).collect();
        assert_eq!(heights, expected_heights);
    }
}
