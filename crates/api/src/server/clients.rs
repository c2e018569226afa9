//! Assigns a quota to each owner: an operator, a client address, or all unauthenticated clients.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::{Arc, Mutex};

use super::ServerOptions;
use super::quota::{ClientQuota, QuotaPool, create_read_permits};

pub(super) const CLIENT_PREFIX_LENGTH: u32 = 64;
const MAX_TRACKED_CLIENT_COUNT: usize = 100_000;
/// The blocking reads with one priority of all operators, and separately of all other clients.
pub(super) const CONCURRENT_READS: usize = 16;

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
    quotas: Mutex<HashMap<IpAddr, Arc<ClientQuota>>>,
    max_client_count: usize,
    /// The quota of all clients beyond `max_client_count`.
    shared_quota: Arc<ClientQuota>,
}

impl AddressTable {
    fn new(pool: QuotaPool, max_client_count: usize) -> Self {
        Self {
            quotas: Mutex::default(),
            max_client_count,
            shared_quota: ClientQuota::new(Arc::new(pool)),
        }
    }

    pub(super) fn get_quota(&self, address: IpAddr) -> Arc<ClientQuota> {
        let key = mask_address(address, CLIENT_PREFIX_LENGTH);
        let mut quotas = self.quotas.lock().expect("no update panics");
        if quotas.len() >= self.max_client_count && !quotas.contains_key(&key) {
            return self.shared_quota.clone();
        }
        let create_quota = || ClientQuota::new(self.shared_quota.pool.clone());
        quotas.entry(key).or_insert_with(create_quota).clone()
    }
}

/// All quotas of a server. No pool takes from another.
pub(super) struct ClientTable {
    /// By operator index. Each operator has a pool of its own.
    pub(super) operators: Vec<Arc<ClientQuota>>,
    /// For health checks, metrics and the start of an operator's session.
    pub(super) probes: AddressTable,
    pub(super) unauthenticated: AddressTable,
}

impl ClientTable {
    pub(super) fn new(options: &ServerOptions, connection_capacity: u32) -> Self {
        let create_reads = || create_read_permits(CONCURRENT_READS);
        let create_pool = |owner: &str, limits, reads| {
            QuotaPool::new(
                owner.into(),
                limits,
                reads,
                options.scheduler.clone(),
                options.counters.clone(),
            )
        };
        let operators = (options.authenticator.as_ref()).map_or(&[][..], |entry| entry.operators());
        let operator_reads = create_reads();
        let operator_quotas = operators.iter().zip(0..).map(|(operator, index)| {
            let limits = (options.limits).for_operator(operators.len() as u32, connection_capacity);
            let owner = format!("operator {}", operator.name);
            let mut pool = create_pool(&owner, limits, operator_reads.clone());
            pool.operator = Some((index, operator.public_key));
            ClientQuota::new(Arc::new(pool))
        });
        let probe_pool = create_pool("probes", options.limits.for_probes(), create_reads());
        let public_pool = create_pool("unauthenticated", options.limits.clone(), create_reads());
        let max_client_count = match options.has_one_unauthenticated_quota {
            true => 0,
            false => MAX_TRACKED_CLIENT_COUNT,
        };
        Self {
            operators: operator_quotas.collect(),
            probes: AddressTable::new(probe_pool, MAX_TRACKED_CLIENT_COUNT),
            unauthenticated: AddressTable::new(public_pool, max_client_count),
        }
    }

    pub(super) fn remove_idle_clients(&self) {
        for table in [&self.probes, &self.unauthenticated] {
            let mut quotas = table.quotas.lock().expect("no update panics");
            quotas.retain(|_, quota| !quota.is_idle());
        }
    }
}
