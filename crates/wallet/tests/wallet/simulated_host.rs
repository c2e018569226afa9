//! A host for the wallet core in which the test decides the order of all steps. It has no threads,
//! a virtual clock and no proofs, and its gateway serves a snapshot of the ledger.

use std::{
    pin::pin,
    sync::{Arc, Mutex, MutexGuard},
    task::Poll,
    time::Duration,
};

use bytes::Bytes;
use futures::{future::poll_fn, poll};
use prost::Message;
use shardnote_api::{
    ApiError, ResponseStream, SubmitResult, Transport,
    proto::{Empty, Payload, SegmentRequest, gateway_server::Gateway},
};
use shardnote_protocol::{
    builder::UnprovenTransaction,
    chain::NetworkId,
    encoding::decode,
    transaction::{ProofBytes, Shape, Transaction},
};
use shardnote_wallet::DirectoryStorage;
use shardnote_wallet_core::{
    Wallet,
    context::Context,
    error::{Result, WalletError},
    platform::{BlockingTask, BoxFuture, Clock, Connector, Executor, Platform, Prover},
    scan::ScanBackend,
    setup::UnlockedWallet,
    storage::{Access, Lease, LeaseName, SqlTransaction, Storage},
};
use tonic::Request;

use crate::{
    harness::{Harness, PASSPHRASE},
    mock_gateway::{Chains, MockGateway},
};

/// The test ledger verifies no proof.
pub const EMPTY_PROOF: ProofBytes = ProofBytes([0; 192]);

/// One copy of the founder's wallet.
pub struct Device {
    pub wallet: Wallet,
    pub context: Context,
    pub host: SimulatedHost,
}

#[derive(Clone)]
pub struct SimulatedHost {
    pub gateway: MockGateway,
    storage: Arc<DirectoryStorage>,
    state: Arc<Mutex<HostState>>,
}

#[derive(Default)]
pub struct HostState {
    pub time: Duration,
    pub submitted_transactions: Vec<Transaction>,
    /// If set, the disk is full after this many further write transactions.
    pub remaining_write_count: Option<usize>,
    /// No proving key is available before this time.
    pub key_download_end: Duration,
    pub proof_duration: Duration,
    /// How long a write transaction takes.
    pub write_duration: Duration,
    pub request_times: Vec<Duration>,
    /// The duration of the running task.
    task_duration: Duration,
}

impl Device {
    pub async fn restore(harness: &Harness, name: &str) -> Self {
        harness
            .restore_wallet(name, 0, &harness.founder_mnemonic)
            .await;
        let host = SimulatedHost {
            gateway: harness.start_stale_gateway().await,
            storage: Arc::new(DirectoryStorage::open(&harness.get_path(name)).unwrap()),
            state: Arc::default(),
        };
        let share_host = || Arc::new(host.clone());
        let platform = Platform {
            gateway_urls: Vec::new(),
            connector: share_host(),
            clock: share_host(),
            executor: share_host(),
        };
        let unlocked = UnlockedWallet::open(share_host(), PASSPHRASE, platform, |_| None).unwrap();
        let context = unlocked.context.clone();
        let backend = Arc::new(ScanBackend::new(context.clone(), None));
        Self {
            wallet: Wallet::new(unlocked, backend, share_host()),
            context,
            host,
        }
    }

    /// Runs `call` with a current gateway, and saves each transaction as soon as it is submitted.
    pub async fn run_to_end<T>(&self, harness: &Harness, call: impl Future<Output = T>) -> T {
        const MAX_STEP_COUNT: usize = 100_000;
        let mut call = pin!(tokio::task::unconstrained(call));
        for _ in 0..MAX_STEP_COUNT {
            self.update_gateway(harness);
            if let Poll::Ready(value) = poll!(&mut call) {
                return value;
            }
            let (mut state, mut chains) = (self.host.lock_state(), harness.lock_chains());
            state.time += Duration::from_secs(15);
            chains.mempool.append(&mut state.submitted_transactions);
            if !chains.mempool.is_empty() {
                chains.save_mempool();
            }
        }
        panic!("the call did not end within step_count={MAX_STEP_COUNT}");
    }

    /// Lets the device's gateway serve the present ledger.
    pub fn update_gateway(&self, harness: &Harness) {
        let (mut served, chains) = (self.host.gateway.lock_chains(), harness.lock_chains());
        let count_blocks = |chains: &Chains| -> usize {
            chains
                .ledger
                .chains
                .values()
                .map(|chain| chain.blocks.len())
                .sum()
        };
        if count_blocks(&served) < count_blocks(&chains) {
            served.ledger = chains.ledger.clone();
        }
    }
}

impl SimulatedHost {
    pub fn lock_state(&self) -> MutexGuard<'_, HostState> {
        self.state.lock().unwrap()
    }
}

impl Clock for SimulatedHost {
    fn unix_time_ms(&self) -> u64 {
        0
    }

    fn monotonic_time(&self) -> Duration {
        self.lock_state().time
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        let (host, deadline) = (self.clone(), self.monotonic_time().saturating_add(duration));
        Box::pin(poll_fn(move |context| {
            if host.monotonic_time() >= deadline {
                return Poll::Ready(());
            }
            context.waker().wake_by_ref();
            Poll::Pending
        }))
    }
}

impl Executor for SimulatedHost {
    /// Each database transaction is one step.
    fn run_task(&self, task: Box<dyn BlockingTask>) -> BoxFuture<'static, ()> {
        task();
        let duration = std::mem::take(&mut self.lock_state().task_duration);
        self.sleep(duration + Duration::from_nanos(1))
    }
}

impl Prover for SimulatedHost {
    fn load_key<'a>(&'a self, _: Shape, _: BoxFuture<'a, Result<()>>) -> BoxFuture<'a, Result<()>> {
        let deadline = self.lock_state().key_download_end;
        Box::pin(async move {
            self.sleep(deadline.saturating_sub(self.monotonic_time()))
                .await;
            Ok(())
        })
    }

    fn prove_transaction(
        &self,
        unproven: UnprovenTransaction,
        _: Option<usize>,
    ) -> BoxFuture<'_, Result<Transaction>> {
        let duration = self.lock_state().proof_duration;
        Box::pin(async move {
            self.sleep(duration).await;
            Ok(unproven.finish(EMPTY_PROOF))
        })
    }

    fn parallelism(&self) -> usize {
        1
    }
}

impl Storage for SimulatedHost {
    fn begin_transaction(&self, access: Access) -> Result<Box<dyn SqlTransaction + '_>> {
        if access == Access::Write {
            let state = &mut *self.lock_state();
            state.task_duration = state.write_duration;
            if let Some(count) = &mut state.remaining_write_count {
                *count = count.checked_sub(1).ok_or(WalletError::DiskFull)?;
            }
        }
        self.storage.begin_transaction(access)
    }

    fn try_acquire_lease(&self, name: LeaseName) -> Result<Option<Lease>> {
        self.storage.try_acquire_lease(name)
    }
}

impl Connector for SimulatedHost {
    fn create_transport(&self, _: &str, _: &NetworkId) -> Result<Arc<dyn Transport>, ApiError> {
        Ok(Arc::new(self.clone()))
    }
}

impl Transport for SimulatedHost {
    fn call(
        &self,
        method: &'static str,
        request: Bytes,
        _: Duration,
    ) -> BoxFuture<'_, Result<Bytes, ApiError>> {
        Box::pin(async move {
            let time = self.monotonic_time();
            self.lock_state().request_times.push(time);
            let (gateway, empty) = (&self.gateway, Request::new(Empty {}));
            let response = match method.rsplit('/').next().unwrap() {
                "ListChainTips" => gateway.list_chain_tips(empty).await?,
                "GetNetworkStatus" => gateway.get_network_status(empty).await?,
                "GetFence" => {
                    gateway
                        .get_fence(Request::new(Payload::decode(request).unwrap()))
                        .await?
                }
                "GetSegment" => {
                    let request = SegmentRequest {
                        wait_ms: 0,
                        ..SegmentRequest::decode(request).unwrap()
                    };
                    gateway.get_segment(Request::new(request)).await?
                }
                "Submit" => {
                    let transactions: Vec<Transaction> =
                        decode(&Payload::decode(request).unwrap().data).unwrap();
                    let results = vec![SubmitResult::Ok(()); transactions.len()];
                    self.lock_state()
                        .submitted_transactions
                        .extend(transactions);
                    Payload::from_value(&results).into()
                }
                _ => panic!("unexpected method={method}"),
            };
            Ok(response.into_inner().encode_to_vec().into())
        })
    }

    fn open_stream(
        &self,
        method: &'static str,
        _: Bytes,
    ) -> BoxFuture<'_, Result<ResponseStream<Bytes>, ApiError>> {
        panic!("unexpected method={method}")
    }
}
