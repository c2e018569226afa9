//! Free loopback ports.
//!
//! A TCP port cannot be held while it is handed to another process. A devnet therefore binds the
//! UDP port of the same number, which other devnets see and which the kernel releases at exit.

use std::{
    fs,
    net::{Ipv4Addr, TcpListener, UdpSocket},
};

use anyhow::{Context, Result};

/// Each process has an API port and the following peer port.
pub(crate) const PORTS_PER_PROCESS: u16 = 2;
const FIRST_PORT: u16 = 10_000;
const DEFAULT_EPHEMERAL_RANGE: (u16, u16) = (32_768, u16::MAX);

/// The claim on the ports of one process.
pub struct PortReservation {
    pub port: u16,
    _socket: UdpSocket,
}

impl PortReservation {
    /// Returns `None` if `port` or the next one is reserved or in use.
    pub fn acquire(port: u16) -> Option<Self> {
        let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, port)).ok()?;
        (port..=port + (PORTS_PER_PROCESS - 1))
            .all(|port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok())
            .then_some(Self {
                port,
                _socket: socket,
            })
    }
}

/// Keeps [`reserve_free_ports`] from choosing the ports of a process, even while it is stopped.
/// Unlike a [`PortReservation`], it lets another command start that process.
pub(crate) struct PortExclusion {
    _socket: UdpSocket,
}

impl PortExclusion {
    /// Returns `None` if `port` is already excluded.
    pub(crate) fn acquire(port: u16) -> Option<Self> {
        let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, port + 1)).ok()?;
        Some(Self { _socket: socket })
    }
}

/// Reserves free ports for `process_count` processes, consecutive where possible.
///
/// They are outside the ephemeral range, in which an outgoing connection could take the port of
/// a stopped node.
pub fn reserve_free_ports(process_count: usize) -> Result<Vec<PortReservation>> {
    let (first_ephemeral, last_ephemeral) =
        read_ephemeral_range().unwrap_or(DEFAULT_EPHEMERAL_RANGE);
    let mut candidates: Vec<u16> = (FIRST_PORT..u16::MAX)
        .step_by(PORTS_PER_PROCESS.into())
        .filter(|&port| port + 1 < first_ephemeral || port > last_ephemeral)
        .collect();
    let start_index = rand::random_range(0..=candidates.len());
    candidates.rotate_left(start_index);
    let reservations: Vec<_> = (candidates.into_iter())
        .filter_map(reserve_unless_excluded)
        .take(process_count)
        .collect();
    let found_count = reservations.len();
    (found_count == process_count)
        .then_some(reservations)
        .with_context(|| {
            format!(
                "found free ports for only {found_count} of process_count={process_count} \
                 processes; raise `ulimit -n` or pass --base-port"
            )
        })
}

fn reserve_unless_excluded(port: u16) -> Option<PortReservation> {
    PortExclusion::acquire(port).and_then(|_| PortReservation::acquire(port))
}

fn read_ephemeral_range() -> Option<(u16, u16)> {
    let text = fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").ok()?;
    let (first, last) = text.trim().split_once(char::is_whitespace)?;
    Some((first.parse().ok()?, last.trim().parse().ok()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reserved_and_listening_ports_cannot_be_acquired() {
        let reservation = reserve_free_ports(1).unwrap().remove(0);
        let port = reservation.port;
        assert!(PortReservation::acquire(port).is_none());
        let _listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port + 1)).unwrap();
        drop(reservation);
        assert!(PortReservation::acquire(port).is_none());
    }

    #[test]
    fn an_excluded_port_is_not_free_but_its_process_can_start() {
        let reservation = reserve_free_ports(1).unwrap().remove(0);
        let port = reservation.port;
        let _exclusion = PortExclusion::acquire(port).unwrap();
        drop(reservation);
        assert!(reserve_unless_excluded(port).is_none());
        assert!(PortReservation::acquire(port).is_some());
    }

    #[test]
    fn free_ports_are_outside_the_ephemeral_range() {
        let (first, last) = read_ephemeral_range().unwrap_or(DEFAULT_EPHEMERAL_RANGE);
        for PortReservation { port, .. } in reserve_free_ports(100).unwrap() {
            assert!(port + 1 < first || port > last, "port={port}");
        }
    }
}
