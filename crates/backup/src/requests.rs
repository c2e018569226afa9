//! Decides which source to ask for which blocks, and runs each request on a thread of its own.
//!
//! No caller waits for a particular source. A late download is repeated at the next source, and the first
//! result counts. A request outlives the round that has started it, so a slow link still makes progress.

use std::{
    collections::{BTreeMap, BTreeSet},
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant},
};

use shardnote_protocol::{
    chain::ChainId, committee_tracker::CommitteeTracker, digest::Digest, header::Header,
};

use crate::{
    BackupError, Point,
    source::{ClaimedTip, Frame, FrameSource, download_first_frames, download_frames},
};

/// The most heights that are requested at once.
const WINDOW_HEIGHT_COUNT: u64 = 128;
/// A download that takes longer is repeated at the next source.
pub(crate) const HEDGE_DELAY: Duration = Duration::from_millis(300);

/// The requests to all sources. A source has at most one for its tips, and one for each chain.
pub(crate) struct Requests {
    sources: Vec<SourceState>,
    committees: CommitteeTracker,
    sender: mpsc::Sender<(usize, thread::Result<Completion>)>,
    receiver: mpsc::Receiver<(usize, thread::Result<Completion>)>,
}

struct SourceState {
    source: Arc<dyn FrameSource>,
    is_listing_tips: bool,
    /// The newest known configuration when the last finished request for its tips began.
    listed_configuration_number: Option<u64>,
    /// The claimed tips that are neither stored nor examined yet.
    offers: BTreeMap<ChainId, ClaimedTip>,
    /// The running request of each chain, with its start if it is a download.
    requests: BTreeMap<ChainId, Option<Instant>>,
    /// The chains whose running request is for a tip that the backup has given up.
    outdated_chains: BTreeSet<ChainId>,
    /// The chains for which any request has ended.
    examined_chains: BTreeSet<ChainId>,
    /// The duration of each chain's last download, or the maximum after a failure.
    durations: BTreeMap<ChainId, Duration>,
}

enum Completion {
    /// With the number of the newest known configuration at its start.
    Tips(u64, Result<BTreeMap<ChainId, ClaimedTip>, String>),
    Chain(ChainId, Response),
}

/// What a source has answered for one chain.
pub(crate) enum Response {
    /// Blocks towards `offered_height`.
    Frames {
        offered_height: u64,
        result: Result<Vec<Frame>, String>,
    },
    /// The certified tip. `conflict_digest` is that of [`Requests::request_tip`].
    Tip {
        conflict_digest: Option<Digest>,
        result: Result<Box<Header>, String>,
    },
    /// The header of the backup's damaged tip, or `None` if a record has replaced it. The other fields are those of
    /// the [`Self::Tip`] that needs it.
    StoredTip {
        tip: Box<Header>,
        conflict_digest: Option<Digest>,
        result: Result<Option<Box<Header>>, String>,
    },
}

/// The end of a request to the source with `source_index`.
pub(crate) enum Event {
    /// It needs no action.
    Handled,
    TipsFailed {
        source_index: usize,
        cause: String,
    },
    Chain {
        source_index: usize,
        chain: ChainId,
        response: Response,
    },
}

impl Requests {
    pub fn new(sources: Vec<Arc<dyn FrameSource>>, committees: CommitteeTracker) -> Self {
        let create_state = |source| SourceState {
            source,
            is_listing_tips: false,
            listed_configuration_number: None,
            offers: BTreeMap::new(),
            requests: BTreeMap::new(),
            outdated_chains: BTreeSet::new(),
            examined_chains: BTreeSet::new(),
            durations: BTreeMap::new(),
        };
        let (sender, receiver) = mpsc::channel();
        Self {
            sources: sources.into_iter().map(create_state).collect(),
            committees,
            sender,
            receiver,
        }
    }

    pub fn list_sources(&self) -> Vec<Arc<dyn FrameSource>> {
        Vec::from_iter(self.sources.iter().map(|state| state.source.clone()))
    }

    pub fn get_source_name(&self, source_index: usize) -> &str {
        self.sources[source_index].source.name()
    }

    /// Tells whether any request is running.
    pub fn has_running_request(&self) -> bool {
        (self.sources.iter()).any(|state| state.is_listing_tips || !state.requests.is_empty())
    }

    /// Tells whether a running or due request may still yield blocks of `chain` after `tip_height`, or show
    /// for the first time that a source has another branch.
    pub fn has_open_offer(&self, chain: ChainId, tip_height: u64) -> bool {
        self.sources.iter().any(|state| {
            let (offer, request) = (state.offers.get(&chain), state.requests.get(&chain));
            offer.is_some_and(|offer| offer.height > tip_height)
                || request.is_some_and(|start_time| {
                    start_time.is_some() || !state.examined_chains.contains(&chain)
                })
        })
    }

    /// Tells whether each source has listed its tips, or failed to, since the newest configuration became known.
    pub fn has_all_tips(&self) -> bool {
        let number = self.committees.genesis().newest_stamp().number;
        (self.sources.iter()).all(|state| state.listed_configuration_number == Some(number))
    }

    /// Asks each source for its tips, unless it has not answered the last such request.
    pub fn list_tips(&mut self) {
        let number = self.committees.genesis().newest_stamp().number;
        for index in 0..self.sources.len() {
            if !std::mem::replace(&mut self.sources[index].is_listing_tips, true) {
                self.spawn_request(index, move |source| {
                    Completion::Tips(number, source.fetch_tips())
                });
            }
        }
    }

    /// Starts the requests that are due for `chain`, whose stored tip was at `earlier_height` when the round
    /// began and is now `tip`. Returns whether that has reached an offer.
    pub fn schedule_chain(
        &mut self,
        chain: ChainId,
        (earlier_height, tip): (u64, &Point),
        is_full: bool,
        now_ms: u64,
    ) -> bool {
        let (mut has_reached_offer, mut download_indexes) = (false, Vec::new());
        let has_recent_download = (self.sources.iter())
            .filter_map(|state| *state.requests.get(&chain)?)
            .any(|start_time| start_time.elapsed() < HEDGE_DELAY);
        for index in 0..self.sources.len() {
            let state = &mut self.sources[index];
            match state.offers.get(&chain) {
                None => {}
                Some(_) if state.requests.contains_key(&chain) => {}
                Some(offer) if offer.height > tip.height => download_indexes.push(index),
                Some(offer)
                    if offer.height > earlier_height && offer.timestamp_ms <= tip.timestamp_ms =>
                {
                    state.offers.remove(&chain);
                    has_reached_offer = true;
                }
                // The source lags, or a restore has left it with a shorter branch.
                Some(&ClaimedTip { height, .. }) => {
                    self.request_tip(index, chain, height, None, now_ms)
                }
            }
        }
        let fastest_index = (download_indexes.into_iter())
            .min_by_key(|&index| self.sources[index].durations.get(&chain).copied());
        if let Some(index) = fastest_index.filter(|_| !is_full && !has_recent_download) {
            let offered_height = self.sources[index].offers[&chain].height;
            let heights = tip.height + 1..offered_height.min(tip.height + WINDOW_HEIGHT_COUNT) + 1;
            self.request_chain(
                index,
                chain,
                Some(Instant::now()),
                move |source, committees| Response::Frames {
                    offered_height,
                    result: download_first_frames(source, committees, chain, heights, now_ms),
                },
            );
        }
        has_reached_offer
    }

    /// Gives up the offer of one source, and asks it for its block at `height` instead. `conflict_digest` is
    /// that of a stored block which the source's certified blocks do not follow.
    pub fn request_tip(
        &mut self,
        source_index: usize,
        chain: ChainId,
        height: u64,
        conflict_digest: Option<Digest>,
        now_ms: u64,
    ) {
        self.sources[source_index].offers.remove(&chain);
        self.request_chain(source_index, chain, None, move |source, committees| {
            let heights = height.min(u64::MAX - 1)..height.saturating_add(1);
            let result = download_frames(source, committees, chain, heights, now_ms);
            Response::Tip {
                conflict_digest,
                result: result.map(|frames| Box::new(frames[0].last_header().clone())),
            }
        });
    }

    /// Postpones the examination of one source's `tip` until `fetch_header` has returned the stored one.
    pub fn request_stored_tip(
        &mut self,
        source_index: usize,
        tip: Box<Header>,
        conflict_digest: Option<Digest>,
        fetch_header: impl FnOnce() -> Result<Option<Header>, BackupError> + Send + 'static,
    ) {
        self.sources[source_index]
            .examined_chains
            .remove(&tip.chain);
        self.request_chain(source_index, tip.chain, None, move |_, _| {
            Response::StoredTip {
                tip,
                conflict_digest,
                result: (fetch_header().map(|header| header.map(Box::new)))
                    .map_err(|error| error.to_string()),
            }
        });
    }

    /// Ignores the results of the running requests for blocks.
    pub fn discard_running_requests(&mut self) {
        for state in &mut self.sources {
            state.outdated_chains.extend(state.requests.keys());
        }
    }

    /// Waits at most `timeout` for the end of a request.
    pub fn receive_event(&mut self, timeout: Duration) -> Option<Event> {
        let (source_index, result) = self.receiver.recv_timeout(timeout).ok()?;
        let state = &mut self.sources[source_index];
        Some(match result.unwrap_or_else(|panic| resume_unwind(panic)) {
            Completion::Tips(number, result) => {
                (state.is_listing_tips, state.listed_configuration_number) = (false, Some(number));
                state.offers = result.clone().unwrap_or_default();
                state.offers.retain(|_, offer| offer.height > 0);
                result.map_or_else(
                    |cause| Event::TipsFailed {
                        source_index,
                        cause,
                    },
                    |_| Event::Handled,
                )
            }
            Completion::Chain(chain, _) if state.outdated_chains.remove(&chain) => {
                state.requests.remove(&chain);
                Event::Handled
            }
            Completion::Chain(chain, response) => {
                let start_time = state.requests.remove(&chain).flatten();
                state.examined_chains.insert(chain);
                if let (Some(time), Response::Frames { result, .. }) = (start_time, &response) {
                    let duration = result.as_ref().map_or(Duration::MAX, |_| time.elapsed());
                    state.durations.insert(chain, duration);
                }
                Event::Chain {
                    source_index,
                    chain,
                    response,
                }
            }
        })
    }

    fn request_chain(
        &mut self,
        source_index: usize,
        chain: ChainId,
        start_time: Option<Instant>,
        run_request: impl FnOnce(&dyn FrameSource, &CommitteeTracker) -> Response + Send + 'static,
    ) {
        self.sources[source_index]
            .requests
            .insert(chain, start_time);
        let committees = self.committees.clone();
        self.spawn_request(source_index, move |source| {
            Completion::Chain(chain, run_request(source, &committees))
        });
    }

    fn spawn_request(
        &self,
        source_index: usize,
        run_request: impl FnOnce(&dyn FrameSource) -> Completion + Send + 'static,
    ) {
        let (source, sender) = (
            self.sources[source_index].source.clone(),
            self.sender.clone(),
        );
        thread::spawn(move || {
            let result = catch_unwind(AssertUnwindSafe(|| run_request(&*source)));
            // The recorder may be closed.
            sender.send((source_index, result)).ok();
        });
    }
}
