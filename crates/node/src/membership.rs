//! Who this node is and which peers it talks to.

use crate::{NodeError, watch::Watch};
use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::{
    Signer,
    ed25519::{PrivateKey, PublicKey},
};
use commonware_utils::ordered::Set;
use shardnote_protocol::{
    chain::ChainId,
    committee_tracker::KnownChange,
    genesis::{COMMITTEE_SIZE, Genesis},
    key_change::{KeyChange, Seats},
    network::NetworkError,
    signature::{self, SigningKey},
};
use std::{collections::BTreeMap, fmt, sync::Arc};

/// A node, named by its seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PeerId {
    pub chain: ChainId,
    /// The signer index in the chain's committee.
    pub index: u8,
}

impl fmt::Display for PeerId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.chain, self.index)
    }
}

/// Converts a key of a validated genesis or key change.
pub(crate) fn convert_key(key: &signature::PublicKey) -> PublicKey {
    PublicKey::decode(Copying(&key.0)).expect("GEN-1, SEAT-2: every committee key is valid")
}

/// A set of remote peers with their current keys.
pub(crate) struct PeerDirectory(Watch<PeerKeys>);

struct PeerKeys {
    keys: BTreeMap<PeerId, PublicKey>,
    peers: BTreeMap<PublicKey, PeerId>,
}

impl PeerDirectory {
    fn new(
        seats: &BTreeMap<ChainId, Seats>,
        chains: impl IntoIterator<Item = ChainId>,
        local: PeerId,
    ) -> Self {
        let list_members = |chain| {
            let members = (0..).zip(&seats[&chain].members);
            members.map(move |(index, key)| (PeerId { chain, index }, convert_key(key)))
        };
        let keys: BTreeMap<_, _> = (chains.into_iter().flat_map(list_members))
            .filter(|(peer, _)| *peer != local)
            .collect();
        let peers = keys.iter().map(|(peer, key)| (key.clone(), *peer));
        Self(Watch::new(PeerKeys {
            peers: peers.collect(),
            keys,
        }))
    }

    pub fn get_key(&self, peer: PeerId) -> Option<PublicKey> {
        self.0.read(|directory| directory.keys.get(&peer).cloned())
    }

    pub fn find_peer(&self, key: &PublicKey) -> Option<PeerId> {
        self.0.read(|directory| directory.peers.get(key).copied())
    }

    pub fn list_peers(&self) -> Vec<PeerId> {
        self.0
            .read(|directory| directory.keys.keys().copied().collect())
    }

    /// Returns the key of each peer once that differs from `previous`.
    pub async fn wait_for_keys(
        &self,
        previous: &BTreeMap<PeerId, PublicKey>,
    ) -> BTreeMap<PeerId, PublicKey> {
        let select_keys = |d: &PeerKeys| (d.keys != *previous).then(|| d.keys.clone());
        self.0.wait_for(select_keys).await
    }

    /// Does nothing if `peer` is not in the directory, or if `key` already names a peer.
    fn replace_key(&self, peer: PeerId, key: PublicKey) {
        self.0.update(|PeerKeys { keys, peers }| {
            if let Some(slot) = keys.get_mut(&peer).filter(|_| !peers.contains_key(&key)) {
                tracing::info!(%peer, %key, "SEAT-7: a neighbor has a new key");
                peers.remove(&std::mem::replace(slot, key.clone()));
                peers.insert(key, peer);
            }
        });
    }
}

/// A node's key and its position in the network.
pub struct Membership {
    pub(crate) genesis: Arc<Genesis>,
    pub(crate) local_peer: PeerId,
    pub(crate) private_key: PrivateKey,
    /// The genesis keys of the own committee by signer index, by which Commonware knows the seats.
    pub(crate) committee_keys: Arc<Set<PublicKey>>,
    pub(crate) committee_version: u64,
    /// The changes of all chains in the network file.
    pub(crate) network_key_changes: Vec<KeyChange>,
    /// The changes of the own committee: those of the network file, and those learned since.
    pub(crate) key_changes: Watch<Vec<KeyChange>>,
    /// The other members of the own committee.
    pub(crate) committee: Arc<PeerDirectory>,
    /// `committee` with the parent and child committees.
    pub(crate) neighbors: Arc<PeerDirectory>,
}

impl Membership {
    /// Finds the seat that the Ed25519 key of `seed` holds after `key_changes`.
    pub fn new(
        genesis: Arc<Genesis>,
        key_changes: &[KeyChange],
        seed: &[u8; 32],
    ) -> Result<Self, NodeError> {
        let seats: BTreeMap<_, _> = (genesis.list_chains())
            .map(|chain| Ok((chain, Seats::new(&genesis, chain, key_changes)?)))
            .collect::<Result<_, NetworkError>>()?;
        let public_key = SigningKey::from_seed(seed).public_key();
        let find_seat = |(&chain, seats): (&ChainId, &Seats)| {
            let index = seats.members.iter().position(|key| *key == public_key)? as u8;
            Some(PeerId { chain, index })
        };
        let local_peer =
            (seats.iter().find_map(find_seat)).ok_or(NodeError::UnknownKey { public_key })?;
        let chain = local_peer.chain;
        let neighbor_chains = (genesis.list_children(chain))
            .chain(genesis.get_parent(chain))
            .chain([chain]);
        let committee = genesis.get_committee(chain).expect("the chain is listed");
        let committee_keys = committee.members.iter().map(convert_key);
        let own_changes = key_changes.iter().filter(|change| change.chain == chain);
        Ok(Self {
            local_peer,
            private_key: PrivateKey::decode(Copying(seed)).expect("every 32-byte seed is a key"),
            committee_keys: Arc::new(Set::from_iter_dedup(committee_keys)),
            committee_version: committee.version,
            network_key_changes: key_changes.to_vec(),
            key_changes: Watch::new(own_changes.cloned().collect()),
            committee: Arc::new(PeerDirectory::new(&seats, [chain], local_peer)),
            neighbors: Arc::new(PeerDirectory::new(&seats, neighbor_chains, local_peer)),
            genesis,
        })
    }

    /// Returns the first view in which the node's key may vote, or `None` if it has been replaced.
    pub(crate) fn first_view(&self) -> Option<u64> {
        self.key_changes.read(|changes| {
            let is_own_seat = |change: &&KeyChange| change.member_index == self.local_peer.index;
            changes.iter().rfind(is_own_seat).map_or(Some(0), |change| {
                let is_own_key = convert_key(&change.public_key) == self.private_key.public_key();
                is_own_key.then_some(change.first_view)
            })
        })
    }

    /// Rule SEAT-3: returns the number of seats whose current key can only nullify `view`.
    pub(crate) fn count_future_keys(&self, view: u64) -> usize {
        let mut first_views = [0; COMMITTEE_SIZE];
        self.key_changes.read(|changes| {
            for change in changes {
                first_views[usize::from(change.member_index)] = change.first_view;
            }
        });
        first_views.iter().filter(|first| **first > view).count()
    }

    /// Returns the current key of the peer whose seat has `genesis_key`.
    pub(crate) fn find_connection_key(&self, genesis_key: &PublicKey) -> Option<PublicKey> {
        let index = self.committee_keys.position(genesis_key)? as u8;
        let chain = self.local_peer.chain;
        self.committee.get_key(PeerId { chain, index })
    }

    /// Rule SEAT-7: gives each seat of the own, the parent and the child committees its last key in
    /// `changes`, which are all that the node knows. Consensus restarts if its own ones have changed.
    pub(crate) fn replace_neighbor_keys(&self, changes: &[KnownChange]) {
        let newest_keys: BTreeMap<_, _> = (changes.iter())
            .map(|KnownChange { change, .. }| {
                let (chain, index) = (change.chain, change.member_index);
                (PeerId { chain, index }, convert_key(&change.public_key))
            })
            .collect();
        for (peer, key) in newest_keys {
            self.replace_peer_key(peer, key);
        }
        let own_changes = (changes.iter().map(|known| &known.change))
            .filter(|change| change.chain == self.local_peer.chain);
        (self.key_changes).update(|known| *known = own_changes.cloned().collect());
    }

    /// Moves the connection of `peer`, if that is a neighbor, to `key`.
    pub(crate) fn replace_peer_key(&self, peer: PeerId, key: PublicKey) {
        if key != self.private_key.public_key() {
            self.committee.replace_key(peer, key.clone());
            self.neighbors.replace_key(peer, key);
        }
    }
}

/// Returns the committee index of the leader of `view`, as simplex's round robin elects it.
pub(crate) fn get_leader_index(committee_version: u64, view: u64) -> u8 {
    (committee_version.wrapping_add(view) % COMMITTEE_SIZE as u64) as u8
}
