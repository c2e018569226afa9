//! What an entry gateway and a peer do with a request, apart from the network.

use shardnote_protocol::{
    chain::{NetworkId, ShardId},
    operator::OperatorKey,
};

use super::{
    Result, TableError,
    answer::{Job, Share},
    key_receiver::KeyReceiver,
    tables::Tables,
};
use crate::{
    manifest::ManifestId,
    messages::{
        Attestation, ManifestReply, ManifestRequest, PEER_COUNT, PeerFailure, PeerRequest,
        PeerTask, PublicKeyBytes, QueryRequest, Reply, SealedKey, Shape, Span,
    },
    query_key::QueryKey,
    table::xor_into,
};

/// The responses to an entry gateway's [`PeerRequest`]s, in order. `None` is a failed call.
pub type PeerAnswers = Vec<Option<Vec<u8>>>;

/// An operator's key on one network.
pub struct OperatorIdentity {
    receiver: KeyReceiver,
}

impl OperatorIdentity {
    /// `key` is that of the operator's key file.
    pub fn new(network_id: NetworkId, key: OperatorKey) -> Self {
        Self {
            receiver: KeyReceiver::new(&network_id, &key),
        }
    }

    /// Returns the operator's `encryption_key` in the network file.
    pub fn public_key(&self) -> PublicKeyBytes {
        self.receiver.public_key()
    }

    /// Returns the job that answers a [`PeerTask::Answer`].
    pub fn open_job(&self, key: &SealedKey, span: Span, shape: Shape) -> Result<Job> {
        let share = Some((shape, Share::Keyed(self.open_key(key)?)));
        Ok(Job { span, share })
    }

    /// Returns the answer to a [`PeerTask::Attest`]. `get_height` returns the newest height of a
    /// shard in the operator's archive.
    pub fn attest_manifest(
        &self,
        tables: &Tables,
        key: &SealedKey,
        id: ManifestId,
        get_height: impl Fn(ShardId) -> u64,
    ) -> Result<Vec<u8>> {
        let key = self.open_key(key)?;
        let digest = tables.resolve_manifest(id)?.contents.compute_digest();
        let attest_shard = |shard| key.create_attestation(id, digest, shard, get_height(shard));
        let attestations: Vec<_> = tables.genesis.list_shards().map(attest_shard).collect();
        Ok(borsh::to_vec(&attestations).expect("writing to a Vec cannot fail"))
    }

    pub(super) fn open_key(&self, key: &SealedKey) -> Result<QueryKey> {
        (key.operator_key == self.public_key())
            .then(|| self.receiver.open_key(&key.encapsulated_key))
            .flatten()
            .ok_or_else(|| {
                TableError::InvalidRequest(
                    "the query key is sealed to another operator or has small order".into(),
                )
            })
    }
}

impl ManifestRequest {
    /// Returns the id of the requested manifest, and what the entry gateway sends to the peers.
    pub fn split(
        &self,
        tables: &Tables,
        window_end: u64,
    ) -> Result<(ManifestId, Vec<PeerRequest>)> {
        let home_shard = self.home_shard;
        if tables.genesis.get_shard(home_shard).is_none() {
            return Err(TableError::InvalidRequest(format!(
                "home_shard={home_shard} does not exist"
            )));
        }
        let subject = self.subject;
        let id = if subject.scope().tail().is_some() {
            let page_size = tables.tail_geometry().page_size();
            subject.derive_id(home_shard, page_size, subject.min_leaf_count())
        } else {
            let id = subject.derive_id(home_shard, tables.geometry.page_size(), window_end);
            tables.read_state().require_leaf_count(id.window_end)?;
            id
        };
        Ok((id, create_peer_requests(self.peers, PeerTask::Attest(id))))
    }
}

impl QueryRequest {
    /// Returns the entry gateway's own job, and what it sends to the peers.
    pub fn split(self) -> (Job, Vec<PeerRequest>) {
        let Self { span, shares } = self;
        let (share, requests) = shares
            .map(|shares| {
                let requests =
                    create_peer_requests(shares.peers, PeerTask::Answer(span, shares.shape));
                (
                    (shares.shape, Share::Explicit(shares.explicit_share)),
                    requests,
                )
            })
            .unzip();
        (Job { span, share }, requests.unwrap_or_default())
    }
}

fn create_peer_requests(keys: [SealedKey; PEER_COUNT], task: PeerTask) -> Vec<PeerRequest> {
    keys.map(|key| PeerRequest { key, task }).into()
}

impl Tables {
    /// Returns the entry gateway's reply, which still needs [`ManifestReply::add_attestations`].
    pub fn describe_manifest(&self, id: ManifestId) -> Result<ManifestReply> {
        let contents = self.resolve_manifest(id)?.contents;
        let end_page = contents.first_page + contents.pages.len() as u64;
        let minted_pages = contents.first_page..end_page.min(id.minted_page_count);
        let page_siblings = match (id.payer_shard, id.scope.tail()) {
            (None, Some(tail)) => self.list_tail_page_siblings(tail.shard, minted_pages)?,
            (None, None) => self
                .read_state()
                .catalog
                .list_page_siblings(minted_pages, id.minted_page_count),
            (Some(_), _) => Vec::new(),
        };
        Ok(ManifestReply {
            id,
            contents,
            page_siblings,
            attestations: Default::default(),
        })
    }
}

impl ManifestReply {
    /// Adds each peer's attestation of `home_shard`.
    pub fn add_attestations(mut self, home_shard: ShardId, answers: PeerAnswers) -> Reply<Self> {
        for ((peer_index, answer), attestation) in (0..).zip(answers).zip(&mut self.attestations) {
            let attestations =
                answer.and_then(|answer| borsh::from_slice::<Vec<Attestation>>(&answer).ok());
            *attestation = *(attestations
                .unwrap_or_default()
                .get(usize::from(home_shard.0)))
            .ok_or(PeerFailure { peer_index })?;
        }
        Ok(self)
    }
}

/// Returns the XOR of the entry gateway's answer and the peers' masked answers.
pub fn combine_answers(mut own_answer: Vec<u8>, peer_answers: PeerAnswers) -> Reply<Vec<u8>> {
    for (peer_index, answer) in (0..).zip(peer_answers) {
        let answer = answer.filter(|answer| answer.len() == own_answer.len());
        xor_into(&mut own_answer, &answer.ok_or(PeerFailure { peer_index })?);
    }
    Ok(own_answer)
}
