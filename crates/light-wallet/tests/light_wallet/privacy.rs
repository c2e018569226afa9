//! Rules PRIV-3 and LIGHT-4: the sequence, sizes and times of calls show neither that a wallet was
//! paid nor where it pays, whatever its entry gateway does.

use std::{cell::OnceCell, collections::HashSet, sync::OnceLock, time::Duration};

use prost::Message;
use shardnote_api::proto::Payload;
use shardnote_pir::{
    Method, RecordReply, RecordRequest,
    messages::{ManifestRequest, QueryRequest},
};
use shardnote_protocol::{
    chain::{ChainId, ShardId},
    encoding::decode,
    request::RequestKind::Invoice,
};
use shardnote_wallet_core::{PaymentStatus::Settled, RequestEntry};
use tokio::time::Instant;

use crate::{
    gateway::{Fault, STREAM_RECORDS_METHOD},
    harness::{Device, EPOCH, FEE, HOME_SHARD, REMOTE_SHARD, World},
    observer::{
        Behavior::{self, *},
        Observation, Trace, observe_process,
    },
};

const POLL_COUNT: u32 = 8;
/// A sync receives the tables of this many batches whole.
const SMALL_BATCH_COUNT: usize = 12;
const WAIT_BATCH_COUNT: usize = 30;
/// A sync queries the note table of this many batches.
const LARGE_BATCH_COUNT: usize = 84;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Read {
    Sync,
    BackgroundSync,
    InvoiceWait,
    /// The payment arrives during the periodic sync, and a peer fails before it.
    LongInvoiceWait,
    Watch,
    /// The root is down, so the wallet reads tail tables.
    WatchDuringOutage,
    /// The root also returns, so the payment has a second record.
    InvoiceWaitThroughOutage,
    /// The control: a wait that ends with the payment.
    WatchUntilPaid,
}

async fn is_paid(device: &Device) -> bool {
    !device.read_history().await.is_empty()
}

async fn run_read(device: &Device, read: Read, invoice: &RequestEntry) {
    match read {
        Read::Sync => _ = device.sync().await.unwrap(),
        Read::BackgroundSync => _ = device.sync_closed_days().await.unwrap(),
        Read::InvoiceWait | Read::LongInvoiceWait | Read::InvoiceWaitThroughOutage => {
            let id = invoice.id.parse().unwrap();
            let epoch_count = if read == Read::LongInvoiceWait {
                36
            } else {
                24
            };
            device
                .wait_for_request(id, epoch_count * EPOCH, |_| {})
                .await
                .unwrap();
        }
        Read::Watch | Read::WatchDuringOutage | Read::WatchUntilPaid => {
            for _ in 0..POLL_COUNT {
                device.poll_chain().await.unwrap();
                if read == Read::WatchUntilPaid && is_paid(device).await {
                    return;
                }
            }
        }
    }
}

/// Returns the operators that an observed process of `device` names as its peers.
async fn list_peer_indexes(device: &Device) -> [usize; 3] {
    let sync = async |process: &Device| _ = process.sync().await.unwrap();
    let trace = observe_process(&device.copy_database(), Honest, sync).await;
    let mut messages = trace.messages.into_iter();
    let (_, request, _) =
        (messages.find(|message| message.0 == Method::GetManifest.path())).unwrap();
    let request: ManifestRequest = decode(&Payload::decode(request).unwrap().data).unwrap();
    request.peers.map(|key| {
        let mut operators = device.world.network.operators.iter();
        (operators.position(|operator| operator.encryption_key.0 == key.operator_key)).unwrap()
    })
}

/// Returns the traces of a paid and an unpaid wallet that run `read` at once on one ledger.
async fn observe_reads(read: Read, behavior: Behavior, batch_count: usize) -> [Trace; 2] {
    let world = World::start().await;
    let (paid, unpaid) = (world.create_wallet().await, world.create_wallet().await);
    let (paid_entry, invoice) = paid.issue_entry(Invoice, None).await.unwrap();
    let (unpaid_entry, _) = unpaid.issue_entry(Invoice, None).await.unwrap();
    let common_peer_index = match read {
        Read::LongInvoiceWait => {
            let peers = [
                list_peer_indexes(&paid).await,
                list_peer_indexes(&unpaid).await,
            ];
            peers[0].into_iter().find(|index| peers[1].contains(index))
        }
        _ => None,
    };
    let is_sync = matches!(read, Read::Sync | Read::BackgroundSync);
    world.save_traffic(batch_count);
    if is_sync {
        world.save_income(REMOTE_SHARD, &invoice, 5);
    }
    world.wait_for_epochs(2).await;
    if read == Read::BackgroundSync {
        world.skip_to_midnight(1, 400);
        world.save_traffic(8);
        world.wait_for_epochs(2).await;
    }
    let pay_during_read = async {
        world.wait_for_epochs(2).await;
        if matches!(
            read,
            Read::WatchDuringOutage | Read::InvoiceWaitThroughOutage
        ) {
            world.cut_off_chains(&[ChainId::Root]);
            world.save_income(HOME_SHARD, &invoice, 5);
            for _ in 0..POLL_COUNT {
                world.wait_for_epochs(1).await;
                world.save_traffic(2);
            }
            if read == Read::InvoiceWaitThroughOutage {
                world.cut_off_chains(&[]);
            }
        } else if read == Read::LongInvoiceWait {
            world.set_fault(common_peer_index.unwrap(), Some(Fault::Unreachable));
            world.wait_for_epochs(27).await;
            world.save_income(REMOTE_SHARD, &invoice, 5);
            for _ in 0..4 {
                world.save_traffic(2);
                world.wait_for_epochs(1).await;
            }
        } else if !is_sync {
            world.save_income(REMOTE_SHARD, &invoice, 5);
        }
    };
    let (paid_trace, unpaid_trace, ()) = tokio::join!(
        biased;
        observe_process(&paid, behavior, async |process| run_read(process, read, &paid_entry).await),
        observe_process(&unpaid, behavior, async |process| run_read(process, read, &unpaid_entry).await),
        pay_during_read,
    );
    assert!(
        is_paid(&paid).await && !is_paid(&unpaid).await,
        "{read:?} {behavior:?}"
    );
    [paid_trace, unpaid_trace]
}

fn has_failover(trace: &Trace) -> bool {
    trace.calls.iter().any(|call| !call.is_entry)
}

/// Returns each query of `trace` with its reply.
fn list_queries(trace: &Trace) -> Vec<(QueryRequest, &[u8])> {
    (trace.messages.iter())
        .filter(|message| message.0 == Method::Query.path())
        .map(|(_, request, reply)| {
            let payload = Payload::decode(request.clone()).unwrap();
            (decode(&payload.data).unwrap(), &reply[..])
        })
        .collect()
}

/// Checks that every query asks for a whole table, and so selects no row.
fn verify_whole_tables(trace: &Trace) {
    let queries = list_queries(trace);
    assert!(!queries.is_empty());
    assert!(queries.iter().all(|(request, _)| request.shares.is_none()));
}

/// Checks that no query key repeats, and that the entry gateway's shares and replies look random.
/// Returns the number of replies that do not: those of tables that are sent whole.
fn verify_queries(trace: &Trace) -> usize {
    let (mut keys, mut words, mut unmasked_count) = (HashSet::new(), Vec::new(), 0);
    for (request, reply) in list_queries(trace) {
        // Rows are padded with zeros, and an unused slot is all zeros.
        let is_unmasked = reply.windows(16).any(|bytes| bytes == [0; 16]);
        unmasked_count += usize::from(is_unmasked);
        if let Some(shares) = request.shares {
            assert!(!is_unmasked);
            assert!(
                shares
                    .peers
                    .iter()
                    .all(|key| keys.insert(key.encapsulated_key))
            );
            words.extend(shares.explicit_share);
        }
    }
    let mut streams = Vec::new();
    for (_, request, reply) in
        (trace.messages.iter()).filter(|message| message.0 == STREAM_RECORDS_METHOD)
    {
        if let RecordReply::Update(update) =
            decode(&Payload::decode(reply.clone()).unwrap().data).unwrap()
        {
            // A record in the clear has padding, and an empty row is all zeros.
            let mut bytes = (update.answers.iter().chain(&update.tail_answers))
                .flat_map(|answer| answer.bytes.windows(6));
            assert!(bytes.all(|bytes| bytes != [0; 6]));
        }
        if !streams.contains(&request) {
            streams.push(request);
            let request: RecordRequest =
                decode(&Payload::decode(request.clone()).unwrap().data).unwrap();
            assert!(
                request
                    .peers
                    .iter()
                    .all(|key| keys.insert(key.encapsulated_key))
            );
            let (share_words, _) = request.explicit_share.as_chunks();
            words.extend(share_words.iter().map(|&word| u32::from_le_bytes(word)));
        }
    }
    // A word of a selection in the clear has at most one bit set.
    let sparse_count = words.iter().filter(|word| word.count_ones() <= 1).count();
    assert!(sparse_count <= 1 && words.len() > 1);
    unmasked_count
}

async fn compare_reads(read: Read, batch_count: usize) {
    let faults =
        (1..6).flat_map(|call_index| [DropCall { call_index }, ReplayReplies { call_index }]);
    let mut failover_count = 0;
    let stream_faults = [DelayEvents, EndStream { event_count: 3 }];
    let has_stream = !matches!(read, Read::Sync | Read::BackgroundSync);
    for behavior in [Honest, ReplayQueries, DelayReplies]
        .into_iter()
        .chain(stream_faults.into_iter().filter(|_| has_stream))
        .chain(faults)
    {
        let [paid, unpaid] = observe_reads(read, behavior, batch_count).await;
        assert_eq!(paid.calls, unpaid.calls, "{behavior:?}");
        assert_eq!(paid.events, unpaid.events, "{behavior:?}");
        assert_eq!(paid.exited_at, unpaid.exited_at, "{behavior:?}");
        if matches!(read, Read::Sync | Read::BackgroundSync) && batch_count == SMALL_BATCH_COUNT {
            verify_whole_tables(&paid);
        } else {
            verify_queries(&paid);
        }
        failover_count += usize::from(has_failover(&paid));
    }
    assert!(failover_count >= 6, "failover_count={failover_count}");
}

#[tokio::test(start_paused = true)]
async fn sync_shows_no_payment() {
    compare_reads(Read::Sync, LARGE_BATCH_COUNT).await;
}

#[tokio::test(start_paused = true)]
async fn sync_of_a_small_table_shows_no_payment() {
    compare_reads(Read::Sync, SMALL_BATCH_COUNT).await;
}

#[tokio::test(start_paused = true)]
async fn background_sync_of_a_small_table_shows_no_payment() {
    compare_reads(Read::BackgroundSync, SMALL_BATCH_COUNT).await;
}

/// A query for only 8 rows would show these payments.
#[tokio::test(start_paused = true)]
async fn sync_has_spare_capacity_for_note_rows() {
    let world = World::start().await;
    let (paid, unpaid) = (world.create_wallet().await, world.create_wallet().await);
    let invoice = paid.issue_request(Invoice).await;
    unpaid.issue_request(Invoice).await;
    for _ in 0..10 {
        world.save_traffic(8);
        world.save_income(REMOTE_SHARD, &invoice, 5);
        world.wait_for_epochs(1).await;
    }
    world.wait_for_epochs(2).await;
    let sync = async |process: &Device| _ = process.sync().await.unwrap();
    let (paid_trace, unpaid_trace) = tokio::join!(
        biased;
        observe_process(&paid, Honest, sync),
        observe_process(&unpaid, Honest, sync),
    );
    assert_eq!(paid_trace.calls, unpaid_trace.calls);
    verify_queries(&paid_trace);
    assert_eq!(paid.read_history().await.len(), 10);
}

#[tokio::test(start_paused = true)]
async fn background_sync_shows_no_payment() {
    compare_reads(Read::BackgroundSync, LARGE_BATCH_COUNT).await;
}

#[tokio::test(start_paused = true)]
async fn invoice_wait_shows_no_payment() {
    compare_reads(Read::InvoiceWait, WAIT_BATCH_COUNT).await;
}

#[tokio::test(start_paused = true)]
async fn failover_and_periodic_sync_of_a_wait_show_no_payment() {
    let [paid, unpaid] = observe_reads(Read::LongInvoiceWait, Honest, WAIT_BATCH_COUNT).await;
    assert_eq!(paid.calls, unpaid.calls);
    assert_eq!(paid.events, unpaid.events);
    let count_calls = |method| {
        paid.calls
            .iter()
            .filter(|call| call.method == method)
            .count()
    };
    assert_eq!(
        [count_calls("StreamRecords"), count_calls("GetManifest")],
        [3, 6]
    );
}

/// Rule RECORD-6: the update that holds the record is also the one for which the wallet leaves its stream.
#[tokio::test(start_paused = true)]
async fn time_at_which_a_failed_stream_closes_shows_no_payment() {
    let world = World::start().await;
    let (paid, unpaid) = (world.create_wallet().await, world.create_wallet().await);
    let (invoice, shown_at, started_at) = (OnceCell::new(), OnceLock::new(), Instant::now());
    world.set_fault(0, Some(Fault::DelayFirstAnswer));
    let watch = async |process: &Device, is_payee: bool| {
        let (entry, uri) = process.issue_entry(Invoice, None).await.unwrap();
        if is_payee {
            invoice.set(uri).unwrap();
        }
        // The first update then has several tables.
        tokio::time::sleep_until(started_at + 5 * EPOCH).await;
        let record_payment = |entry: &RequestEntry| {
            if entry.payment_count > 0 {
                shown_at.get_or_init(|| started_at.elapsed());
            }
        };
        let watch = process.watch_request(entry.id.parse().unwrap(), 7 * EPOCH, record_payment);
        watch.await.unwrap();
    };
    let pay_before_wait = async {
        world.wait_for_epochs(1).await;
        world.save_income(REMOTE_SHARD, invoice.get().unwrap(), 50);
        for _ in 0..10 {
            world.wait_for_epochs(1).await;
            world.save_traffic(3);
        }
    };
    let (paid_trace, unpaid_trace, ()) = tokio::join!(
        biased;
        observe_process(&paid, Honest, async |process| watch(process, true).await),
        observe_process(&unpaid, Honest, async |process| watch(process, false).await),
        pay_before_wait,
    );
    assert_eq!(paid_trace.calls, unpaid_trace.calls);
    let streams = (paid_trace.calls.iter()).filter(|call| call.method == "StreamRecords");
    let [failed, next] = Vec::from_iter(streams)[..] else {
        panic!("calls={:?}", paid_trace.calls);
    };
    let shown_at = *shown_at.get().unwrap();
    assert!(
        failed.ended_at - EPOCH / 5 < shown_at && shown_at <= next.started_at,
        "shown_at={shown_at:?} failed={failed:?}"
    );
}

/// Rule RECORD-6: only the paid wallet verifies the update with its record. The wait is killed, and the
/// next process asks for a path. In `false_epochs`, the entry gateway's certificates are invalid.
#[tokio::test(start_paused = true)]
async fn request_after_a_killed_wait_shows_no_payment() {
    for (false_epochs, expected_paid) in [(0..0, true), (5..9, true), (2..5, false), (2..9, false)]
    {
        let world = World::start().await;
        let (paid, unpaid) = (world.create_wallet().await, world.create_wallet().await);
        let invoice = OnceCell::new();
        let watch = async |process: &Device, is_payee: bool| {
            let (entry, uri) = process.issue_entry(Invoice, None).await.unwrap();
            if is_payee {
                invoice.set(uri).unwrap();
            }
            let watch = process.watch_request(entry.id.parse().unwrap(), 30 * EPOCH, |_| {});
            tokio::time::timeout(8 * EPOCH, watch).await.unwrap_err();
        };
        let pay_during_wait = async {
            for epoch in 1..8 {
                world.wait_for_epochs(1).await;
                let fault = false_epochs.contains(&epoch);
                world.set_fault(0, fault.then_some(Fault::FalseCertificates));
                world.save_traffic(3);
                if epoch == 2 {
                    world.save_income(REMOTE_SHARD, invoice.get().unwrap(), 50);
                }
            }
        };
        let (paid_trace, unpaid_trace, ()) = tokio::join!(
            biased;
            observe_process(&paid, Honest, async |process| watch(process, true).await),
            observe_process(&unpaid, Honest, async |process| watch(process, false).await),
            pay_during_wait,
        );
        assert_eq!(is_paid(&paid).await, expected_paid, "{false_epochs:?}");
        assert_eq!(paid_trace.calls, unpaid_trace.calls, "{false_epochs:?}");
        assert_eq!(paid_trace.events, unpaid_trace.events, "{false_epochs:?}");
        let issue = async |process: &Device| _ = process.issue_request(Invoice).await;
        let (paid_trace, unpaid_trace) = tokio::join!(
            biased;
            observe_process(&paid, Honest, issue),
            observe_process(&unpaid, Honest, issue),
        );
        assert_eq!(paid_trace.calls[0].method, "GetSpendContext");
        assert_eq!(
            paid_trace.messages, unpaid_trace.messages,
            "{false_epochs:?}"
        );
        if expected_paid {
            let status = paid.pay_member("all", REMOTE_SHARD, 50 - FEE).await;
            assert_eq!(status, Settled);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn watch_shows_no_payment() {
    compare_reads(Read::Watch, WAIT_BATCH_COUNT).await;
}

#[tokio::test(start_paused = true)]
async fn watch_during_outage_shows_no_payment() {
    compare_reads(Read::WatchDuringOutage, WAIT_BATCH_COUNT).await;
    // The stream has the payment, so no request depends on when the wallet has decoded a block.
    let [paid, _] = observe_reads(Read::WatchDuringOutage, Honest, WAIT_BATCH_COUNT).await;
    assert!(paid.calls.iter().all(|call| call.method != "GetSegment"));
    let mut replies = (paid.messages.iter())
        .filter(|message| message.0 == STREAM_RECORDS_METHOD)
        .map(|(_, _, reply)| decode(&Payload::decode(reply.clone()).unwrap().data).unwrap());
    assert!(replies.any(
        |reply| matches!(reply, RecordReply::Update(update) if !update.tail_answers.is_empty())
    ));
}

#[tokio::test(start_paused = true)]
async fn invoice_wait_through_an_outage_shows_no_payment() {
    compare_reads(Read::InvoiceWaitThroughOutage, WAIT_BATCH_COUNT).await;
}

#[tokio::test(start_paused = true)]
async fn controls_show_a_reaction_and_an_unmasked_reply() {
    let [paid, unpaid] = observe_reads(Read::WatchUntilPaid, Honest, WAIT_BATCH_COUNT).await;
    assert_ne!(paid.calls, unpaid.calls);
    assert_ne!(paid.exited_at, unpaid.exited_at);
    assert!(verify_queries(&paid) > 0);
}

/// Returns the calls of a payment to `shard`, and the time at which its process exits.
async fn observe_payment(
    shard: ShardId,
    behavior: Behavior,
    outage_epoch_count: u32,
) -> (Vec<Observation>, Duration) {
    let world = World::start().await;
    let phone = world.create_funded_wallet(100).await;
    let interrupt_root = async {
        if outage_epoch_count > 0 {
            world.cut_off_chains(&[ChainId::Root]);
            world.wait_for_epochs(outage_epoch_count).await;
            world.cut_off_chains(&[]);
        }
    };
    let pay = async |process: &Device| {
        let status = process.pay_member("rent", shard, 10).await;
        assert!(status == Settled || outage_epoch_count > 0);
    };
    let (trace, ()) = tokio::join!(observe_process(&phone, behavior, pay), interrupt_root);
    (trace.calls, trace.exited_at)
}

#[tokio::test(start_paused = true)]
async fn payment_shows_no_destination() {
    let faults = [
        DropCall { call_index: 0 },
        DropCall { call_index: 1 },
        DelayEvents,
    ];
    let ended_streams = (0..4).map(|event_count| EndStream { event_count });
    for behavior in [Honest].into_iter().chain(faults).chain(ended_streams) {
        assert_eq!(
            observe_payment(HOME_SHARD, behavior, 0).await,
            observe_payment(REMOTE_SHARD, behavior, 0).await,
            "{behavior:?}"
        );
    }
}

/// The control, which `docs/privacy.md` lists among what remains.
#[tokio::test(start_paused = true)]
async fn long_outage_shows_that_a_waiting_payment_is_cross_shard() {
    assert_ne!(
        observe_payment(HOME_SHARD, Honest, 20).await,
        observe_payment(REMOTE_SHARD, Honest, 20).await
    );
}
