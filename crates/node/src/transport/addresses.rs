//! Rule SEAT-9: finds a neighbor that has moved, if the network file of the local node is older.
//!
//! A node that has moved dials its neighbors, so only two moved nodes lack a connection. The one that
//! has started later learns the address of the other from the greetings of their common neighbors.

use crate::membership::PeerId;
use commonware_utils::sync::Mutex;
use shardnote_protocol::{
    chain::ChainId,
    encoding::{decode, encode},
    genesis::{COMMITTEE_SIZE, MAX_FAULTY_COUNT},
    peer_address::PeerAddress,
};
use std::{
    collections::{BTreeMap, BTreeSet},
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
    /// The neighbors whose reported address was known before their first connection.
    searched_peers: Mutex<BTreeSet<PeerId>>,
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
            searched_peers: Mutex::default(),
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

    /// Returns the address that 4 members of one committee have reported for `peer`, unless `peer` has been
    /// reached without it. If such a peer moves, it starts again, and gets the reports of the local address.
    pub fn find_reported_address(&self, peer: PeerId) -> Option<String> {
        let (greetings, mut searched_peers) = (self.greetings.lock(), self.searched_peers.lock());
        if greetings.contains_key(&peer) && !searched_peers.contains(&peer) {
            return None;
        }
        let mut counts = BTreeMap::<_, usize>::new();
        for (sender, greeting) in greetings.iter() {
            if let Some(address) = greeting.addresses.get(&peer) {
                *counts.entry((sender.chain, address)).or_default() += 1;
            }
        }
        let ((_, address), _) = (counts.into_iter())
            .filter(|(_, count)| *count > MAX_FAULTY_COUNT)
            .max_by_key(|(_, count)| *count)?;
        searched_peers.insert(peer);
        Some(address.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ADDRESS: &str = "moved.example:7100";

    fn get_peer(index: u8) -> PeerId {
        let chain = ChainId::Root;
        PeerId { chain, index }
    }

    /// Lets seat 1 state `ADDRESS` to the seat at `index`, which then greets seat 0 with `book`.
    fn report_address(book: &AddressBook, index: u8) {
        let moved = AddressBook::new(get_peer(1), ADDRESS.to_owned());
        let sender = AddressBook::new(get_peer(index), String::new());
        sender.record_greeting(get_peer(1), &moved.encode_addresses(get_peer(index)));
        book.record_greeting(get_peer(index), &sender.encode_addresses(get_peer(0)));
    }

    #[test]
    fn an_address_needs_four_reports_and_outlasts_a_connection() {
        let book = AddressBook::new(get_peer(0), String::new());
        for index in [2, 3, 4, 4] {
            report_address(&book, index);
            assert_eq!(book.find_reported_address(get_peer(1)), None);
        }
        report_address(&book, 5);
        assert_eq!(book.find_reported_address(get_peer(1)).unwrap(), ADDRESS);
        let connection = book.record_greeting(get_peer(1), &[]);
        assert!(book.is_connected(get_peer(1)));
        drop(connection);
        assert!(!book.is_connected(get_peer(1)));
        assert_eq!(book.find_reported_address(get_peer(1)).unwrap(), ADDRESS);
    }

    #[test]
    fn a_neighbor_that_was_reached_without_reports_keeps_its_address() {
        let book = AddressBook::new(get_peer(0), String::new());
        book.record_greeting(get_peer(1), &[]);
        (2..10).for_each(|index| report_address(&book, index));
        assert_eq!(book.find_reported_address(get_peer(1)), None);
    }
}
