//! Asks the processes of a devnet for their state, and waits until it is ready.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use futures::{StreamExt, stream};
use shardnote_api::{ApiError, NodeMode, NodeStatus};
use shardnote_command::files::read_text;
use shardnote_command::probe::{STATUS_CONCURRENCY, connect_to_gateway, fetch_node_status};
use shardnote_protocol::chain::ChainId;

use super::{Devnet, Process};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const PAGE_TIMEOUT: Duration = Duration::from_secs(8);
const MIN_START_TIMEOUT: Duration = Duration::from_secs(120);
const START_TIMEOUT_EPOCH_COUNT: u32 = 60;
/// A restarted node hashes its state, which a benchmark's genesis checkpoint can make large.
const START_TIMEOUT_PER_NULLIFIER: Duration = Duration::from_micros(20);
/// Rule WALLET-3 allows 3 epochs; a ready network is within this many.
const MAX_READY_LAG_EPOCH_COUNT: u64 = 2;
const LOG_TAIL_LINE_COUNT: usize = 5;

/// The answer of one process.
#[derive(Clone, Copy, Debug)]
pub enum ProcessStatus {
    Node(NodeStatus),
    Gateway {
        root_height: u64,
        /// The oldest among the newest blocks of its chains.
        oldest_timestamp_ms: u64,
    },
}

impl ProcessStatus {
    /// Returns the height of a node's chain, or of the root in a gateway's archive.
    pub fn height(&self) -> u64 {
        match *self {
            Self::Node(status) => status.height,
            Self::Gateway { root_height, .. } => root_height,
        }
    }
}

impl Process {
    /// Returns the HTTP status code and the body of `path`, such as `/ready`. It blocks.
    pub fn fetch_page(&self, path: &str) -> io::Result<(u16, String)> {
        let mut stream = TcpStream::connect((&*self.host, self.port))?;
        stream.set_read_timeout(Some(PAGE_TIMEOUT))?;
        stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes())?;
        let mut response = String::new();
        stream.read_to_string(&mut response)?;
        let page = response.split_once("\r\n\r\n").and_then(|(head, body)| {
            Some((head.split(' ').nth(1)?.parse().ok()?, body.to_owned()))
        });
        page.ok_or_else(|| io::Error::other(format!("{} sent no HTTP response", self.name)))
    }
}

impl Devnet {
    /// Asks `process` for its status, with a timeout of a few seconds.
    pub async fn fetch_status(&self, process: &Process) -> Result<ProcessStatus, ApiError> {
        let url = process.api_url();
        if !process.is_gateway() {
            let status = fetch_node_status(&self.network, &url, &Default::default()).await;
            return status.map(ProcessStatus::Node);
        }
        let tips = connect_to_gateway(&self.network, &url, &self.client_options)?
            .list_chain_tips()
            .await?;
        let root_tip = tips.iter().find(|tip| tip.chain == ChainId::Root);
        Ok(ProcessStatus::Gateway {
            root_height: root_tip.map_or(0, |tip| tip.height),
            oldest_timestamp_ms: tips.iter().map(|tip| tip.timestamp_ms).min().unwrap_or(0),
        })
    }

    /// Waits until `process` answers a request. Fails if it exits.
    pub async fn wait_until_answering(&self, process: &Process) -> Result<()> {
        self.wait_until(|| async {
            self.check_is_running(process)?;
            let error = self.fetch_status(process).await.err();
            Ok(error.map(|error| format!("{} does not answer: {error}", process.name)))
        })
        .await
    }

    /// Waits until the nodes among `processes` vote, and every gateway holds a block of each
    /// chain from `start_ms` or later and a seal by which every shard mints on time.
    pub async fn wait_until_ready(&self, processes: &[Process], start_ms: u64) -> Result<()> {
        self.wait_until(|| async {
            for process in processes {
                self.check_is_running(process)?;
            }
            for url in &self.network.gateways {
                let obstacle = (self.find_gateway_obstacle(url, start_ms).await)
                    .unwrap_or_else(|error| Some(error.to_string()));
                if let Some(obstacle) = obstacle {
                    return Ok(Some(format!("gateway {url}: {obstacle}")));
                }
            }
            let checks: Vec<_> = (processes.iter())
                .map(|process| self.find_process_obstacle(process))
                .collect();
            let checks = stream::iter(checks).buffer_unordered(STATUS_CONCURRENCY);
            Ok(checks
                .collect::<Vec<_>>()
                .await
                .into_iter()
                .flatten()
                .next())
        })
        .await
    }

    /// Polls until `find_obstacle` returns `None`.
    pub(crate) async fn wait_until<F>(&self, find_obstacle: impl Fn() -> F) -> Result<()>
    where
        F: Future<Output = Result<Option<String>>>,
    {
        let shards = self.network().genesis.shards.iter();
        let nullifier_counts = shards
            .flat_map(|shard| &shard.checkpoint)
            .map(|checkpoint| checkpoint.nullifier_count);
        let timeout = MIN_START_TIMEOUT.max(self.epoch() * START_TIMEOUT_EPOCH_COUNT)
            + START_TIMEOUT_PER_NULLIFIER * nullifier_counts.max().unwrap_or(0);
        let start_time = Instant::now();
        while let Some(obstacle) = find_obstacle().await? {
            if start_time.elapsed() > timeout {
                bail!(
                    "the devnet is not ready after timeout={timeout:?}: {obstacle}; the logs are in {:?}",
                    self.directory.join("processes")
                );
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    async fn find_process_obstacle(&self, process: &Process) -> Option<String> {
        match self.fetch_status(process).await {
            Ok(ProcessStatus::Node(NodeStatus { mode, .. })) if mode != NodeMode::Voting => {
                Some(format!("{} has mode={mode:?}", process.name))
            }
            Ok(_) => None,
            Err(error) => Some(format!("{}: {error}", process.name)),
        }
    }

    async fn find_gateway_obstacle(
        &self,
        url: &str,
        start_ms: u64,
    ) -> Result<Option<String>, ApiError> {
        let gateway = connect_to_gateway(&self.network, url, &self.client_options)?;
        let tips = gateway.list_chain_tips().await?;
        if let Some(tip) = tips.iter().find(|tip| tip.timestamp_ms < start_ms) {
            let (chain, height) = (tip.chain, tip.height);
            return Ok(Some(format!("{chain} has no block after height={height}")));
        }
        let status = gateway.get_network_status().await?;
        let seal = status.proof.header.seal();
        let active_time_ms = seal.map_or(0, |seal| seal.active_time_ms);
        // Seals are slightly more than one epoch apart.
        let max_lag_ms =
            (2 * MAX_READY_LAG_EPOCH_COUNT + 1) * self.network.genesis.timing.epoch_ms / 2;
        let lagging_shard = status.shards.iter().find(|shard| {
            shard.minted_epoch == 0
                || shard.timestamp_ms < start_ms
                || shard.get_mint_lag_ms(active_time_ms) > max_lag_ms
        });
        Ok(lagging_shard.map(|status| format!("shard-{} is not minting", status.shard)))
    }

    /// Fails with the end of its log if `process` is not running.
    pub fn check_is_running(&self, process: &Process) -> Result<()> {
        if self.get_pid(process)?.is_some() {
            return Ok(());
        }
        let log_path = process.get_log_path(&self.directory);
        let log = read_text(&log_path)?;
        let lines: Vec<_> = log.lines().collect();
        let tail = lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n");
        bail!(
            "{} has exited; {log_path:?} ends with:\n{tail}",
            process.name
        )
    }
}
