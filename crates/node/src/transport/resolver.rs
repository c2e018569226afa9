//! Resolves the host names of peers without using a thread that consensus needs.
//!
//! A lookup cannot be aborted, and takes tens of seconds if the name servers are silent. So each host
//! name has at most one lookup, on a thread of its own, and dials use the last answer meanwhile.

use crate::watch::Watch;
use commonware_utils::sync::Mutex;
use std::{
    collections::BTreeMap,
    io,
    net::{IpAddr, ToSocketAddrs},
    sync::Arc,
    thread,
};

type LookupFunction = dyn Fn(&str) -> io::Result<Vec<IpAddr>> + Send + Sync;

#[derive(Default)]
struct HostState {
    /// The last answer.
    addresses: Vec<IpAddr>,
    is_looking_up: bool,
    has_failed: bool,
}

pub(super) struct HostResolver {
    look_up: Arc<LookupFunction>,
    /// Only the hosts of the network file are ever resolved.
    hosts: Mutex<BTreeMap<String, Arc<Watch<HostState>>>>,
}

pub(super) fn look_up_host(host: &str) -> io::Result<Vec<IpAddr>> {
    Ok((host, 0)
        .to_socket_addrs()?
        .map(|address| address.ip())
        .collect())
}

impl HostResolver {
    pub fn new(look_up: Arc<LookupFunction>) -> Self {
        Self {
            look_up,
            hosts: Mutex::default(),
        }
    }

    /// Starts a lookup unless one is running. Returns the last answer, which is empty at first.
    ///
    /// It never waits, because a node refuses a peer's connections while it is dialing that peer.
    pub fn resolve_host(&self, host: &str) -> Vec<IpAddr> {
        let state = self
            .hosts
            .lock()
            .entry(host.to_owned())
            .or_default()
            .clone();
        if !state.update(|state| std::mem::replace(&mut state.is_looking_up, true)) {
            let (look_up, shared, name) = (self.look_up.clone(), state.clone(), host.to_owned());
            let run_lookup = move || finish_lookup(&shared, &name, look_up(&name));
            if let Err(error) = thread::Builder::new()
                .name("resolver".into())
                .spawn(run_lookup)
            {
                finish_lookup(&state, host, Err(error));
            }
        }
        state.update(|state| state.addresses.clone())
    }
}

fn finish_lookup(state: &Watch<HostState>, host: &str, result: io::Result<Vec<IpAddr>>) {
    state.update(|state| {
        let had_failed = std::mem::replace(&mut state.has_failed, result.is_err());
        state.is_looking_up = false;
        match result {
            Ok(addresses) => state.addresses = addresses,
            Err(error) if !had_failed => {
                tracing::warn!(host, %error, "cannot resolve a peer's host name")
            }
            Err(_) => {}
        }
    });
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::{sync::mpsc, time::Duration};

    const TIMEOUT: Duration = Duration::from_secs(60);

    #[tokio::test]
    async fn a_silent_name_server_costs_one_thread_and_delays_no_dial() {
        let (query_sender, queries) = mpsc::channel();
        let resolver = HostResolver::new(Arc::new(move |_| {
            let (reply, answer) = mpsc::channel();
            query_sender.send(reply).ok();
            answer.recv().map_err(io::Error::other)
        }));
        let resolve_now = || {
            Some(resolver.resolve_host("peer.invalid")).filter(|addresses| !addresses.is_empty())
        };
        let [first, second] = [1, 2].map(|index| vec![IpAddr::from([127, 0, 0, index])]);
        // What dials get during a lookup, and that lookup's answer.
        let rows = [
            (None, None),
            (None, Some(&first)),
            (Some(&first), None),
            (Some(&first), Some(&second)),
            (Some(&second), None),
        ];
        for (expected, answer) in rows {
            (0..100).for_each(|_| assert_eq!(resolve_now().as_ref(), expected));
            let reply = queries.recv_timeout(TIMEOUT).unwrap();
            if let Some(addresses) = answer {
                reply.send(addresses.clone()).unwrap();
            }
            drop(reply);
            let state = resolver.hosts.lock()["peer.invalid"].clone();
            let has_ended = state.wait_for(|state| (!state.is_looking_up).then_some(()));
            tokio::time::timeout(TIMEOUT, has_ended).await.unwrap();
            assert!(queries.try_recv().is_err());
        }
    }
}
