//! Answers the requests that read the disk. Each peer has its own queue and its own share of time.

use super::{
    message::{Message, Request, Response},
    snapshot::{MAX_CHUNK_ENTRY_COUNT, MAX_ENTRY_SIZE, MIN_CHUNK_ENTRY_COUNT},
};
use crate::{
    FinalizedChain,
    membership::PeerId,
    runtime::{Runtime, run_blocking},
    timing::Timing,
    transport::ChannelSender,
};
use commonware_macros::select;
use shardnote_history::SEGMENT_LIMIT;
use shardnote_protocol::encoding::encode;
use shardnote_store::{Entry, EntryIterator, ScanLimit, StoreError};
use std::{convert::Infallible, time::SystemTime};
use tokio::sync::{Mutex, mpsc};

/// A correct peer has at most 4 frames and one replay or snapshot request in flight.
pub(super) const MAX_QUEUED_REQUEST_COUNT: usize = 5;
const REPLAY_LIMIT: ScanLimit = ScanLimit {
    max_count: 64,
    ..SEGMENT_LIMIT
};
const MAX_CHUNK_SIZE: usize = MIN_CHUNK_ENTRY_COUNT * MAX_ENTRY_SIZE;

pub(super) struct QueuedRequest {
    pub id: u64,
    pub request: Request,
}

/// What the readers of all peers share.
pub(super) struct ReadServer<'a, E> {
    pub context: &'a E,
    pub chain: &'a FinalizedChain,
    pub sender: &'a ChannelSender,
    pub timing: &'a Timing,
    /// Held during each read. Its waiters take turns.
    pub disk_lock: Mutex<()>,
}

/// The state at one height, which one peer reads from its first key to its last.
///
/// It holds an iterator, which keeps only what the store had at that height. A store snapshot would
/// also keep every later write in memory.
struct ServedSnapshot {
    height: u64,
    entries: EntryIterator,
    /// The last chunk and the key before it, in case the response is lost.
    last_chunk: Option<(Vec<u8>, Vec<Entry>)>,
    /// Only a chunk that is sent for the first time moves it.
    deadline: SystemTime,
}

impl<E: Runtime> ReadServer<'_, E> {
    /// Answers the `requests` of `peer` for at most half of the time, until the state cannot be read.
    pub async fn serve_peer(
        &self,
        peer: PeerId,
        mut requests: mpsc::Receiver<QueuedRequest>,
    ) -> Result<Infallible, StoreError> {
        let context = self.context;
        let mut snapshot: Option<ServedSnapshot> = None;
        loop {
            let queued = match &snapshot {
                Some(snapshot) => select! {
                    _ = context.sleep_until(snapshot.deadline) => None,
                    queued = requests.recv() => queued,
                },
                None => requests.recv().await,
            };
            let Some(QueuedRequest { id, request }) = queued else {
                // This may delete the files that a compaction has replaced.
                let expired = snapshot.take();
                run_blocking(context, move || drop(expired)).await;
                continue;
            };
            let guard = self.disk_lock.lock().await;
            let (chain, sender, start_time) =
                (self.chain.clone(), self.sender.clone(), context.current());
            let timeouts = self.timing.timeouts();
            let max_deadline = start_time + timeouts.snapshot_retention;
            let answer = move || {
                let response = read_response(&chain, peer, request, &mut snapshot, max_deadline)?;
                send_response(&sender, peer, id, response.unwrap_or(Response::Unavailable));
                Ok::<_, StoreError>(snapshot)
            };
            snapshot = run_blocking(context, answer).await?;
            drop(guard);
            let elapsed = context.current().duration_since(start_time);
            context
                .sleep(elapsed.unwrap_or_default().min(timeouts.epoch))
                .await;
        }
    }
}

pub(super) fn send_response(sender: &ChannelSender, peer: PeerId, id: u64, response: Response) {
    sender.send(&[peer], encode(&Message::Response { id, response }).into());
}

fn read_response(
    chain: &FinalizedChain,
    peer: PeerId,
    request: Request,
    snapshot: &mut Option<ServedSnapshot>,
    max_deadline: SystemTime,
) -> Result<Option<Response>, StoreError> {
    Ok(match request {
        Request::Blocks { first_height } => Some(Response::Blocks(
            chain.history().read_segments(first_height, REPLAY_LIMIT),
        )),
        Request::Frame { heights } => Some(Response::Blocks(chain.history().read_frame(heights))),
        Request::CitedBlock => Some(Response::CitedBlock(
            chain.read_cited_block(peer.chain)?.map(Box::new),
        )),
        Request::SnapshotHead if chain.has_state() => {
            let head = chain.head();
            chain.read_block(head.height()).map(|block| {
                *snapshot = Some(ServedSnapshot {
                    height: head.height(),
                    entries: head.iterate_entries(),
                    last_chunk: None,
                    deadline: max_deadline,
                });
                Response::SnapshotHead(Box::new(head.to_record()), Box::new(block))
            })
        }
        Request::SnapshotChunk {
            height,
            previous_key,
        } => match snapshot
            .as_mut()
            .filter(|snapshot| snapshot.height == height)
        {
            Some(snapshot) => {
                (snapshot.read_chunk(previous_key, max_deadline)?).map(Response::SnapshotChunk)
            }
            None => None,
        },
        _ => None,
    })
}

impl ServedSnapshot {
    /// Returns the next chunk or the last one again, and `None` for any other `previous_key`.
    fn read_chunk(
        &mut self,
        previous_key: Vec<u8>,
        max_deadline: SystemTime,
    ) -> Result<Option<Vec<Entry>>, StoreError> {
        let is_next = match &self.last_chunk {
            Some((key, chunk)) if *key == previous_key => return Ok(Some(chunk.clone())),
            Some((_, chunk)) => chunk.last().is_some_and(|(key, _)| *key == previous_key),
            None => previous_key.is_empty(),
        };
        if !is_next {
            return Ok(None);
        }
        let (mut chunk, mut size) = (Vec::new(), 0);
        while chunk.len() < MAX_CHUNK_ENTRY_COUNT
            && size < MAX_CHUNK_SIZE
            && let Some((key, value)) = self.entries.next().transpose()?
        {
            size += key.len() + value.len();
            chunk.push((key, value));
        }
        if !chunk.is_empty() {
            self.deadline = max_deadline;
        }
        self.last_chunk = Some((previous_key, chunk.clone()));
        Ok(Some(chunk))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::{Duration, UNIX_EPOCH};

    #[test]
    fn only_a_new_chunk_renews_the_deadline_however_slow_the_reader_is() {
        let entry_count = 3 * MAX_CHUNK_ENTRY_COUNT as u32;
        let entries = (0..entry_count).map(|key| Ok((key.to_be_bytes().to_vec(), Vec::new())));
        let mut snapshot = ServedSnapshot {
            height: 1,
            entries: Box::new(entries),
            last_chunk: None,
            deadline: UNIX_EPOCH,
        };
        let get_time = |seconds| UNIX_EPOCH + Duration::from_secs(seconds);
        let mut previous_key = Vec::new();
        for seconds in [50, 100, 150] {
            let chunk = snapshot.read_chunk(previous_key.clone(), get_time(seconds));
            (snapshot.read_chunk(previous_key, get_time(seconds + 1))).unwrap();
            assert_eq!(snapshot.deadline, get_time(seconds));
            previous_key = chunk.unwrap().unwrap().pop().unwrap().0;
        }
        snapshot.read_chunk(previous_key, get_time(200)).unwrap();
        assert_eq!(snapshot.deadline, get_time(150));
    }
}
