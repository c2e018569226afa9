//! Serves light wallets: keeps the PIR tables up with the archive, and answers queries in batches.

use std::convert::Infallible;
use std::num::NonZero;
use std::sync::Arc;
use std::time::Duration;

use shardnote_api::ApiError;
use shardnote_api::proto::pir_server::Pir;
use shardnote_api::proto::{ManifestRequest, Payload};
use shardnote_api::service::get_client_quota;
use shardnote_pir::{
    DirectoryStorage, Geometry, LeafRange, MAX_BATCH_QUERY_COUNT, Query, SealedBatch, TableError,
    Tables,
};
use shardnote_protocol::encoding::decode;
use tokio::sync::{Mutex, mpsc, oneshot, watch};
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::timeout;
use tonic::{Request, Response, Status};

use crate::reads::SegmentReader;
use crate::{GatewayConfig, GatewayError};

/// The queries that wait for a worker; one more is refused.
const MAX_QUEUED_QUERY_COUNT: usize = 256;

type Task = Result<Infallible, GatewayError>;
type QueuedQuery = (Query, oneshot::Sender<Result<Vec<u8>, TableError>>);

pub struct PirService {
    tables: Arc<Tables>,
    leaf_count: watch::Receiver<u64>,
    queue: mpsc::Sender<QueuedQuery>,
    /// How long a manifest request waits for leaves that another gateway already has.
    catch_up_timeout: Duration,
}

impl PirService {
    /// Opens the tables, and adds the tasks that extend and read them to `tasks`.
    pub fn start(
        config: &GatewayConfig,
        reader: Arc<SegmentReader>,
        catch_up_timeout: Duration,
        tasks: &mut JoinSet<Task>,
    ) -> Result<Self, GatewayError> {
        let path = config.data_directory.join("tables");
        let storage = DirectoryStorage::open(path.clone(), config.table_cache_bytes)
            .map_err(|source| GatewayError::File { path, source })?;
        let tables = Arc::new(Tables::open(Geometry::STANDARD, storage)?);
        let (leaf_count_sender, leaf_count) = watch::channel(tables.leaf_count());
        tasks.spawn(extend_tables(tables.clone(), reader, leaf_count_sender));
        let (queue, receiver) = mpsc::channel(MAX_QUEUED_QUERY_COUNT);
        let receiver = Arc::new(Mutex::new(receiver));
        let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
        // The other half of the cores follows the chains and forwards transactions.
        for _ in 0..core_count.div_ceil(2) {
            tasks.spawn(answer_queue(tables.clone(), receiver.clone()));
        }
        Ok(Self {
            tables,
            leaf_count,
            queue,
            catch_up_timeout,
        })
    }
}

async fn extend_tables(
    tables: Arc<Tables>,
    reader: Arc<SegmentReader>,
    leaf_count: watch::Sender<u64>,
) -> Task {
    let mut next_epoch = tables.resume_epoch();
    loop {
        let epochs = reader.clone().wait_for_epochs(next_epoch).await;
        next_epoch += epochs.len() as u64;
        let tables = tables.clone();
        let append = move || {
            let (stored_count, mut batches) = (tables.leaf_count(), Vec::new());
            for epoch in epochs {
                let end = epoch.header.seal().map_or(0, |seal| seal.leaf_count);
                // After a restart, the first epoch begins in a stored page.
                let new_count = end.saturating_sub(stored_count) as usize;
                let decisions = epoch.decisions.iter().zip(epoch.outputs);
                let decisions = decisions.skip(epoch.decisions.len().saturating_sub(new_count));
                batches.extend(decisions.map(|(decision, outputs)| {
                    SealedBatch::new(decision, epoch.header.height, outputs)
                }));
            }
            tables.append_batches(batches).map(|()| tables.leaf_count())
        };
        leaf_count.send_replace(spawn_blocking(append).await??);
    }
}

/// Takes all waiting queries at once, so that batches grow with the load.
async fn answer_queue(tables: Arc<Tables>, queue: Arc<Mutex<mpsc::Receiver<QueuedQuery>>>) -> Task {
    loop {
        let mut batch = Vec::new();
        if queue
            .lock()
            .await
            .recv_many(&mut batch, MAX_BATCH_QUERY_COUNT)
            .await
            == 0
        {
            return std::future::pending().await;
        }
        batch.retain(|(_, reply)| !reply.is_closed());
        let (queries, replies): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
        let tables = tables.clone();
        let answers = spawn_blocking(move || tables.answer_queries(&queries)).await?;
        for (reply, answer) in replies.into_iter().zip(answers) {
            // The client may have left.
            drop(reply.send(answer));
        }
    }
}

fn convert_error(error: TableError) -> ApiError {
    let detail = error.to_string();
    match error {
        TableError::InvalidRequest(_) => ApiError::Rejected { detail },
        TableError::Unavailable { .. } | TableError::Storage(_) => ApiError::NotFound { detail },
    }
}

#[tonic::async_trait]
impl Pir for PirService {
    async fn get_manifest(
        &self,
        request: Request<ManifestRequest>,
    ) -> Result<Response<Payload>, Status> {
        let ManifestRequest {
            start,
            end,
            is_digest_only,
        } = *request.get_ref();
        let mut leaf_count = self.leaf_count.clone();
        // After a timeout, the tables report which ranges they serve.
        drop(
            timeout(
                self.catch_up_timeout,
                leaf_count.wait_for(|&count| count >= end),
            )
            .await,
        );
        let tables = self.tables.clone();
        let read = move || {
            let manifest =
                (tables.build_manifest(LeafRange { start, end })).map_err(convert_error)?;
            Ok(match is_digest_only {
                true => Payload::from_value(&manifest.compute_digest()),
                false => Payload::from_value(&manifest),
            })
        };
        Ok(Response::new(
            get_client_quota(&request)?.run_read(read).await?,
        ))
    }

    async fn answer_query(&self, request: Request<Payload>) -> Result<Response<Payload>, Status> {
        let quota = get_client_quota(&request)?;
        let decode_query = move || {
            decode(&request.get_ref().data).map_err(|error| ApiError::Rejected {
                detail: error.to_string(),
            })
        };
        let query = quota.run_read(decode_query).await?;
        let (reply, answer) = oneshot::channel();
        self.queue
            .try_send((query, reply))
            .map_err(|_| ApiError::Overloaded {
                detail: format!("{MAX_QUEUED_QUERY_COUNT} PIR queries are already waiting"),
            })?;
        let answer = (answer.await).map_err(|_| Status::unavailable("the gateway is stopping"))?;
        Ok(Response::new(Payload::from_value(
            &answer.map_err(convert_error)?,
        )))
    }
}
