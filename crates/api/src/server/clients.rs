//! Assigns a quota to each owner: an operator, a client address, or all unauthenticated clients.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::{Arc, Mutex};

use super::quota::{ClientState, QuotaPool};
use super::{OperatorAuthenticator, ServerOptions};

const CLIENT_PREFIX_LENGTH: u32 = 64;
const MAX_TRACKED_CLIENT_COUNT: usize = 100_000;

/// Returns an IPv4 `address` unchanged, and the first `prefix_length` bits of an IPv6 one.
pub(super) fn mask_address(address: IpAddr, prefix_length: u32) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => {
            Ipv6Addr::from_bits(address.to_bits() & !(u128::MAX >> prefix_length)).into()
        }
        address => address,
    }
}

/// The quotas of the recent clients of one pool. Their addresses exist only in memory.
pub(super) struct AddressTable {
    quotas: Mutex<HashMap<IpAddr, Arc<ClientState>>>,
    max_client_count: usize,
    /// The quota of all clients beyond `max_client_count`.
    shared_quota: Arc<ClientState>,
}

impl AddressTable {
    fn new(pool: QuotaPool, max_client_count: usize) -> Self {
        Self {
            quotas: Mutex::default(),
            max_client_count,
            shared_quota: ClientState::new(Arc::new(pool)),
        }
    }

    pub(super) fn get_client(&self, address: IpAddr) -> Arc<ClientState> {
        let key = mask_address(address, CLIENT_PREFIX_LENGTH);
        let mut quotas = self.quotas.lock().expect("no update panics");
        if quotas.len() >= self.max_client_count && !quotas.contains_key(&key) {
            return self.shared_quota.clone();
        }
        let create_quota = || ClientState::new(self.shared_quota.pool.clone());
        quotas.entry(key).or_insert_with(create_quota).clone()
    }
}

/// All quotas of a server. No pool takes from another.
pub(super) struct ClientTable {
    /// By operator index. Each operator has a pool of its own.
    operators: Mutex<HashMap<usize, Arc<ClientState>>>,
    connection_capacity: u32,
    /// For health checks, metrics and the start of an operator's session.
    pub(super) probes: AddressTable,
    pub(super) unauthenticated: AddressTable,
}

impl ClientTable {
    pub(super) fn new(options: &ServerOptions, connection_capacity: u32) -> Self {
        let probe_pool = QuotaPool::new("probes".into(), options.limits.for_probes(), options);
        let public_pool = QuotaPool::new("unauthenticated".into(), options.limits.clone(), options);
        let max_client_count = match options.has_one_unauthenticated_quota {
            true => 0,
            false => MAX_TRACKED_CLIENT_COUNT,
        };
        Self {
            operators: Mutex::default(),
            connection_capacity,
            probes: AddressTable::new(probe_pool, MAX_TRACKED_CLIENT_COUNT),
            unauthenticated: AddressTable::new(public_pool, max_client_count),
        }
    }

    /// Returns the state of the operator at `index` of `authenticator`.
    pub(super) fn get_operator(
        &self,
        options: &ServerOptions,
        authenticator: &OperatorAuthenticator,
        index: usize,
    ) -> Arc<ClientState> {
        let create_state = || {
            let (operator, operator_count) = (
                authenticator.get_operator(index),
                authenticator.listed_count(),
            );
            let limits = (options.limits)
                .for_operator(operator_count.max(1) as u32, self.connection_capacity);
            let mut pool = QuotaPool::new(format!("operator {}", operator.name), limits, options);
            pool.operator = Some((index as u16, operator.public_key));
            ClientState::new(Arc::new(pool))
        };
        let mut operators = self.operators.lock().expect("no update panics");
        operators.entry(index).or_insert_with(create_state).clone()
    }

    pub(super) fn remove_idle_clients(&self) {
        for table in [&self.probes, &self.unauthenticated] {
            let mut quotas = table.quotas.lock().expect("no update panics");
            quotas.retain(|_, quota| !quota.is_idle());
        }
    }
}
