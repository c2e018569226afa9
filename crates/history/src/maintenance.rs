//! The background task that scrubs a history and rewrites its ranges.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join3;
use shardnote_protocol::committee_tracker::CommitteeTracker;

use crate::environment::{get_time_ms, measure_elapsed};
use crate::scrub::Scrubber;
use crate::{Environment, History};

/// How often the age of ranges is examined, and failed rewrites are tried again.
const RETRY_INTERVAL_EPOCH_COUNT: u32 = 32;
/// Failed reads are tried again every half epoch, because settlement waits for the newest blocks. The
/// pause is at least this many times the duration of the last attempt, which counts up to an epoch.
const READ_RETRY_PAUSE_RATIO: u32 = 32;

/// Runs for ever: a failed rewrite loses nothing, and is tried again.
///
/// The scrub reads at least `min_scrub_bytes_per_epoch`. After each frame, a rewrite pauses
/// `pause_ratio` times as long as the frame took.
pub async fn run_maintenance(
    environment: &impl Environment,
    history: &Arc<History>,
    committees: &CommitteeTracker,
    min_scrub_bytes_per_epoch: u64,
    pause_ratio: u32,
) -> Infallible {
    let epoch = Duration::from_millis(history.genesis.timing.epoch_ms);
    let scrub = async {
        let mut scrubber =
            Scrubber::new(history, min_scrub_bytes_per_epoch, get_time_ms(environment));
        loop {
            environment.sleep(epoch).await;
            let history = history.clone();
            let advance = move || {
                scrubber.advance_epoch(&history);
                scrubber
            };
            scrubber = environment.run_blocking(advance).await;
        }
    };
    let rewrite = async {
        loop {
            let has_failed =
                !rewrite_ranges(environment, history, committees, epoch, pause_ratio).await;
            for _ in 0..RETRY_INTERVAL_EPOCH_COUNT {
                environment.sleep(epoch).await;
                if !has_failed && history.count_fragmented_ranges() > 0 {
                    break;
                }
            }
        }
    };
    let retry = retry_failed_reads(environment, history, epoch);
    let (never, _, _): (_, Infallible, _) = join3(scrub, rewrite, retry).await;
    never
}

async fn retry_failed_reads(
    environment: &impl Environment,
    history: &Arc<History>,
    epoch: Duration,
) -> Infallible {
    loop {
        let start_time = environment.now();
        if history.has_failed_reads() {
            let history = history.clone();
            (environment.run_blocking(move || history.retry_damaged_frames())).await;
        }
        let pause = measure_elapsed(environment, start_time, epoch) * READ_RETRY_PAUSE_RATIO;
        environment.sleep(pause.max(epoch / 2)).await;
    }
}

/// Tries each range that is due once, and returns whether all of them were rewritten.
async fn rewrite_ranges(
    environment: &impl Environment,
    history: &Arc<History>,
    committees: &CommitteeTracker,
    epoch: Duration,
    pause_ratio: u32,
) -> bool {
    let (mut min_height, mut has_succeeded) = (1, true);
    loop {
        let (source, now_ms) = (history.clone(), get_time_ms(environment));
        let committees = committees.clone();
        let start = move || source.start_rewrite(&committees, min_height, now_ms);
        let Some(mut rewrite) = environment.run_blocking(start).await else {
            return has_succeeded;
        };
        min_height = rewrite.end_height();
        loop {
            let start_time = environment.now();
            let write =
                move || (rewrite.write_next_frame()).map(|is_done| (!is_done).then_some(rewrite));
            let result = environment.run_blocking(write).await;
            environment
                .sleep(measure_elapsed(environment, start_time, epoch) * pause_ratio)
                .await;
            match result {
                Ok(Some(unfinished)) => rewrite = unfinished,
                Ok(None) => break,
                Err(error) => {
                    let (chain, end_height) = (history.chain, min_height);
                    tracing::warn!(%chain, end_height, %error, "cannot rewrite a range yet");
                    has_succeeded = false;
                    break;
                }
            }
        }
    }
}
