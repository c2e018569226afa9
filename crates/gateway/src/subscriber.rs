//! Keeps the ledger of a serving or sync process current.
//!
//! It receives the feed of every ingest process at once and applies the first copy of each update,
//! so the loss of one process costs no time. It verifies nothing: ingest has, and wallets do.

use std::convert::Infallible;
use std::sync::Arc;

use borsh::BorshDeserialize;
use futures::TryStreamExt;
use futures::future::try_join_all;
use prost::Message;
use shardnote_api::proto::Payload;
use shardnote_api::service::decode_request;
use shardnote_api::{ApiError, Transport, fetch_configurations};
use shardnote_protocol::chain::ChainId;
use tokio::time::sleep;

use crate::GatewayError;
use crate::feed::{FeedUpdate, UpdateHeader};
use crate::ledger::Ledger;
use crate::monitoring::{Monitor, get_age_ms};
use crate::upstream::{Upstream, UpstreamPool};

const SUBSCRIBE_METHOD: &str = "/shardnote.v1.Ingest/Subscribe";
/// A subscription that has failed is repeated after an epoch divided by this.
const RETRIES_PER_EPOCH: u32 = 8;

pub struct Subscriber {
    pub pool: Arc<UpstreamPool>,
    pub ledger: Arc<Ledger>,
    pub monitor: Arc<Monitor>,
}

/// Why a subscription has ended.
enum Failure {
    Stream(ApiError),
    Gateway(GatewayError),
}

impl From<ApiError> for Failure {
    fn from(error: ApiError) -> Self {
        Self::Stream(error)
    }
}

impl Subscriber {
    /// Runs until a recovery abandons a block of the ledger.
    pub async fn follow_feeds(self) -> Result<Infallible, GatewayError> {
        let feeds = (0..self.pool.upstreams.len()).map(|index| self.follow_feed(index));
        Ok(try_join_all(feeds).await?[0])
    }

    async fn follow_feed(&self, index: usize) -> Result<Infallible, GatewayError> {
        let (upstream, mut failure_count) = (&self.pool.upstreams[index], 0u64);
        loop {
            let Err(failure) = self.read_feed(upstream, &mut failure_count).await;
            upstream.clear_chains();
            failure_count += 1;
            match failure {
                Failure::Gateway(error) => return Err(error),
                Failure::Stream(error) if failure_count.is_power_of_two() => {
                    tracing::warn!(index, failure_count, %error, "the feed of an entry of ingest_urls has failed");
                }
                Failure::Stream(_) => {}
            }
            sleep(self.ledger.epoch() / RETRIES_PER_EPOCH).await;
        }
    }

    async fn read_feed(
        &self,
        upstream: &Upstream,
        failure_count: &mut u64,
    ) -> Result<Infallible, Failure> {
        let build_error = |error: &dyn std::error::Error| ApiError::InvalidResponse {
            detail: error.to_string(),
        };
        let mut messages = (upstream
            .feed_transport
            .open_stream(SUBSCRIBE_METHOD, Default::default()))
        .await?;
        while let Some(message) = messages.try_next().await? {
            let payload = Payload::decode(message).map_err(|error| build_error(&error))?;
            let (_, header) = <(u8, UpdateHeader)>::deserialize(&mut &payload.data[..])
                .map_err(|error| build_error(&error))?;
            // Rule RESTART-2: a copy that is still on an abandoned branch gets no query.
            if !self.is_abandoned(&header) {
                upstream.record_block(header.chain, header.timestamp_ms);
            }
            if self.is_news(&header) {
                let (_, update): (UpdateHeader, _) = decode_request(&payload)?;
                self.prepare_update(upstream, &update).await?;
                self.apply_update(&update).map_err(Failure::Gateway)?;
            }
            *failure_count = 0;
        }
        let detail = "the server ended the stream".into();
        Err(ApiError::Unreachable { detail }.into())
    }

    /// Rule CONFIG-3: starts the chains of the configuration of a root block, before the ledger has that.
    async fn prepare_update(
        &self,
        upstream: &Upstream,
        update: &FeedUpdate,
    ) -> Result<(), ApiError> {
        let (ledger, header) = (&self.ledger, update.state.header.as_ref());
        if let Some(header) = header.filter(|header| header.chain == ChainId::Root)
            && let Some(stamp) = header.stamp()
            && stamp.number > ledger.configurations.started_number()
        {
            // After a gap, the download fetches this configuration too.
            ledger.genesis.adopt_recorded_configuration(header).ok();
            fetch_configurations(&upstream.feed_transport, &ledger.genesis, stamp).await?;
            ledger.configurations.wait_for_start(stamp.number).await;
        }
        Ok(())
    }

    fn is_abandoned(&self, &UpdateHeader { chain, view, .. }: &UpdateHeader) -> bool {
        self.ledger.is_followed(chain)
            && (self.ledger.get_state(chain).header.as_ref())
                .is_some_and(|header| header.abandons_view(view))
    }

    /// Rule RESTART-4: the branch of a second restore can have a lower view, but has a later timestamp.
    fn is_news(&self, update: &UpdateHeader) -> bool {
        self.ledger.is_followed(update.chain)
            && (self.ledger.get_state(update.chain).header.as_ref()).is_none_or(|header| {
                update.view > header.context.view
                    || update.timestamp_ms > header.context.timestamp_ms
            })
    }

    fn apply_update(&self, update: &FeedUpdate) -> Result<(), GatewayError> {
        let chain = update.chain;
        if let Some(header) = &self.ledger.get_state(chain).header
            && let Some(newest) = &update.state.header
        {
            // Rules RESTART-2 and RESTART-4. The age of the Unix epoch is the current time.
            let now_ms = get_age_ms(0);
            if newest.context.view > header.context.view
                && newest.abandons_view(header.context.view)
                || newest.replaces_branch(header, false, now_ms)
            {
                let height = header.height;
                return Err(GatewayError::AbandonedBranch { chain, height });
            }
            // It comes from a copy that is still on a replaced branch.
            if newest.context.view <= header.context.view
                || header.replaces_branch(newest, false, now_ms)
            {
                return Ok(());
            }
        }
        self.monitor.record_blocks(chain, &update.contents.records);
        if self.ledger.apply_update(update) {
            self.monitor.record_delivery(chain, false);
        }
        Ok(())
    }
}
