//! Who this node is and which peers it talks to.

use crate::{NodeError, watch::Watch};
use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::{
    Signer,
    ed25519::{PrivateKey, PublicKey},
};
use commonware_utils::ordered::Set;
use shardnote_protocol::{
    chain::{ChainId, MAX_SHARD_COUNT, ShardId, ZoneId},
    committee_tracker::{CommitteeTracker, KnownChange},
    configuration::MAX_GROWN_CHILD_COUNT,
    genesis::{COMMITTEE_SIZE, Genesis},
    key_change::{KeyChange, Seats, count_changes},
    network::NetworkError,
    signature::{self, SigningKey},
};
use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    sync::Arc,
};
use tokio::sync::Notify;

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

/// Returns the children of `chain`, and the chains that a later configuration can make its children.
/// A channel skips the recipients that are no neighbors, so a sender can list them once.
pub(crate) fn list_possible_children(genesis: &Genesis, chain: ChainId) -> Vec<ChainId> {
    let mut children = BTreeSet::new();
    // A configuration may arrive meanwhile, so the free indexes are read first.
    match chain {
        ChainId::Root => children.extend(
            (genesis.zone_count()..MAX_GROWN_CHILD_COUNT).map(|i| ChainId::Zone(ZoneId(i as u8))),
        ),
        ChainId::Zone(_) => children.extend(
            (genesis.shard_count()..MAX_SHARD_COUNT).map(|i| ChainId::Shard(ShardId(i as u8))),
        ),
        ChainId::Shard(_) => {}
    }
    children.extend(genesis.list_children(chain));
    children.into_iter().collect()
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

    /// Adds the members of `chain`, unless the directory has that committee.
    fn add_committee(&self, chain: ChainId, members: &[signature::PublicKey]) {
        if self.get_key(PeerId { chain, index: 0 }).is_some() {
            return;
        }
        self.0.update(|PeerKeys { keys, peers }| {
            for (index, key) in (0..).zip(members.iter().map(convert_key)) {
                keys.insert(PeerId { chain, index }, key.clone());
                peers.entry(key).or_insert(PeerId { chain, index });
            }
        });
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
    /// The known changes of the own committee. One is in effect here only once the store says so.
    pub(crate) key_changes: Watch<Vec<KnownChange>>,
    /// Notified when an announcement has changed what the node knows of its own committee.
    pub(crate) key_change_signal: Notify,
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
            key_changes: Watch::new(own_changes.cloned().map(KnownChange::new).collect()),
            key_change_signal: Notify::new(),
            committee: Arc::new(PeerDirectory::new(&seats, [chain], local_peer)),
            neighbors: Arc::new(PeerDirectory::new(&seats, neighbor_chains, local_peer)),
            genesis,
        })
    }

    /// Rule CONFIG-3: makes the committees of all known children neighbors. A new one gets its first keys,
    /// and [`Self::replace_neighbor_keys`] later ones.
    pub(crate) fn add_children(&self) {
        for child in self.genesis.list_children(self.local_peer.chain) {
            let committee = self.genesis.get_committee(child);
            (self.neighbors).add_committee(child, &committee.expect("the chain is listed").members);
        }
    }

    /// Returns the most neighbors that the node can have under any configuration (rule CONFIG-2).
    pub(crate) fn count_possible_neighbors(&self) -> usize {
        let child_count = self.genesis.list_children(self.local_peer.chain).count();
        let free_count = match self.local_peer.chain {
            ChainId::Shard(_) => 0,
            _ => MAX_GROWN_CHILD_COUNT.saturating_sub(child_count),
        };
        let neighbor_count =
            child_count + free_count + usize::from(self.local_peer.chain != ChainId::Root);
        (neighbor_count + 1) * COMMITTEE_SIZE - 1
    }

    /// Tells whether the node's key holds its seat after `changes` of its committee.
    pub(crate) fn holds_seat(&self, changes: &[KnownChange]) -> bool {
        let index = self.local_peer.index;
        let key = match changes
            .iter()
            .rfind(|known| known.change.member_index == index)
        {
            Some(known) => convert_key(&known.change.public_key),
            None => self.committee_keys[usize::from(index)].clone(),
        };
        key == self.private_key.public_key()
    }

    /// Returns the current key of the peer whose seat has `genesis_key`.
    pub(crate) fn find_connection_key(&self, genesis_key: &PublicKey) -> Option<PublicKey> {
        let index = self.committee_keys.position(genesis_key)? as u8;
        let chain = self.local_peer.chain;
        self.committee.get_key(PeerId { chain, index })
    }

    /// Rule SEAT-7: moves the connection of each seat of the own, the parent and the child committees to
    /// its newest key: that of `committees`, or of `cited_seats` if those have more changes.
    pub(crate) fn replace_neighbor_keys(
        &self,
        committees: &CommitteeTracker,
        cited_seats: impl Iterator<Item = Seats>,
    ) {
        let cited_seats = BTreeMap::from_iter(cited_seats.map(|seats| (seats.chain(), seats)));
        let chains = (self.neighbors.list_peers().into_iter()).map(|peer| peer.chain);
        for chain in BTreeSet::from_iter(chains) {
            let known = committees
                .get_newest_seats(chain)
                .expect("the chain is listed");
            let known_count = count_changes(known.last_change());
            let cited = (cited_seats.get(&chain))
                .filter(|seats| count_changes(seats.last_change()) > known_count);
            for (index, key) in (0..).zip(&cited.unwrap_or(&known).members) {
                let peer = PeerId { chain, index };
                let is_current = |current: PublicKey| current[..] == key.0;
                if !self.neighbors.get_key(peer).is_none_or(is_current)
                    && !is_current(self.private_key.public_key())
                {
                    self.committee.replace_key(peer, convert_key(key));
                    self.neighbors.replace_key(peer, convert_key(key));
                }
            }
        }
    }

    /// Rule SEAT-3: gives consensus the own committee's part of `changes`.
    pub(crate) fn publish_key_changes(&self, mut changes: Vec<KnownChange>) {
        changes.retain(|known| known.change.chain == self.local_peer.chain);
        self.key_changes.update(|known| *known = changes);
    }
}

/// Returns the prefix of a committee's `changes` that is in effect.
pub(crate) fn select_effective_changes(changes: &[KnownChange]) -> &[KnownChange] {
    &changes[..changes.partition_point(|known| known.is_in_effect)]
}

/// Returns the committee index of the leader of `view`, as simplex's round robin elects it.
pub(crate) fn get_leader_index(committee_version: u64, view: u64) -> u8 {
    (committee_version.wrapping_add(view) % COMMITTEE_SIZE as u64) as u8
}
