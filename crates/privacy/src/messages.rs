//! Routes the calls of wallets and gateways through recording proxies.

use std::time::Duration;

use anyhow::{Result, ensure};
use borsh::BorshDeserialize;
use prost::Message as _;
use shardnote_api::{ClientOptions, GatewayClient, proto::Payload};
use shardnote_command::files::{edit_toml, write_toml};
use shardnote_devnet::Devnet;
use shardnote_gateway::GatewayConfig;
use shardnote_pir::{CohortRequest, Method, messages::PeerRequest};
use shardnote_protocol::{encoding::decode, network::Network, request::TagKey, tag::LookupKey};

use super::recorder::{Message, MessageLog};

/// The wallets' network file in the devnet's directory. Its URLs are those of proxies.
pub(crate) const WALLET_NETWORK_FILE_NAME: &str = "wallet-network.toml";
/// The compression flag and the length that precede a gRPC message.
const GRPC_PREFIX_SIZE: usize = 5;
/// The search covers these methods only if the wallets have called them.
const WALLET_METHODS: [&str; 6] = [
    "/Submit",
    "/GetSpendContext",
    "/SubmitAndFollow",
    "/GetManifest",
    "/Query",
    "/StreamRecords",
];

/// The calls of each kind of client, with their responses.
#[derive(Default)]
pub(crate) struct Recordings {
    pub wallets: MessageLog,
    pub operators: MessageLog,
    /// The first gateway's calls to nodes, which return every block of every chain.
    pub nodes: MessageLog,
    /// The control: a call that does hold keys.
    pub planted: MessageLog,
}

/// Returns `network` with proxies to its operators.
pub(crate) async fn record_operators(network: &Network, log: &MessageLog) -> Result<Network> {
    let (mut network, mut operators) = (network.clone(), network.operators.clone());
    for url in operators.iter_mut().flat_map(|operator| &mut operator.urls) {
        *url = log.start_proxy(url.clone()).await?;
    }
    network.set_operators(operators)?;
    Ok(network)
}

fn has_method(message: &Message, method: &str) -> bool {
    message.is_request && message.path.ends_with(method)
}

fn decode_request<T: BorshDeserialize>(message: &Message, method: &str) -> Option<T> {
    let body = message
        .body
        .get(GRPC_PREFIX_SIZE..)
        .filter(|_| has_method(message, method))?;
    decode(&Payload::decode(body).ok()?.data).ok()
}

impl Recordings {
    /// Gives the gateways and the wallets network files with proxies, and returns the wallets' URLs.
    pub async fn install_proxies(&self, devnet: &Devnet) -> Result<Vec<String>> {
        let directory = devnet.directory();
        let operator_network = record_operators(devnet.network(), &self.operators).await?;
        let gateways = devnet
            .list_processes()
            .filter(|process| process.is_gateway());
        for (index, gateway) in gateways.enumerate() {
            let mut network = operator_network.clone();
            if index == 0 {
                for node in &mut network.nodes {
                    node.api_url = self.nodes.start_proxy(node.api_url.clone()).await?;
                }
            }
            let network_file = directory.join(format!("{}-network.toml", gateway.name));
            write_toml(&network_file, &network)?;
            edit_toml(
                &gateway.get_config_path(directory),
                |config: &mut GatewayConfig| {
                    config.network_file = network_file;
                },
            )?;
        }
        let network = record_operators(devnet.network(), &self.wallets).await?;
        write_toml(&directory.join(WALLET_NETWORK_FILE_NAME), &network)?;
        Ok(network.gateways)
    }

    /// Sends both keys as a table query, as a faulty wallet would.
    pub async fn send_planted_request(
        &self,
        devnet: &Devnet,
        tag_key: TagKey,
        lookup_key: LookupKey,
    ) -> Result<()> {
        let network = devnet.network();
        let url = self
            .planted
            .start_proxy(network.gateways[0].clone())
            .await?;
        let client = GatewayClient::new(&url, network.genesis.id(), &ClientOptions::default())?;
        let reply: Result<Vec<u8>, _> = client
            .call_with_payload(
                Method::Query.path(),
                &(tag_key.0, lookup_key),
                Duration::ZERO,
            )
            .await;
        ensure!(reply.is_err(), "the gateway answered a malformed query");
        Ok(())
    }

    /// Fails unless the recordings hold every method of a payment and of a private query.
    pub fn check_methods(&self) -> Result<()> {
        let messages = self.wallets.list_messages();
        for method in WALLET_METHODS {
            ensure!(
                messages.iter().any(|message| has_method(message, method)),
                "no recorded wallet called method={method}"
            );
        }
        let messages = self.operators.list_messages();
        let has_sync_key =
            |message| decode_request::<PeerRequest>(message, "/AnswerPeer").is_some();
        let has_wait_key =
            |message| decode_request::<CohortRequest>(message, "/StreamCohortAnswers").is_some();
        ensure!(
            messages.iter().any(has_sync_key) && messages.iter().any(has_wait_key),
            "no recorded operator forwarded the query keys of both a sync and a wait to a peer"
        );
        Ok(())
    }
}
