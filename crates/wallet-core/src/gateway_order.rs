//! Rule LIGHT-1: the order in which a light wallet prefers operators and gateways.

use shardnote_protocol::{digest::Digest, keys::ViewingKey, network::Network, operator::Operator};

use crate::gateways::Gateway;

/// Returns the operators that serve wallets, in an order that only `viewing_key` determines. All
/// devices of a wallet thus show their connections to the same entry gateway.
pub fn sort_operators(network: &Network, viewing_key: &ViewingKey) -> Vec<Operator> {
    let compute_rank = |name: &[u8]| {
        Digest::from_value(
            "shardnote 2 operator order",
            &(&viewing_key.diversifier_key, name),
        )
    };
    let mut operators = network.operators.clone();
    operators.retain(|operator| !operator.urls.is_empty());
    operators.sort_by_cached_key(|operator| compute_rank(&operator.encryption_key.0));
    for operator in &mut operators {
        operator
            .urls
            .sort_by_cached_key(|url| compute_rank(url.as_bytes()));
    }
    operators
}

/// Returns the gateway URLs of a light wallet in order of preference. URLs may repeat.
///
/// The gateways of one operator often fail together, so the first of each precede the second of any.
pub fn list_gateway_urls(network: &Network, viewing_key: &ViewingKey) -> Vec<String> {
    let operators = sort_operators(network, viewing_key).into_iter();
    let mut urls =
        Vec::from_iter(operators.flat_map(|operator| operator.urls.into_iter().zip(0..)));
    urls.sort_by_key(|&(_, rank)| rank);
    let urls = urls.into_iter().map(|(url, _)| url);
    urls.chain(network.gateways.iter().cloned()).collect()
}

/// Tells whether the operator of `gateway` is the first in the order of `viewing_key`, or has no rank.
pub(crate) fn is_entry_operator(
    network: &Network,
    viewing_key: &ViewingKey,
    gateway: &Gateway,
) -> bool {
    let operators = sort_operators(network, viewing_key);
    let has_gateway = |operator: &Operator| operator.urls.iter().any(|url| gateway.has_url(url));
    operators
        .iter()
        .position(has_gateway)
        .is_none_or(|rank| rank == 0)
}
