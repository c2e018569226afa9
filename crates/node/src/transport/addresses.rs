//! Rule SEAT-9: finds a neighbor that has moved, if the network file of the local node is older.
//!
//! A node that has moved dials its neighbors, so only two moved nodes lack a connection. Each
//! common neighbor tells the one that it greets later the address of the other.

use crate::membership::PeerId;
use commonware_utils::sync::Mutex;
use shardnote_protocol::{
    chain::ChainId,
    encoding::{decode, encode},
    genesis::COMMITTEE_SIZE,
    peer_address::PeerAddress,
};
use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

/// A greeting has the addresses of the sender's and of the recipient's committee.
const MAX_ENTRY_COUNT: usize = 2 * COMMITTEE_SIZE;
/// The longest host name, its final dot and a port.
const MAX_ADDRESS_SIZE: usize = 260;

/// A chain, a signer index, and the address that this seat has stated.
type Entry = (ChainId, u8, String);

/// What the neighbors have said about addresses.
pub(super) struct AddressBook {
    local_peer: PeerId,
    /// That of the local node in its network file.
    local_address: String,
    greetings: Mutex<BTreeMap<PeerId, Greeting>>,
    /// The sender of the last used report, for each neighbor that had one before its first connection.
    last_reporters: Mutex<BTreeMap<PeerId, PeerId>>,
}

/// The last greeting of one neighbor.
struct Greeting {
    addresses: BTreeMap<PeerId, String>,
    connection: Weak<()>,
}

impl AddressBook {
    pub fn new(local_peer: PeerId, local_address: String) -> Self {
        Self {
            local_peer,
            local_address,
            greetings: Mutex::default(),
            last_reporters: Mutex::default(),
        }
    }

    /// Returns the local address, and those that common neighbors of `recipient` have stated as their own.
    pub fn encode_addresses(&self, recipient: PeerId) -> Vec<u8> {
        let greetings = self.greetings.lock();
        let stated = (greetings.iter())
            .filter(|(peer, _)| [self.local_peer.chain, recipient.chain].contains(&peer.chain))
            .filter_map(|(peer, greeting)| Some((peer, greeting.addresses.get(peer)?)));
        let entries: Vec<Entry> = (stated.chain([(&self.local_peer, &self.local_address)]))
            .map(|(peer, address)| (peer.chain, peer.index, address.clone()))
            .collect();
        encode(&entries)
    }

    /// Records a connection with `sender`, which lasts until the result is dropped. Release 0.4.0 sends
    /// empty `bytes`.
    pub fn record_greeting(&self, sender: PeerId, bytes: &[u8]) -> Arc<()> {
        let entries: Vec<Entry> = decode(bytes).unwrap_or_default();
        let is_valid = |(.., address): &Entry| {
            address.len() <= MAX_ADDRESS_SIZE && address.parse::<PeerAddress>().is_ok()
        };
        let addresses = (entries.into_iter().take(MAX_ENTRY_COUNT).filter(is_valid))
            .map(|(chain, index, address)| (PeerId { chain, index }, address));
        let connection = Arc::new(());
        let greeting = Greeting {
            addresses: addresses.collect(),
            connection: Arc::downgrade(&connection),
        };
        self.greetings.lock().insert(sender, greeting);
        connection
    }

    pub fn is_connected(&self, peer: PeerId) -> bool {
        (self.greetings.lock().get(&peer))
            .is_some_and(|greeting| greeting.connection.strong_count() > 0)
    }

    /// Returns an address that a neighbor has reported for `peer`, and that `is_configured` rejects. The
    /// reporters take turns, so false reports only delay a true one. After a connection, only the statement of
    /// `peer` counts, and none if it was reached without a report. If such a peer moves, it starts again, and
    /// gets the reports of the local address.
    pub fn find_reported_address(
        &self,
        peer: PeerId,
        is_configured: impl Fn(&str) -> bool,
    ) -> Option<String> {
        let (greetings, mut last_reporters) = (self.greetings.lock(), self.last_reporters.lock());
        let (last_reporter, has_greeted) = (
            last_reporters.get(&peer).copied(),
            greetings.contains_key(&peer),
        );
        let (reporter, address) = (greetings.iter())
            .filter(|(sender, _)| !has_greeted || **sender == peer && last_reporter.is_some())
            .filter_map(|(sender, greeting)| Some((*sender, greeting.addresses.get(&peer)?)))
            .filter(|(_, address)| !is_configured(address))
            .min_by_key(|(sender, _)| (Some(*sender) <= last_reporter, *sender))?;
        last_reporters.insert(peer, reporter);
        Some(address.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ADDRESS: &str = "moved.example:7100";
    const CONFIGURED_ADDRESS: &str = "configured.example:7100";
    const FALSE_ADDRESS: &str = "false.example:7100";

    fn get_peer(index: u8) -> PeerId {
        let chain = ChainId::Root;
        PeerId { chain, index }
    }

    /// Lets seat 1 state `address` to the seat at `index`, which then greets seat 0 with `book`.
    fn report_address(book: &AddressBook, index: u8, address: &str) {
        let moved = AddressBook::new(get_peer(1), address.to_owned());
        let sender = AddressBook::new(get_peer(index), String::new());
        sender.record_greeting(get_peer(1), &moved.encode_addresses(get_peer(index)));
        book.record_greeting(get_peer(index), &sender.encode_addresses(get_peer(0)));
    }

    fn find_address(book: &AddressBook) -> Option<String> {
        book.find_reported_address(get_peer(1), |address| address == CONFIGURED_ADDRESS)
    }

    /// If both moved nodes start at once, each common neighbor reports to only one of them.
    #[test]
    fn one_true_report_is_used_beside_three_false_ones() {
        let book = AddressBook::new(get_peer(0), String::new());
        report_address(&book, 2, CONFIGURED_ADDRESS);
        assert_eq!(find_address(&book), None);
        (3..6).for_each(|index| report_address(&book, index, FALSE_ADDRESS));
        report_address(&book, 6, ADDRESS);
        for _ in 0..2 {
            let addresses = Vec::from_iter((0..4).filter_map(|_| find_address(&book)));
            assert_eq!(
                addresses,
                [FALSE_ADDRESS, FALSE_ADDRESS, FALSE_ADDRESS, ADDRESS]
            );
        }
    }

    #[test]
    fn after_a_connection_only_the_statement_of_the_neighbor_counts() {
        for (stated_address, expected) in [(ADDRESS, Some(ADDRESS)), (CONFIGURED_ADDRESS, None)] {
            let book = AddressBook::new(get_peer(0), String::new());
            (2..5).for_each(|index| report_address(&book, index, FALSE_ADDRESS));
            assert_eq!(find_address(&book).as_deref(), Some(FALSE_ADDRESS));
            let neighbor = AddressBook::new(get_peer(1), stated_address.to_owned());
            let connection =
                book.record_greeting(get_peer(1), &neighbor.encode_addresses(get_peer(0)));
            assert!(book.is_connected(get_peer(1)));
            drop(connection);
            assert!(!book.is_connected(get_peer(1)));
            (0..4).for_each(|_| assert_eq!(find_address(&book).as_deref(), expected));
        }
    }

    #[test]
    fn a_neighbor_that_was_reached_without_reports_keeps_its_address() {
        let book = AddressBook::new(get_peer(0), String::new());
        let neighbor = AddressBook::new(get_peer(1), ADDRESS.to_owned());
        book.record_greeting(get_peer(1), &neighbor.encode_addresses(get_peer(0)));
        (2..10).for_each(|index| report_address(&book, index, ADDRESS));
        assert_eq!(find_address(&book), None);
    }
}
