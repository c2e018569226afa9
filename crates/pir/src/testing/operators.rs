//! Operators that run the gateway's table code without a network or a disk.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard},
};

use rand::CryptoRng;
use shardnote_protocol::{
    chain::{NetworkId, ShardId},
    encoding::{decode, encode},
    genesis::Genesis,
    operator::OperatorKey,
};

use super::tails::LocalChain;
use crate::{
    Exchange, Geometry, Method, Operators, PayerCiphertext, QueryError,
    messages::{ManifestRequest, PeerRequest, PeerTask, PublicKeyBytes, QueryRequest},
    operator::{
        EpochSource, Job, OperatorIdentity, PeerAnswers, SealedEpoch, TableError, Tables,
        combine_answers,
    },
};

/// More than any test or benchmark builds.
const UNLIMITED_CACHE_BYTES: u64 = 1 << 40;

/// How an operator misbehaves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// As a peer it does not answer. As the entry gateway it returns an error.
    Unreachable,
    /// It flips a bit of its answers to queries, and is honest about manifests.
    CorruptAnswers,
    /// It also corrupts its manifests and attestations, as different tables would.
    OtherTables,
    /// As a peer it attests heights that no shard has reached.
    FalseHeight,
}

/// An archive in memory.
#[derive(Default)]
pub struct MemorySource {
    epochs: Mutex<BTreeMap<u64, SealedEpoch>>,
    shard_blocks: Mutex<BTreeMap<(ShardId, u64), Vec<PayerCiphertext>>>,
    pub(super) local_chains: Mutex<BTreeMap<ShardId, LocalChain>>,
}

/// Operators with distinct keys. Honest operators build equal tables, so these share one copy.
pub struct MemoryOperators {
    pub source: Arc<MemorySource>,
    pub tables: Tables,
    network_id: NetworkId,
    identities: Vec<OperatorIdentity>,
    faults: Mutex<Vec<Option<Fault>>>,
}

pub(super) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder panics")
}

impl MemorySource {
    /// Removes all blocks, as if the archive were unreadable.
    pub fn clear(&self) {
        lock(&self.epochs).clear();
        lock(&self.shard_blocks).clear();
        lock(&self.local_chains).clear();
    }

    fn get_height(&self, shard: ShardId) -> u64 {
        let blocks = lock(&self.shard_blocks);
        let newest_block = blocks.range((shard, 0)..=(shard, u64::MAX)).next_back();
        newest_block.map_or(0, |(&(_, height), _)| height)
    }
}

impl EpochSource for MemorySource {
    fn read_epochs(&self, first_epoch: u64) -> Result<Vec<SealedEpoch>, TableError> {
        let epochs = lock(&self.epochs);
        Ok(epochs
            .range(first_epoch..)
            .take(4)
            .map(|(_, epoch)| epoch.clone())
            .collect())
    }

    fn read_payer_ciphertexts(
        &self,
        shard: ShardId,
        heights: &[u64],
    ) -> Result<Vec<Vec<PayerCiphertext>>, TableError> {
        let read_block = |&height| {
            (lock(&self.shard_blocks).get(&(shard, height)).cloned()).ok_or_else(|| {
                TableError::Source(format!("shard={shard} has no block at height={height}"))
            })
        };
        heights.iter().map(read_block).collect()
    }
}

impl MemoryOperators {
    /// Creates `operator_count` operators with empty tables.
    pub fn new(genesis: &Arc<Genesis>, geometry: Geometry, operator_count: usize) -> Self {
        let source = Arc::new(MemorySource::default());
        let create_identity = |index| {
            OperatorIdentity::new(*genesis.id(), OperatorKey::from_seed(&[index as u8; 32]))
        };
        Self {
            tables: Tables::open(
                genesis.clone(),
                geometry,
                source.clone(),
                None,
                UNLIMITED_CACHE_BYTES,
            ),
            source,
            network_id: *genesis.id(),
            identities: (0..operator_count).map(create_identity).collect(),
            faults: Mutex::new(vec![None; operator_count]),
        }
    }

    /// Returns the key of each operator.
    pub fn public_keys(&self) -> Vec<PublicKeyBytes> {
        self.identities
            .iter()
            .map(OperatorIdentity::public_key)
            .collect()
    }

    /// Returns the identity of each operator.
    pub fn identities(&self) -> &[OperatorIdentity] {
        &self.identities
    }

    /// Returns the 3 operators after the one at `entry_index`.
    pub fn select_peers(&self, entry_index: usize) -> Operators {
        let keys = self.public_keys();
        Operators {
            network_id: self.network_id,
            peer_keys: std::array::from_fn(|offset| keys[(entry_index + 1 + offset) % keys.len()]),
        }
    }

    /// Appends the next epoch to the archive and the tables.
    pub fn append_epoch(&self, epoch: SealedEpoch) {
        lock(&self.source.epochs).insert(epoch.epoch, epoch.clone());
        self.tables
            .append_epochs(vec![epoch])
            .expect("the archive has every epoch");
    }

    /// Adds a shard block to the archive, with one ciphertext for each output.
    pub fn append_shard_block(
        &self,
        shard: ShardId,
        height: u64,
        payer_ciphertexts: Vec<PayerCiphertext>,
    ) {
        lock(&self.source.shard_blocks).insert((shard, height), payer_ciphertexts);
    }

    /// Sets or clears the fault of one operator.
    pub fn set_fault(&self, operator_index: usize, fault: Option<Fault>) {
        lock(&self.faults)[operator_index] = fault;
    }

    /// Returns the fault of one operator.
    pub fn get_fault(&self, operator_index: usize) -> Option<Fault> {
        lock(&self.faults)[operator_index]
    }

    /// Returns the reply of the entry gateway at `entry_index`.
    pub fn handle_call(
        &self,
        entry_index: usize,
        method: Method,
        request: &[u8],
    ) -> Result<Vec<u8>, TableError> {
        let reply = match method {
            Method::GetManifest => {
                let request: ManifestRequest = decode(request)?;
                let min_leaf_count = request.subject.min_leaf_count();
                let window_end = self.tables.select_window_end(min_leaf_count);
                let (id, peer_requests) =
                    request.split(&self.tables, window_end.unwrap_or(min_leaf_count))?;
                let reply = self.tables.describe_manifest(id)?;
                encode(&reply.add_attestations(request.home_shard, self.call_peers(&peer_requests)))
            }
            Method::Query => {
                let (job, peer_requests) = decode::<QueryRequest>(request)?.split();
                encode(&combine_answers(
                    self.answer_job(job)?,
                    self.call_peers(&peer_requests),
                ))
            }
        };
        (self.apply_fault(entry_index, method, reply))
            .ok_or_else(|| TableError::Source("the operator is unreachable".into()))
    }

    /// Returns the answer of the operator that `request` names.
    pub fn answer_peer(&self, PeerRequest { key, task }: PeerRequest) -> Option<Vec<u8>> {
        let index = self
            .public_keys()
            .iter()
            .position(|&other| other == key.operator_key)?;
        let identity = &self.identities[index];
        match task {
            PeerTask::Attest(id) => {
                let is_lying = lock(&self.faults)[index] == Some(Fault::FalseHeight);
                let get_height =
                    |shard| self.source.get_height(shard) + 1_000_000 * u64::from(is_lying);
                let answer = identity.attest_manifest(&self.tables, &key, id, get_height);
                self.apply_fault(index, Method::GetManifest, answer.ok()?)
            }
            PeerTask::Answer(span, shape) => {
                let answer = self.answer_job(identity.open_job(&key, span, shape).ok()?);
                self.apply_fault(index, Method::Query, answer.ok()?)
            }
        }
    }

    /// Runs `exchange` through the entry gateway at `entry_index` and the next 3 operators. Passes
    /// each request and its reply to `observe`.
    pub fn run_exchange<E: Exchange>(
        &self,
        entry_index: usize,
        mut exchange: E,
        rng: &mut impl CryptoRng,
        mut observe: impl FnMut(&crate::Call, &[u8]),
    ) -> Result<E::Output, QueryError> {
        while let Some(call) = exchange.create_call(&self.select_peers(entry_index), rng)? {
            let reply = self.handle_call(entry_index, call.method, &call.request);
            let reply = reply.expect("the entry gateway serves the request");
            observe(&call, &reply);
            exchange.accept_reply(&reply)?;
        }
        exchange.finish()
    }

    fn call_peers(&self, requests: &[PeerRequest]) -> PeerAnswers {
        requests
            .iter()
            .map(|&request| self.answer_peer(request))
            .collect()
    }

    fn answer_job(&self, job: Job) -> Result<Vec<u8>, TableError> {
        self.tables.answer_jobs(vec![job]).remove(0)
    }

    fn apply_fault(
        &self,
        operator_index: usize,
        method: Method,
        mut answer: Vec<u8>,
    ) -> Option<Vec<u8>> {
        match (lock(&self.faults)[operator_index], method) {
            (None | Some(Fault::FalseHeight), _)
            | (Some(Fault::CorruptAnswers), Method::GetManifest) => {}
            (Some(Fault::Unreachable), _) => return None,
            (Some(_), Method::Query) => *answer.last_mut()? ^= 1,
            (Some(Fault::OtherTables), Method::GetManifest) => {
                // Both answers end in attestations, and each of those ends in its MAC.
                for attestation in
                    answer.rchunks_exact_mut(size_of::<crate::messages::Attestation>())
                {
                    *attestation.last_mut()? ^= 1;
                }
            }
        }
        Some(answer)
    }
}
