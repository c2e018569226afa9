//! The requests of one light sync to 4 gateways.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::future::join_all;
use shardnote_api::{ApiError, GatewayClient};
use shardnote_pir::{
    GATEWAY_COUNT, LeafRange, Manifest, Retrieval, RetrievalError, Retrieved, WatchList,
};
use shardnote_protocol::{
    compact::{Checkpoint, NetworkStatus},
    request::get_tag_period,
    tag::LookupKey,
    tree::Frontier,
    witness::TreeKind,
};

use super::{apply::Update, own_transactions::list_own_transactions};
use crate::{
    Schedule, Wallet,
    error::{Result, WalletError},
    gateways::{Gateway, GatewayFault, await_with_timeout, retry_while_overloaded},
    store::{RetrievalState, Store},
    wallet::run_blocking,
};

/// How long a gateway may take to send a checkpoint or the status.
const PROBE_TIMEOUT: Duration = Duration::from_secs(10);

type Quorum = [Arc<Gateway>; GATEWAY_COUNT];
type FetchResult<T> = std::result::Result<T, FetchError>;

#[derive(Debug, thiserror::Error)]
pub(super) enum FetchError {
    /// The gateway at `index` of the 4 is at fault.
    #[error("{cause}")]
    Gateway { index: usize, cause: String },
    #[error(transparent)]
    Retrieval(#[from] RetrievalError),
    #[error(transparent)]
    Wallet(#[from] WalletError),
}

/// What the store says about the next retrieval.
struct RetrievalPlan {
    /// Where the queries start. Rule LIGHT-4: it does not depend on the backlog.
    start_frontier: Frontier,
    cursor_frontier: Frontier,
    schedule: Schedule,
    revision: u64,
    watch_list: WatchList,
}

fn attribute_fault<T>(
    index: usize,
    result: std::result::Result<T, impl Into<GatewayFault>>,
) -> FetchResult<T> {
    result.map_err(|fault| FetchError::Gateway {
        index,
        cause: fault.into().to_string(),
    })
}

/// Sends `request`, which gets a gateway's index, to all of `gateways` at once.
async fn request_from_all<'a, T, E: Into<GatewayFault>, F>(
    gateways: &'a Quorum,
    request: impl Fn(usize, &'a GatewayClient) -> F,
) -> FetchResult<Vec<T>>
where
    F: Future<Output = std::result::Result<T, E>>,
{
    let requests =
        (gateways.iter().enumerate()).map(|(index, gateway)| request(index, &gateway.client));
    let results = join_all(requests).await.into_iter().enumerate();
    (results.map(|(index, result)| attribute_fault(index, result))).collect()
}

/// Rule LIGHT-2: returns the first gateway's manifest, if the others confirm its digest.
async fn fetch_manifest(gateways: &Quorum, range: LeafRange) -> FetchResult<Manifest> {
    let answers = request_from_all(gateways, |index, client| async move {
        if index > 0 {
            let digest = retry_while_overloaded(|| client.get_manifest_digest(range)).await?;
            return Ok::<_, ApiError>((digest, None));
        }
        let manifest = retry_while_overloaded(|| client.get_manifest(range)).await?;
        Ok((manifest.compute_digest(), Some(manifest)))
    });
    let (digests, mut manifests): (Vec<_>, Vec<_>) = answers.await?.into_iter().unzip();
    let count_votes = |index: usize| {
        digests
            .iter()
            .filter(|&digest| *digest == digests[index])
            .count()
    };
    let dissenter = (0..GATEWAY_COUNT).min_by_key(|&index| count_votes(index));
    match dissenter.filter(|&index| count_votes(index) < GATEWAY_COUNT) {
        Some(index) => Err(FetchError::Gateway {
            index,
            cause: "LIGHT-2: its tables differ from those of the other gateways".into(),
        }),
        None => Ok(manifests
            .swap_remove(0)
            .expect("the first gateway sends one")),
    }
}

/// Plans the retrieval up to the block at `timestamp_ms`.
fn plan_retrieval(
    store: &Store,
    state: RetrievalState,
    known_tags: BTreeSet<LookupKey>,
    timestamp_ms: u64,
) -> Result<RetrievalPlan> {
    let (cursor, genesis) = (store.read_cursor()?, &store.account.genesis);
    let watch_list = WatchList {
        network_id: *genesis.id(),
        keys: (cursor.get_light_state()?.request_keys)
            .list_watched_keys(&store.account.viewing_key),
        own_transactions: list_own_transactions(store)?,
        known_tags,
        anchor_window_ms: genesis.timing.anchor_window_ms,
        // Another shard's clock may be ahead of the home shard's.
        periods: get_tag_period(genesis.timestamp_ms)..get_tag_period(timestamp_ms) + 2,
        backlog: state.backlog,
    };
    let cursor_frontier = cursor.get_frontier(TreeKind::Receipt).clone();
    let lookback_start_ms = timestamp_ms.saturating_sub(state.schedule.lookback_ms());
    Ok(RetrievalPlan {
        start_frontier: (store.find_sync_point(lookback_start_ms)?)
            .unwrap_or_else(|| cursor_frontier.clone()),
        cursor_frontier,
        schedule: state.schedule,
        revision: state.revision,
        watch_list,
    })
}

/// Runs `plan` up to `end_frontier`. Returns `None` if that leaves no leaf to query.
async fn run_retrieval(
    gateways: &Quorum,
    plan: RetrievalPlan,
    end_frontier: &Frontier,
) -> FetchResult<Option<Retrieved>> {
    let [start, cursor, end] =
        [&plan.start_frontier, &plan.cursor_frontier, end_frontier].map(Frontier::leaf_count);
    if start >= end || cursor > end {
        return Ok(None);
    }
    let manifest = fetch_manifest(gateways, LeafRange { start, end }).await?;
    let mut retrieval = Retrieval::new(
        manifest,
        &plan.start_frontier,
        end_frontier,
        plan.watch_list,
    )?
    .with_scale(plan.schedule.scale);
    if start < cursor {
        let manifest = match cursor < end {
            true => Some(fetch_manifest(gateways, LeafRange { start: cursor, end }).await?),
            false => None,
        };
        retrieval = retrieval.with_cursor(manifest, &plan.cursor_frontier, end_frontier)?;
    }
    loop {
        let Some(queries) = retrieval.create_queries(&mut rand::rng()) else {
            return Ok(Some(run_blocking(|| retrieval.finish()).await?));
        };
        let answers = request_from_all(gateways, |index, client| {
            let query = &queries[index];
            retry_while_overloaded(move || client.answer_query(query))
        });
        let answers = answers
            .await?
            .try_into()
            .expect("each gateway has one answer");
        retrieval.apply_answers(&answers)?;
    }
}

impl Wallet {
    /// Runs the schedule up to the newest checkpoint of `gateways`.
    pub(super) async fn fetch_update(&self, gateways: &Quorum) -> FetchResult<Update> {
        // Both grow with the payments received, so loading them must not delay one request after
        // another. `state.revision` detects a retrieval that is applied meanwhile.
        let (state, known_tags) = self
            .read_store(|store| Ok((store.read_retrieval_state()?, store.list_ledger_tags()?)))
            .await?;
        let (status, checkpoint) = tokio::join!(
            self.fetch_status(&gateways[0].client),
            self.fetch_checkpoint(gateways)
        );
        let (checkpoint, status) = (checkpoint?, attribute_fault(0, status)?);
        // Read after the checkpoint, so that a later request or transaction cannot be in its range.
        let timestamp_ms = checkpoint.proof.header.context.timestamp_ms;
        let plan = self
            .read_store(move |store| plan_retrieval(store, state, known_tags, timestamp_ms))
            .await?;
        Ok(Update {
            revision: plan.revision,
            cursor_leaf_count: plan.cursor_frontier.leaf_count(),
            retrieved: run_retrieval(gateways, plan, &checkpoint.receipt_frontier).await?,
            checkpoint,
            status,
        })
    }

    async fn fetch_status(
        &self,
        client: &GatewayClient,
    ) -> std::result::Result<NetworkStatus, GatewayFault> {
        let request = retry_while_overloaded(|| client.get_network_status());
        let status = await_with_timeout(PROBE_TIMEOUT, request).await?;
        status.verify(self.committees())?;
        Ok(status)
    }

    /// Returns the newest checkpoint, so that one honest gateway keeps the wallet current.
    async fn fetch_checkpoint(&self, gateways: &Quorum) -> FetchResult<Checkpoint> {
        let checkpoints = request_from_all(gateways, |_, client| async move {
            let request = retry_while_overloaded(|| client.get_checkpoint(self.shard()));
            let checkpoint = await_with_timeout(PROBE_TIMEOUT, request).await?;
            checkpoint.verify(self.committees(), self.shard())?;
            Ok::<_, GatewayFault>(checkpoint)
        });
        let newest = (checkpoints.await?.into_iter())
            .max_by_key(|checkpoint| checkpoint.proof.header.height);
        Ok(newest.expect("there are 4 gateways"))
    }
}
