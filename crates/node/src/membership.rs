//! Who this node is and which peers it talks to.

use crate::{NodeError, consensus::Scheme};
use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::ed25519::{PrivateKey, PublicKey};
use commonware_utils::ordered::Set;
use shardnote_protocol::{
    chain::ChainId,
    genesis::Genesis,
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

/// Converts a key of a validated genesis.
pub(crate) fn convert_key(key: &signature::PublicKey) -> PublicKey {
    PublicKey::decode(Copying(&key.0)).expect("GEN-1: every committee key is valid")
}

fn list_members(genesis: &Genesis, chain: ChainId) -> impl Iterator<Item = (PeerId, PublicKey)> {
    let members = (genesis.get_committee(chain).into_iter()).flat_map(|c| &c.members);
    (0..)
        .zip(members)
        .map(move |(index, key)| (PeerId { chain, index }, convert_key(key)))
}

/// A set of remote peers with their keys.
pub(crate) struct PeerDirectory {
    keys: BTreeMap<PeerId, PublicKey>,
    peers: BTreeMap<PublicKey, PeerId>,
}

impl PeerDirectory {
    fn new(genesis: &Genesis, chains: impl IntoIterator<Item = ChainId>, local: PeerId) -> Self {
        let keys: BTreeMap<_, _> = (chains.into_iter())
            .flat_map(|chain| list_members(genesis, chain))
            .filter(|(peer, _)| *peer != local)
            .collect();
        let peers = keys.iter().map(|(peer, key)| (key.clone(), *peer));
        Self {
            peers: peers.collect(),
            keys,
        }
    }

    pub fn get_key(&self, peer: PeerId) -> Option<&PublicKey> {
        self.keys.get(&peer)
    }

    pub fn find_peer(&self, key: &PublicKey) -> Option<PeerId> {
        self.peers.get(key).copied()
    }

    pub fn list_keys(&self) -> impl Iterator<Item = &PublicKey> {
        self.keys.values()
    }

    pub fn list_peers(&self) -> impl Iterator<Item = PeerId> {
        self.keys.keys().copied()
    }
}

/// A node's key and its position in the network.
pub struct Membership {
    pub(crate) genesis: Arc<Genesis>,
    pub(crate) local_peer: PeerId,
    pub(crate) private_key: PrivateKey,
    /// The keys of the own committee by signer index, the local key included.
    pub(crate) committee_keys: Arc<Set<PublicKey>>,
    pub(crate) committee_version: u64,
    /// The other members of the own committee.
    pub(crate) committee: Arc<PeerDirectory>,
    /// `committee` with the parent and child committees.
    pub(crate) neighbors: Arc<PeerDirectory>,
}

impl Membership {
    /// Finds the seat of the node whose Ed25519 seed is `seed`.
    pub fn new(genesis: Arc<Genesis>, seed: &[u8; 32]) -> Result<Self, NodeError> {
        let public_key = SigningKey::from_seed(seed).get_public_key();
        let (chain, index) =
            (genesis.find_member(&public_key)).ok_or(NodeError::UnknownKey { public_key })?;
        let local_peer = PeerId {
            chain,
            index: index as u8,
        };
        let neighbor_chains = (genesis.list_children(chain))
            .chain(genesis.get_parent(chain))
            .chain([chain]);
        let committee_keys = list_members(&genesis, chain).map(|(_, key)| key);
        Ok(Self {
            local_peer,
            private_key: PrivateKey::decode(Copying(seed)).expect("every 32-byte seed is a key"),
            committee_keys: Arc::new(Set::from_iter_dedup(committee_keys)),
            committee_version: genesis.get_committee(chain).map_or(0, |c| c.version),
            committee: Arc::new(PeerDirectory::new(&genesis, [chain], local_peer)),
            neighbors: Arc::new(PeerDirectory::new(&genesis, neighbor_chains, local_peer)),
            genesis,
        })
    }

    pub(crate) fn create_scheme(&self) -> Scheme {
        let namespace = self.genesis.get_signing_namespace(self.local_peer.chain);
        let participants = (*self.committee_keys).clone();
        Scheme::signer(&namespace, participants, self.private_key.clone())
            .expect("the local key is in its committee")
    }
}
