//! Starts the parts that a gateway's role needs, and connects them.

use std::convert::Infallible;
use std::fs::{File, TryLockError};
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;

use futures::FutureExt;
use shardnote_api::health::log_health_changes;
use shardnote_api::proto::Payload;
use shardnote_api::proto::committees_server::CommitteesServer;
use shardnote_api::proto::gateway_server::GatewayServer;
use shardnote_api::proto::ingest_server::IngestServer;
use shardnote_api::proto::records_server::RecordsServer;
use shardnote_api::proto::tables_server::TablesServer;
use shardnote_api::server::{Scheduler, ServerOptions, serve_router};
use shardnote_api::service::require_network_id;
use shardnote_api::{ClientOptions, add_key_change_service};
use shardnote_protocol::chain::{ChainId, ShardId};
use shardnote_protocol::chain_map::ChainMap;
use shardnote_protocol::committee_tracker::CommitteeTracker;
use shardnote_protocol::network::Network;
use shardnote_protocol::operator::OperatorKey;
use shardnote_store::StoreError;
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tonic::service::Routes;

use crate::archive::Archive;
use crate::batch_cache::BatchCache;
use crate::chains::ChainStarter;
use crate::committee::Committees;
use crate::config::{
    DEFAULT_UNSEALED_BLOCK_BYTES, GatewayConfig, GatewayRole, add_network_options,
};
use crate::error::GatewayError;
use crate::feed::FeedBuilder;
use crate::fences::{BatchPacer, FenceBatcher, FenceBatchers};
use crate::follower::ChainLateness;
use crate::forwarding::{Forwarder, GrpcIo, ProofScreen};
use crate::ingest::{IngestService, QueryPermits, start_following};
use crate::ledger::{Ledger, Source};
use crate::lookup_keys::LookupKeyCache;
use crate::monitoring::{Monitor, WorkloadMetrics};
use crate::paying::PaymentReader;
use crate::queries::ArchiveReader;
use crate::reads::SegmentReader;
use crate::records::RecordService;
use crate::relays::{KeyChangeRelay, TableRelay};
use crate::root_record::RootRecord;
use crate::service::GatewayService;
use crate::subscriber::Subscriber;
use crate::tables::TableService;
use crate::trees::Trees;
use crate::upstream::{UpstreamPool, UpstreamRuntime};

const LOCK_FILE: &str = "lock";

/// A gateway that has opened its files and its port, for use inside another program.
pub struct Gateway {
    listener: TcpListener,
    settings: Settings,
    source: Source,
    /// Set if `source` is a pool.
    upstream_runtime: Option<UpstreamRuntime>,
    /// Keeps other processes out of the directory of a sync process, which has no archive to lock.
    directory_lock: Option<File>,
}

/// What the configuration and the files that it names say.
struct Settings {
    config: GatewayConfig,
    network: Network,
    operator_key: Option<OperatorKey>,
    server_options: ServerOptions,
    /// The basis of every connection to another server.
    client_options: ClientOptions,
}

/// What the workers that pass over tables share with the rest of the process.
#[derive(Clone, Default)]
pub(crate) struct WorkerContext {
    pub scheduler: Arc<Scheduler>,
    pub metrics: Arc<WorkloadMetrics>,
}

/// A gateway while its parts are being started.
struct Assembly {
    settings: Settings,
    committees: Arc<Committees>,
    ledger: Arc<Ledger>,
    monitor: Arc<Monitor>,
    payments: Arc<PaymentReader>,
    chains: ChainStarter,
    tasks: JoinSet<Result<Infallible, GatewayError>>,
}

impl Gateway {
    /// Checks `config`, opens the files and binds the port. No other server needs to be running.
    pub async fn open(config: GatewayConfig) -> Result<Self, GatewayError> {
        let settings = Settings::load(config)?;
        let (config, address) = (&settings.config, settings.config.listen_address);
        let listener = TcpListener::bind(address)
            .await
            .map_err(|source| GatewayError::Listen { address, source })?;
        let upstream_runtime = (!config.role.has_archive()).then(UpstreamRuntime::start);
        let upstream_runtime = upstream_runtime
            .transpose()
            .map_err(GatewayError::Runtime)?;
        let source = match &upstream_runtime {
            None => Source::Archive(settings.open_archive()?),
            Some(runtime) => {
                let _context = runtime.handle().enter();
                Source::Ingest(settings.create_pool(&config.ingest_urls)?)
            }
        };
        let directory_lock = (config.role == GatewayRole::Sync)
            .then(|| lock_directory(&config.data_directory))
            .transpose()?;
        Ok(Self {
            listener,
            settings,
            source,
            upstream_runtime,
            directory_lock,
        })
    }

    /// Returns the bound address, which differs from `listen_address` if that has port 0.
    pub fn get_local_address(&self) -> std::io::Result<SocketAddr> {
        self.listener.local_addr()
    }

    /// Does the work of its role until the archive fails or the future is dropped.
    pub async fn serve(self) -> Result<Infallible, GatewayError> {
        let Self {
            listener,
            settings,
            source,
            upstream_runtime: _runtime,
            directory_lock: _lock,
        } = self;
        let mut assembly = Assembly::new(settings, source.clone())?;
        let routes = Routes::from(assembly.monitor.clone().build_router());
        let (routes, fences) = match source {
            Source::Archive(reader) => assembly.start_ingest(routes, reader),
            Source::Ingest(pool) => assembly.start_subscription(routes, pool),
        };
        let routes = assembly.start_tables(routes)?;
        let routes = assembly.start_records(routes);
        let router = assembly
            .start_wallet_service(routes, fences)
            .into_axum_router();

        let Assembly {
            settings,
            ledger,
            monitor,
            mut chains,
            mut tasks,
            ..
        } = assembly;
        chains.start_new_chains().await?;
        tasks.spawn(chains.follow_configurations());
        let Settings {
            config,
            network,
            operator_key,
            server_options,
            ..
        } = settings;
        let operator = (operator_key.as_ref())
            .and_then(|key| network.find_operator(key.public_key()))
            .map(|operator| &operator.name);
        tracing::info!(network_id = %network.genesis.id(), operator, role = config.role.name(), listen_address = %config.listen_address, "the gateway is serving");
        tokio::select! {
            never = log_health_changes(monitor, ledger.epoch()) => Ok(never),
            never = serve_router(listener, router, server_options) => Ok(never),
            Some(result) = tasks.join_next() => result?,
        }
    }
}

fn lock_directory(directory: &Path) -> Result<File, GatewayError> {
    let path = directory.join(LOCK_FILE);
    let file = std::fs::create_dir_all(directory).and_then(|()| File::create(&path));
    match file.map(|file| (file.try_lock(), file)) {
        Ok((Ok(()), file)) => Ok(file),
        Ok((Err(TryLockError::WouldBlock), _)) => Err(StoreError::Locked.into()),
        Ok((Err(TryLockError::Error(source)), _)) | Err(source) => {
            Err(GatewayError::File { path, source })
        }
    }
}

impl Settings {
    fn load(config: GatewayConfig) -> Result<Self, GatewayError> {
        config.check_role()?;
        let mut server_options = config.build_server_options()?;
        let client_options =
            ClientOptions::from_ca_certificate_file(config.ca_certificate_file.as_deref())?;
        let network = config.load_network()?;
        let operator_key = config.load_operator_key(&network)?;
        add_network_options(&mut server_options, &network, operator_key.as_ref());
        Ok(Self {
            config,
            network,
            operator_key,
            server_options,
            client_options,
        })
    }

    fn open_archive(&self) -> Result<ArchiveReader, GatewayError> {
        let config = &self.config;
        let archive = Arc::new(Archive::open(config, &self.network)?);
        let recovers_tags = self.operator_key.is_some()
            && (config.role == GatewayRole::Ingest || config.has_tables());
        Ok(ArchiveReader {
            trees: Arc::new(Trees::open(&config.data_directory, archive.clone())?),
            archive,
            batches: Arc::new(BatchCache::new()),
            builder: FeedBuilder {
                network_id: *self.network.genesis.id(),
                lookup_keys: recovers_tags.then(|| Arc::new(LookupKeyCache::new())),
            },
        })
    }

    fn create_pool(&self, urls: &[String]) -> Result<Arc<UpstreamPool>, GatewayError> {
        let key = (self.operator_key.as_ref()).expect("each role with a pool needs key_file");
        UpstreamPool::new(urls, &self.network.genesis, key, &self.client_options)
            .map_err(GatewayError::UpstreamUrl)
    }
}

impl Assembly {
    fn new(settings: Settings, source: Source) -> Result<Self, GatewayError> {
        let Settings {
            config,
            network,
            operator_key,
            ..
        } = &settings;
        let genesis = network.genesis.clone();
        let tracker = match &source {
            Source::Archive(reader) => reader.archive.committees.clone(),
            Source::Ingest(_) => CommitteeTracker::new(genesis.clone(), &network.key_changes),
        };
        let committees = Arc::new(Committees::new(
            network,
            &tracker,
            operator_key.as_ref(),
            &settings.client_options,
        ));
        let chains = config.list_followed_chains(&genesis)?;
        let mut ledger = Ledger::new(genesis, &chains, source);
        if config.role == GatewayRole::Serving || (config.has_tables() && operator_key.is_some()) {
            ledger.set_backlog_limit(
                config
                    .unsealed_block_bytes
                    .unwrap_or(DEFAULT_UNSEALED_BLOCK_BYTES),
            );
        }
        let ledger = Arc::new(ledger);
        let counters = settings.server_options.counters.clone();
        let monitor = Arc::new(Monitor::new(
            ledger.clone(),
            committees.clone(),
            counters,
            operator_key.is_some(),
        ));
        let mut tasks = JoinSet::new();
        if config.role.is_public() {
            tasks.spawn((monitor.clone()).watch_proving_keys(config.network_file.clone()));
        }
        let payments = Arc::new(PaymentReader::new(ledger.clone()));
        Ok(Self {
            chains: ChainStarter::new(config.clone(), ledger.clone()),
            settings,
            committees,
            ledger,
            monitor,
            payments,
            tasks,
        })
    }

    fn spawn_task(&mut self, task: impl Future<Output = Infallible> + Send + 'static) {
        self.tasks.spawn(async { Ok(task.await) });
    }

    fn get_workers(&self) -> WorkerContext {
        WorkerContext {
            scheduler: self.settings.server_options.scheduler.clone(),
            metrics: self.monitor.workload(),
        }
    }

    /// Fills the ledger from the nodes.
    fn start_ingest(&mut self, routes: Routes, reader: ArchiveReader) -> (Routes, FenceBatchers) {
        let tracker = reader.archive.committees.clone();
        let lateness = Arc::<ChainLateness>::default();
        let fences = self.start_fences(tracker.clone(), lateness.clone());
        // A feed without lookup keys would give the receivers tables in which no payment is found.
        let feed_key =
            (self.settings.operator_key.as_ref()).filter(|_| reader.builder.lookup_keys.is_some());
        let (ledger, monitor) = (self.ledger.clone(), self.monitor.clone());
        let publisher = start_following(
            reader,
            ledger,
            monitor,
            lateness,
            &self.committees,
            &mut self.chains,
        );
        let mut routes = add_key_change_service(routes, &tracker);
        if let Some(key) = feed_key {
            let service = IngestService {
                publisher,
                fences: fences.clone(),
                operator: key.public_key(),
                scheduler: self.settings.server_options.scheduler.clone(),
                query_permits: QueryPermits::default(),
            };
            let interceptor = require_network_id(self.ledger.genesis.id());
            routes = routes.add_service(IngestServer::with_interceptor(service, interceptor));
        }
        (routes, fences)
    }

    /// Collects the fence votes of each followed shard.
    fn start_fences(
        &mut self,
        tracker: CommitteeTracker,
        lateness: Arc<ChainLateness>,
    ) -> FenceBatchers {
        let (committees, ledger) = (self.committees.clone(), self.ledger.clone());
        let (payments, pacer) = (self.payments.clone(), BatchPacer::new(lateness.clone()));
        self.start_batchers(move |shard| {
            FenceBatcher::new(
                shard,
                committees.get_committee(ChainId::Shard(shard)),
                tracker.clone(),
                ledger.clone(),
                payments.clone(),
                pacer.clone(),
                lateness.clone(),
            )
        })
    }

    fn start_batchers<F: Future<Output = Infallible> + Send + 'static>(
        &mut self,
        create_batcher: impl Fn(ShardId) -> (FenceBatcher, F) + Send + 'static,
    ) -> FenceBatchers {
        let batchers = FenceBatchers::default();
        let result = batchers.clone();
        self.chains.add_following_part(move |chain| {
            let ChainId::Shard(shard) = chain else {
                return None;
            };
            let (batcher, task) = create_batcher(shard);
            batchers.get_or_insert_with(chain, || batcher);
            Some(task.map(Ok).boxed())
        });
        result
    }

    /// Fills the ledger from the operator's ingest processes.
    fn start_subscription(
        &mut self,
        routes: Routes,
        pool: Arc<UpstreamPool>,
    ) -> (Routes, FenceBatchers) {
        let subscriber = Subscriber {
            pool: pool.clone(),
            ledger: self.ledger.clone(),
            monitor: self.monitor.clone(),
        };
        self.tasks
            .spawn_on(subscriber.follow_feeds(), &pool.runtime);
        self.tasks
            .spawn_on(pool.clone().poll_health().map(Ok), &pool.runtime);
        let interceptor = require_network_id(self.ledger.genesis.id());
        let relay = KeyChangeRelay(pool.clone(), self.ledger.genesis.clone());
        let key_changes = CommitteesServer::with_interceptor(relay, interceptor);
        let payments = self.payments.clone();
        let fences = self.start_batchers(move |shard| {
            FenceBatcher::from_ingest(shard, pool.clone(), payments.clone())
        });
        (routes.add_service(key_changes), fences)
    }

    /// Builds the light wallets' tables, or relays to the processes that do.
    fn start_tables(&mut self, routes: Routes) -> Result<Routes, GatewayError> {
        let Settings {
            config,
            network,
            operator_key,
            client_options,
            ..
        } = &self.settings;
        let interceptor = require_network_id(network.genesis.id());
        if matches!(config.role, GatewayRole::Ingest | GatewayRole::Serving) {
            let pool = self.settings.create_pool(&config.sync_urls)?;
            self.monitor.watch_sync_pool(pool.clone());
            self.spawn_task(pool.clone().poll_health());
            return Ok(routes.add_service(TablesServer::with_interceptor(
                TableRelay(pool),
                interceptor,
            )));
        }
        if config.role == GatewayRole::Sync {
            let record = RootRecord::read(&config.data_directory)?;
            self.tasks.spawn(record.follow_root(self.ledger.clone()));
        }
        let (key, ledger) = (operator_key.as_ref(), self.ledger.clone());
        let workers = self.get_workers();
        let Some(tables) = TableService::start(
            config,
            network,
            key,
            client_options,
            ledger,
            &workers,
            &mut self.tasks,
        )?
        else {
            return Ok(routes);
        };
        self.monitor.watch_tables(tables.tables());
        Ok(routes.add_service(TablesServer::with_interceptor(tables, interceptor)))
    }

    /// Serves waiting light wallets, if the feed has lookup keys.
    fn start_records(&mut self, routes: Routes) -> Routes {
        let Settings {
            config,
            network,
            operator_key,
            client_options,
            ..
        } = &self.settings;
        let has_records = match config.role {
            GatewayRole::All => config.has_tables(),
            role => role == GatewayRole::Serving,
        };
        let Some(key) = operator_key.as_ref().filter(|_| has_records) else {
            return routes;
        };
        let workers = self.get_workers();
        let service = RecordService::start(
            network,
            key,
            client_options,
            &workers,
            &self.ledger,
            &mut self.tasks,
            &mut self.chains,
        );
        let interceptor = require_network_id(network.genesis.id());
        routes.add_service(RecordsServer::with_interceptor(service, interceptor))
    }

    fn start_forwarders(&mut self) -> Arc<ChainMap<Forwarder>> {
        let (genesis, committees) = (self.ledger.genesis.clone(), self.committees.clone());
        let (screen, forwarders) = (ProofScreen::new(&genesis), Arc::<ChainMap<_>>::default());
        let (node_count, result) = (self.settings.config.forward_node_count, forwarders.clone());
        self.chains.add_part(move |chain| {
            matches!(chain, ChainId::Shard(_)).then(|| {
                let io = GrpcIo::new(committees.get_committee(chain));
                let (forwarder, task) =
                    Forwarder::new(io, &genesis, screen.clone_for_shard(), node_count);
                forwarders.get_or_insert_with(chain, || forwarder);
                task.map(Ok).boxed()
            })
        });
        result
    }

    /// Serves blocks, spend contexts and submissions. A forwarder connects only once it is used.
    fn start_wallet_service(&mut self, routes: Routes, fences: FenceBatchers) -> Routes {
        let genesis = self.ledger.genesis.clone();
        let forwarders = self.start_forwarders();
        let service = GatewayService {
            payments: self.payments.clone(),
            fences,
            reader: Arc::new(SegmentReader::new(self.ledger.clone())),
            ledger: self.ledger.clone(),
            forwarders,
            monitor: self.monitor.clone(),
            network_payload: Payload::from_value(&self.settings.network.to_toml()),
            network_file: self.settings.config.network_file.clone(),
        };
        routes.add_service(GatewayServer::with_interceptor(
            service,
            require_network_id(genesis.id()),
        ))
    }
}
