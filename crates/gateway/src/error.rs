//! The errors that stop a gateway.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use shardnote_api::key_file::KeyFileError;
use shardnote_api::server::TlsError;
use shardnote_protocol::chain::{ChainId, NetworkId, ShardId};
use shardnote_protocol::genesis::COMMITTEE_SIZE;
use shardnote_protocol::network::NetworkError;
use shardnote_protocol::signature::PublicKey;
use shardnote_store::StoreError;

/// Why a gateway cannot start or continue.
#[derive(Debug, thiserror::Error)]
pub enum GatewayError {
    #[error("cannot access {path:?}")]
    File { path: PathBuf, source: io::Error },
    #[error(transparent)]
    Network(#[from] NetworkError),
    #[error(transparent)]
    KeyFile(#[from] KeyFileError),
    #[error(
        "no operator of the network file has the keys of key_file, whose public_key={public_key:?}"
    )]
    UnlistedOperator { public_key: PublicKey },
    #[error(
        "listen_address={address} is not a loopback address: set [tls], or set behind_tls_proxy if a proxy terminates TLS"
    )]
    PlaintextOffLoopback { address: SocketAddr },
    #[error("forward_node_count={forward_node_count} is not between 1 and {COMMITTEE_SIZE}")]
    ForwardNodeCount { forward_node_count: usize },
    #[error("role={role:?} needs the key {key}")]
    MissingKey {
        role: &'static str,
        key: &'static str,
    },
    #[error("role={role:?} does not use the key {key}; remove it")]
    UnusedKey {
        role: &'static str,
        key: &'static str,
    },
    #[error("an entry of ingest_urls or sync_urls is unusable")]
    UpstreamUrl(#[source] shardnote_api::ApiError),
    #[error("followed_shards names shard={shard}, which does not exist")]
    UnknownShard { shard: ShardId },
    #[error(transparent)]
    Tls(#[from] TlsError),
    #[error("cannot listen on listen_address={address}")]
    Listen {
        address: SocketAddr,
        source: io::Error,
    },
    #[error("data_directory holds network_id={stored_id}, but the network file has {network_id}")]
    WrongNetwork {
        stored_id: NetworkId,
        network_id: NetworkId,
    },
    #[error("the archive in data_directory failed")]
    Store(#[from] StoreError),
    #[error(
        "RESTART-2: a recovery record has abandoned the archived block of chain={chain} at height={height}"
    )]
    AbandonedBranch { chain: ChainId, height: u64 },
    #[error(
        "RESTART-2: {path:?} is missing or damaged, so the stored tables may precede a recovery of the root"
    )]
    UnknownBranch { path: PathBuf },
    #[error("cannot set up the runtime")]
    Runtime(#[source] io::Error),
    #[error("a task of the gateway failed")]
    Task(#[from] tokio::task::JoinError),
}
