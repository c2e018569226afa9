//! Serves the tables of a synthetic ledger through the gRPC calls that a light wallet's sync makes.
//!
//! A gateway process would first need the 2 million blocks of each day. This server instead
//! certifies one shard header and one root block for the ledger's current receipt tree.

use std::{
    convert::Infallible,
    net::{Ipv4Addr, SocketAddr},
    sync::{Arc, RwLock, RwLockReadGuard},
};

use anyhow::{Context, Result};
use axum::{Router, extract::Request, routing::post};
use shardnote_api::{
    proto::{CheckpointRequest, Payload},
    server::{ServerOptions, serve_router},
};
use shardnote_ledger::testing::TestLedger;
use shardnote_pir::{
    Geometry, Method,
    testing::{SyntheticBatch, SyntheticLedger},
};
use shardnote_protocol::{
    block::Body,
    chain::{ChainId, ShardId},
    compact::{Checkpoint, NetworkStatus},
    encoding::decode,
    header::{Header, Seal, Summary},
    spend_context::{LeafCounts, SpendContext, SpendContextRequest, TreeUpdate},
    testing::TestNetwork,
    tree::Frontier,
};
use tokio::{
    net::TcpListener,
    task::{JoinSet, block_in_place},
};
use tonic::{Response, Status, server::Grpc};
use tonic_prost::ProstCodec;

/// The default would need more file descriptors than a benchmark usually has.
const MAX_CONNECTION_COUNT: u32 = 64;

pub(super) struct TableGateway {
    ledger: RwLock<SyntheticLedger>,
    /// Has one block of each chain, from which the served headers take their other fields.
    template: TestLedger,
}

impl TableGateway {
    pub fn new(network: TestNetwork) -> Arc<Self> {
        let ledger = RwLock::new(SyntheticLedger::new(&network.genesis, Geometry::STANDARD));
        let mut template = TestLedger::new(network);
        template.advance_epoch(&[]);
        Arc::new(Self { ledger, template })
    }

    pub fn read_ledger(&self) -> RwLockReadGuard<'_, SyntheticLedger> {
        self.ledger.read().expect("no holder panics")
    }

    pub fn seal_batches(&self, timestamp_ms: u64, batches: Vec<SyntheticBatch>) {
        let mut ledger = self.ledger.write().expect("no holder panics");
        ledger.seal_batches(timestamp_ms, batches);
        // The cache holds every table, so a second copy of the outputs would only take memory.
        ledger.operators.source.clear();
    }

    /// Listens on a free loopback port until `tasks` is dropped.
    pub async fn start(self: &Arc<Self>, tasks: &mut JoinSet<Infallible>) -> Result<SocketAddr> {
        let mut router = self.create_route(
            "/shardnote.v1.Gateway/GetCheckpoint",
            |gateway, request: CheckpointRequest| {
                let request = SpendContextRequest {
                    shard: ShardId(request.shard.try_into()?),
                    old_counts: LeafCounts::default(),
                    read_batch_count: None,
                };
                Ok(Payload::from_value(
                    &gateway.build_spend_context(request)?.update.checkpoint,
                ))
            },
        );
        router = router.merge(self.create_route(
            "/shardnote.v1.Gateway/GetSpendContext",
            |gateway, request: Payload| {
                Ok(Payload::from_value(
                    &gateway.build_spend_context(decode(&request.data)?)?,
                ))
            },
        ));
        for method in [Method::GetManifest, Method::Query] {
            router = router.merge(self.create_route(
                method.path(),
                move |gateway, request: Payload| {
                    let reply =
                        gateway
                            .read_ledger()
                            .operators
                            .handle_call(0, method, &request.data)?;
                    Ok(Payload { data: reply.into() })
                },
            ));
        }
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let address = listener.local_addr()?;
        let mut options = ServerOptions::default();
        options.limits.max_connections = MAX_CONNECTION_COUNT;
        tasks.spawn(serve_router(listener, router, options));
        Ok(address)
    }

    fn create_route<T: prost::Message + Default + 'static>(
        self: &Arc<Self>,
        path: &str,
        answer: impl Fn(&Self, T) -> Result<Payload> + Copy + Send + Sync + 'static,
    ) -> Router {
        let gateway = Arc::clone(self);
        let service = tower::service_fn(move |request: tonic::Request<T>| {
            let result = block_in_place(|| answer(&gateway, request.into_inner()));
            std::future::ready(
                result
                    .map(Response::new)
                    .map_err(|error| Status::internal(error.to_string())),
            )
        });
        Router::new().route(
            path,
            post(move |request: Request| async move {
                Grpc::new(ProstCodec::default())
                    .unary(service, request)
                    .await
            }),
        )
    }

    fn build_spend_context(&self, request: SpendContextRequest) -> Result<SpendContext> {
        let (ledger, network) = (self.read_ledger(), &self.template.network);
        let seal = Seal {
            receipt_root: ledger.frontier.compute_root(),
            leaf_count: ledger.frontier.leaf_count(),
            active_time_ms: 0,
        };
        let build_header = |chain| -> Header {
            let mut header = self.template.chains[&chain].state.header.clone();
            header.context.timestamp_ms = ledger.timestamp_ms;
            if let Summary::Shard(summary) = &mut header.summary {
                (summary.minted_epoch, summary.minted_seal) = (ledger.epoch, seal);
                // This is above the height of every batch.
                header.height = ledger.epoch + seal.leaf_count;
            } else {
                (header.height, header.summary) = (ledger.epoch, Summary::Root(seal));
            }
            header
        };
        let mut body = self.template.chains[&ChainId::Root].blocks[1].body.clone();
        if let Body::Root(body) = &mut body {
            let headers = network
                .genesis
                .list_shards()
                .map(ChainId::Shard)
                .map(build_header);
            body.shards = headers.filter_map(|header| header.shard_status()).collect();
        }
        let root_header = Header {
            body_digest: body.compute_digest(),
            ..build_header(ChainId::Root)
        };
        let status = NetworkStatus::from_body(network.certify_header(&root_header), &body)
            .context("the block is not a root block")?;
        Ok(SpendContext {
            update: TreeUpdate {
                checkpoint: Checkpoint {
                    proof: network.certify_header(&build_header(ChainId::Shard(request.shard))),
                    local_frontier: Frontier::default(),
                    receipt_frontier: ledger.frontier.clone(),
                },
                local_path: None,
                receipt_path: ledger.compute_leaf_path(request.old_counts.receipt),
            },
            minted_status: request.read_batch_count.map(|_| status.clone()),
            newest_status: Some(status),
            tail_path: None,
        })
    }
}
