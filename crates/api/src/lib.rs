//! The gRPC services of nodes and gateways: schema, typed clients and the server under both.
//!
//! Clients decode responses but verify no certificate: callers do, against their own genesis.
//! `docs/api.md` describes the requests, errors and limits.

mod error;
mod gateway_client;
mod messages;
mod node_client;
mod node_service;
pub mod server;
pub mod service;
mod transport;

use std::time::Duration;

use shardnote_protocol::transaction::MAX_TRANSACTION_SIZE;

pub use error::ApiError;
pub use gateway_client::GatewayClient;
pub use messages::{ChainTip, NodeMode, NodeStatus, SubmitError, SubmitErrorCode, SubmitResult};
pub use node_client::NodeClient;
pub use node_service::{NodeHandler, SubmitOrigin, serve_node};
pub use server::{Limits, TlsFiles};
pub use transport::{ClientOptions, SegmentStream};

/// The code generated from `proto/shardnote.proto`.
pub mod proto {
    tonic::include_proto!("shardnote.v1");
}

/// The request header that holds the hexadecimal network id.
pub const NETWORK_ID_HEADER: &str = "shardnote-network-id";
/// The request header that marks a submission to a node as a backup copy.
const BACKUP_HEADER: &str = "shardnote-backup";
/// The most transactions in one request. The clients split longer lists.
pub const MAX_SUBMIT_COUNT: usize = 256;
/// The largest request body.
pub const MAX_REQUEST_BYTES: usize = MAX_SUBMIT_COUNT * MAX_TRANSACTION_SIZE + 1024;
/// The largest response message that a client accepts.
pub const MAX_RESPONSE_BYTES: usize = 64 << 20;
/// The longest time for which a gateway holds a long poll.
pub const MAX_WAIT: Duration = Duration::from_secs(30);

const CONNECTION_WINDOW_BYTES: u32 = 8 << 20;
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);
const KEEPALIVE_TIMEOUT: Duration = Duration::from_secs(20);
