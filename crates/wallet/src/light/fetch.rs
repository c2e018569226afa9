//! The requests of one light sync to 4 gateways.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use shardnote_api::{ApiError, GatewayClient};
use shardnote_pir::{GATEWAY_COUNT, LeafRange, Manifest, Retrieval, RetrievalError, WatchList};
use shardnote_protocol::{
    compact::{Checkpoint, NetworkStatus},
    request::get_tag_period,
    witness::TreeKind,
};

use super::apply::Update;
use crate::{
    Wallet,
    error::{Result, WalletError},
    gateways::{Gateway, GatewayFault, await_with_timeout, retry_while_overloaded},
    store::{Cursor, Store},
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

/// Returns the cursor with everything that the wallet looks for up to `timestamp_ms`.
fn read_watch_list(store: &Store, timestamp_ms: u64) -> Result<(Cursor, WatchList)> {
    let (cursor, genesis) = (store.read_cursor()?, &store.account.genesis);
    let mut own_tags = Vec::new();
    for transaction in store.list_pending_transactions()? {
        // A transaction spans at most two rows.
        let outputs = &transaction.effects.outputs;
        own_tags.extend(
            (outputs.first().into_iter().chain(outputs.last())).map(|output| output.compact.tag),
        );
    }
    let watch_list = WatchList {
        keys: (cursor.get_light_state()?.request_keys)
            .list_watched_keys(&store.account.viewing_key),
        own_tags,
        known_tags: store.list_ledger_tags()?,
        anchor_window_ms: genesis.timing.anchor_window_ms,
        // Another shard's clock may be ahead of the home shard's.
        periods: get_tag_period(genesis.timestamp_ms)..get_tag_period(timestamp_ms) + 2,
    };
    Ok((cursor, watch_list))
}

impl Wallet {
    /// Retrieves everything between the cursor and the newest checkpoint of `gateways`.
    pub(super) async fn fetch_update(&self, gateways: &Quorum) -> FetchResult<Update> {
        let (status, checkpoint) = tokio::join!(
            self.fetch_status(&gateways[0].client),
            self.fetch_checkpoint(gateways)
        );
        let (checkpoint, status) = (checkpoint?, attribute_fault(0, status)?);
        // Read after the checkpoint, so that a later request or transaction cannot be in its range.
        let timestamp_ms = checkpoint.proof.header.context.timestamp_ms;
        let (cursor, watch_list) = self
            .read_store(move |store| read_watch_list(store, timestamp_ms))
            .await?;
        let (start_frontier, end_frontier) = (
            cursor.get_frontier(TreeKind::Receipt),
            &checkpoint.receipt_frontier,
        );
        let range = LeafRange {
            start: start_frontier.get_leaf_count(),
            end: end_frontier.get_leaf_count(),
        };
        let mut retrieved = None;
        if range.start < range.end {
            let manifest = fetch_manifest(gateways, range).await?;
            let mut retrieval = Retrieval::new(manifest, start_frontier, end_frontier, watch_list)?;
            loop {
                let Some(queries) = retrieval.create_queries(&mut rand::rng()) else {
                    break;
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
            retrieved = Some(run_blocking(|| retrieval.finish()).await?);
        }
        Ok(Update {
            start_leaf_count: range.start,
            checkpoint,
            status,
            retrieved,
        })
    }

    async fn fetch_status(
        &self,
        client: &GatewayClient,
    ) -> std::result::Result<NetworkStatus, GatewayFault> {
        let request = retry_while_overloaded(|| client.get_network_status());
        let status = await_with_timeout(PROBE_TIMEOUT, request).await?;
        status.verify(self.get_committees())?;
        Ok(status)
    }

    /// Returns the newest checkpoint, so that one honest gateway keeps the wallet current.
    async fn fetch_checkpoint(&self, gateways: &Quorum) -> FetchResult<Checkpoint> {
        let checkpoints = request_from_all(gateways, |_, client| async move {
            let request = retry_while_overloaded(|| client.get_checkpoint(self.get_shard()));
            let checkpoint = await_with_timeout(PROBE_TIMEOUT, request).await?;
            checkpoint.verify(self.get_committees(), self.get_shard())?;
            Ok::<_, GatewayFault>(checkpoint)
        });
        let newest = (checkpoints.await?.into_iter())
            .max_by_key(|checkpoint| checkpoint.proof.header.height);
        Ok(newest.expect("there are 4 gateways"))
    }
}
