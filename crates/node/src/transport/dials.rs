//! The pauses between dials.
//!
//! Commonware refuses a peer's connection while it dials that peer, so two peers that dial at once
//! both fail. On a slow link that is the rule. The node with the later seat then *yields*: it pauses
//! for as long as its peer needs to dial again.

use crate::timing::{MAX_DIAL_PAUSE, MAX_YIELDING_PAUSE};
use commonware_p2p::Ingress;
use commonware_utils::sync::Mutex;
use std::{
    collections::BTreeMap,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::Duration,
};
use tokio::time::Instant;

pub(super) struct DialPauses {
    min_interval: Duration,
    /// The addresses of the peers to which this node yields.
    preferred_peers: Vec<Ingress>,
    /// By host name.
    resolved_hosts: Mutex<BTreeMap<String, Vec<IpAddr>>>,
    /// The end of each address's pause.
    end_times: Mutex<BTreeMap<SocketAddr, Instant>>,
}

/// A dial in progress. Dropping it before the peer has answered starts a pause.
pub(super) struct Dial {
    pauses: Arc<DialPauses>,
    address: SocketAddr,
    start_time: Instant,
    pub stage: DialStage,
}

#[derive(Clone, Copy, Debug)]
pub(super) enum DialStage {
    Connecting,
    Connected,
    Answered,
}

impl DialPauses {
    pub fn new(min_interval: Duration, preferred_peers: Vec<Ingress>) -> Arc<Self> {
        Arc::new(Self {
            min_interval,
            preferred_peers,
            resolved_hosts: Mutex::default(),
            end_times: Mutex::default(),
        })
    }

    pub fn record_lookup(&self, host: &str, addresses: &[IpAddr]) {
        (self.resolved_hosts.lock()).insert(host.to_owned(), addresses.to_vec());
    }

    /// Returns `None` during the pause of `address`.
    pub fn start_dial(self: &Arc<Self>, address: SocketAddr) -> Option<Dial> {
        let (start_time, mut end_times) = (Instant::now(), self.end_times.lock());
        end_times.retain(|_, end_time| *end_time > start_time);
        if end_times.contains_key(&address) {
            return None;
        }
        let interval = self.min_interval.mul_f64(1.0 + rand::random::<f64>());
        end_times.insert(address, start_time + interval);
        Some(Dial {
            pauses: self.clone(),
            address,
            start_time,
            stage: DialStage::Connecting,
        })
    }

    fn yields_to(&self, address: SocketAddr) -> bool {
        self.preferred_peers.iter().any(|peer| match peer {
            Ingress::Socket(socket) => *socket == address,
            Ingress::Dns { host, port } => {
                *port == address.port()
                    && (self.resolved_hosts.lock().get(host.as_str()))
                        .is_some_and(|addresses| addresses.contains(&address.ip()))
            }
        })
    }
}

impl Drop for Dial {
    fn drop(&mut self) {
        let (duration, jitter) = (self.start_time.elapsed(), rand::random::<f64>());
        let pause = match self.stage {
            DialStage::Connecting => (duration * 3).min(MAX_DIAL_PAUSE).mul_f64(jitter),
            DialStage::Connected if self.pauses.yields_to(self.address) => {
                (duration * 3).min(MAX_YIELDING_PAUSE)
            }
            DialStage::Connected => (duration / 2).min(MAX_DIAL_PAUSE).mul_f64(jitter),
            DialStage::Answered => return,
        };
        let mut end_times = self.pauses.end_times.lock();
        let end_time = end_times.entry(self.address).or_insert(self.start_time);
        *end_time = (*end_time).max(Instant::now() + pause);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// At a round trip of 500 ms, a refusal takes 1 s and a whole handshake 1.5 s.
    #[tokio::test(start_paused = true)]
    async fn after_a_refusal_one_peer_pauses_until_the_other_has_connected() {
        let get_address = |port| SocketAddr::from(([127, 0, 0, 1], port));
        let host = commonware_utils::Hostname::new("localhost").unwrap();
        let peers = vec![
            Ingress::Socket(get_address(1)),
            Ingress::Dns { host, port: 2 },
        ];
        let rows = [
            (1, DialStage::Connected, 1000, 3000..=3000),
            (2, DialStage::Connected, 1000, 3000..=3000),
            (3, DialStage::Connected, 1000, 0..=500),
            (1, DialStage::Connecting, 5000, 0..=2000),
            (1, DialStage::Connecting, 0, 250..=500),
            (1, DialStage::Answered, 1000, 0..=0),
        ];
        for (port, stage, duration_ms, expected_ms) in rows {
            let pauses = DialPauses::new(Duration::from_millis(250), peers.clone());
            pauses.record_lookup("localhost", &[get_address(port).ip()]);
            let mut dial = pauses.start_dial(get_address(port)).unwrap();
            tokio::time::advance(Duration::from_millis(duration_ms)).await;
            dial.stage = stage;
            drop(dial);
            let start_time = Instant::now();
            while pauses.start_dial(get_address(port)).is_none() {
                tokio::time::advance(Duration::from_millis(10)).await;
            }
            let pause_ms = start_time.elapsed().as_millis();
            assert!(
                expected_ms.contains(&pause_ms),
                "port={port} stage={stage:?} pause_ms={pause_ms}"
            );
        }
    }
}
