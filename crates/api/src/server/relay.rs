//! Lets one process of an operator pass a request to another, which then limits the original client.
//!
//! The header names an operator's index or a random number, so no address leaves the first process.

use std::hash::{BuildHasher, RandomState};
use std::net::Ipv6Addr;
use std::sync::{Arc, LazyLock};

use axum::http::HeaderMap;

use super::clients::ClientTable;
use super::quota::ClientQuota;

/// A server honours it only in a session of its own operator.
pub(crate) const RELAYED_CLIENT_HEADER: &str = "shardnote-relayed-client";

/// Keeps the client ids of different processes apart.
static ID_HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);

/// Returns the value of [`RELAYED_CLIENT_HEADER`] for `client`.
pub(crate) fn format_relayed_client(client: &ClientQuota) -> String {
    match client.operator_index() {
        Some(index) => format!("operator {index}"),
        None => format!("client {}", ID_HASHER.hash_one(client.id())),
    }
}

/// Returns the quota of the client that `headers` name, if they name one.
pub(super) fn find_relayed_quota(
    clients: &ClientTable,
    headers: &HeaderMap,
) -> Option<Arc<ClientQuota>> {
    let value = headers.get(RELAYED_CLIENT_HEADER)?.to_str().ok()?;
    let (kind, number) = value.split_once(' ')?;
    let number: u64 = number.parse().ok()?;
    if kind == "operator" {
        return clients
            .operators
            .get(usize::try_from(number).ok()?)
            .cloned();
    }
    let prefix = Ipv6Addr::from_bits(u128::from(number) << 64);
    Some(clients.unauthenticated.get_quota(prefix.into()))
}
