//! Asks the root's nodes for the recorded configurations, and submits the next one.

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use shardnote_api::{
    ClientOptions, NodeClient,
    recovery::{RecoveryRequest, RecoveryResponse},
};
use shardnote_protocol::{
    chain::ChainId,
    committee_tracker::CommitteeTracker,
    configuration::{
        ApprovalScope, ApprovedConfiguration, Change, Configuration, ConfigurationError,
    },
    genesis::WEAK_QUORUM_SIZE,
    header::Header,
    network::Network,
};

use crate::{get_unix_time_ms, probe::connect_to_node};

/// How long [`RootClient::submit_configuration`] waits for the root.
const SUBMIT_TIMEOUT_EPOCH_COUNT: u32 = 60;

/// The nodes of the root. What they prove is added to the genesis of the network.
pub struct RootClient {
    committees: CommitteeTracker,
    clients: Vec<NodeClient>,
}

impl RootClient {
    /// Creates clients that connect on first use.
    pub fn new(network: &Network, options: &ClientOptions) -> Result<Self> {
        let committees = CommitteeTracker::new(network.genesis.clone(), &network.key_changes);
        let mut clients = Vec::new();
        for endpoint in network.list_endpoints(ChainId::Root) {
            let client = connect_to_node(network, &endpoint.api_url, options)?;
            clients.push(client.with_committees(&committees));
        }
        Ok(Self {
            committees,
            clients,
        })
    }

    /// Learns the configurations up to the heads of 4 nodes, one of which is correct. Returns the number
    /// in the newest of those heads.
    pub async fn fetch_configurations(&self) -> Result<u64> {
        Ok(self.fetch_newest_header().await?.configuration_number())
    }

    /// Returns the scope in which the root now counts approvals.
    pub async fn fetch_approval_scope(&self) -> Result<ApprovalScope> {
        let network_id = *self.committees.genesis().id();
        Ok(ApprovalScope::from_header(
            network_id,
            &self.fetch_newest_header().await?,
        ))
    }

    /// An abandoned branch may be longer than the current one, but never has a higher view.
    async fn fetch_newest_header(&self) -> Result<Header> {
        let fetch_header = async |client: &NodeClient| -> Result<Header> {
            let head = client.get_head().await?;
            let header = head.proof.verify_tip(&self.committees, ChainId::Root)?;
            let number = header.configuration_number();
            let known = self.committees.genesis().get_stamp(number)?;
            let is_equal = header.stamp().is_none_or(|stamp| *stamp == known);
            ensure!(is_equal, ConfigurationError::Conflict { number });
            Ok(Header::clone(&header))
        };
        let mut requests = FuturesUnordered::from_iter(self.clients.iter().map(fetch_header));
        let (mut headers, mut last_error) = (Vec::new(), String::new());
        while let Some(result) = requests.next().await {
            match result {
                Ok(header) => headers.push(header),
                Err(error) => last_error = error.to_string(),
            }
            if headers.len() == WEAK_QUORUM_SIZE {
                headers.sort_by_key(|header| header.context.view);
                return Ok(headers.swap_remove(WEAK_QUORUM_SIZE - 1));
            }
        }
        bail!(
            "only {} nodes of the root show its newest block, and {WEAK_QUORUM_SIZE} are needed: {last_error}",
            headers.len()
        )
    }

    /// Returns the configuration with `changes` that follows the newest recorded one, without an approval.
    pub async fn propose_configuration(
        &self,
        changes: Vec<Change>,
        lifetime: Duration,
    ) -> Result<ApprovedConfiguration> {
        let genesis = self.committees.genesis();
        let previous = genesis.get_stamp(self.fetch_configurations().await?)?;
        let configuration = Configuration {
            number: previous.number + 1,
            previous_digest: previous.digest,
            expires_at_ms: get_unix_time_ms() + lifetime.as_millis() as u64,
            changes,
        };
        genesis.check_configuration(&previous, &configuration)?;
        Ok(ApprovedConfiguration::new(configuration))
    }

    /// Gives `approved` to the nodes until the root has recorded it. The call can be repeated.
    pub async fn submit_configuration(&self, approved: &ApprovedConfiguration) -> Result<()> {
        let (genesis, number) = (self.committees.genesis(), approved.configuration.number);
        let epoch = Duration::from_millis(genesis.timing.epoch_ms);
        let (start_time, timeout) = (Instant::now(), epoch * SUBMIT_TIMEOUT_EPOCH_COUNT);
        let request = RecoveryRequest::RecordConfiguration(Box::new(approved.clone()));
        while self.fetch_configurations().await? < number {
            ensure!(
                start_time.elapsed() < timeout,
                "the root has not recorded the configuration within timeout={timeout:?}. It may still do so; submit it again to find out"
            );
            let calls = (self.clients.iter()).map(|c| c.call_recovery(&request, Duration::ZERO));
            let responses = join_all(calls).await.into_iter().flatten();
            let causes = Vec::from_iter(responses.map(|response| match response {
                RecoveryResponse::Refused(cause) => Some(cause),
                _ => None,
            }));
            if causes.iter().all(Option::is_some)
                && let Some(Some(cause)) = causes.first()
            {
                bail!("every node of the root that answers refuses the configuration: {cause}");
            }
            tokio::time::sleep(epoch / 2).await;
        }
        ensure!(
            genesis.get_configuration(number) == Some(&approved.configuration),
            "the root has recorded another configuration with number={number}; propose the changes again"
        );
        Ok(())
    }
}
