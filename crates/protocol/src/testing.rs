//! A seeded network whose committees sign whatever a test asks for.

mod growth;

use std::{collections::BTreeMap, sync::Arc};

use rand::{CryptoRng, RngExt};

use crate::{
    amount::Amount,
    certificate::{Certificate, HeaderProof, Linked, Segment},
    chain::{ChainId, ShardId, ZoneId},
    committee_tracker::CommitteeTracker,
    digest::{Digest, derive_secret},
    encoding::encode,
    encryption::{CompactOutput, Output},
    fence::{Fence, FenceVote, FencedBlock, NonceTree},
    field::FieldElement,
    genesis::{
        COMMITTEE_SIZE, CircuitKeys, Committee, Genesis, GenesisAccount, GenesisParameters,
        NetworkKind, QUORUM_SIZE, ShardGenesis, Timing,
    },
    header::{BlockVersion, ConfigurationStamp, Header, HeaderExtension},
    key_change::{ChangeKind, KeyChange, Seats},
    keys::SpendingKey,
    recovery::{RecordSummary, RecoveryRecord, SignedRecord},
    signature::SigningKey,
    tag::TagSigningKey,
};

/// The opening balance of each shard's treasury, in minor units.
pub const TREASURY_BALANCE: u64 = 1_000_000_000_000;
/// The timestamp of block 0.
pub const GENESIS_TIMESTAMP_MS: u64 = 1_800_000_000_000;

/// A genesis with the private keys of its nodes and treasuries.
#[derive(Clone, Debug)]
pub struct TestNetwork {
    pub genesis: Arc<Genesis>,
    seed: u64,
    /// The Ed25519 seeds of each committee, by signer index.
    pub node_seeds: BTreeMap<ChainId, Vec<[u8; 32]>>,
    /// The changes that [`Self::replace_key`] has made, on all chains.
    pub key_changes: Vec<KeyChange>,
    /// A committee whose changes are all legacy ones signs as release 0.3.0 does.
    pub has_legacy_votes: bool,
}

impl TestNetwork {
    /// Creates a network with a 1 s epoch, a fee of 1 and empty circuit keys.
    pub fn new(seed: u64, shard_count: u8, zone_count: u8) -> Self {
        Self::with_parameters(seed, shard_count, zone_count, |_| {})
    }

    /// Like [`Self::new`], but `customize` may set circuit keys, timing and accounts first.
    pub fn with_parameters(
        seed: u64,
        shard_count: u8,
        zone_count: u8,
        customize: impl FnOnce(&mut GenesisParameters),
    ) -> Self {
        let mut node_seeds = BTreeMap::new();
        let mut create_committee = |chain: ChainId| {
            let get_public_key = |seed: &[u8; 32]| SigningKey::from_seed(seed).public_key();
            let seeds = derive_node_seeds(seed, chain);
            let committee = Committee::new(seeds.iter().map(get_public_key).collect());
            node_seeds.insert(chain, seeds);
            committee
        };
        let mut parameters = GenesisParameters {
            name: "test".into(),
            kind: NetworkKind::Development,
            timestamp_ms: GENESIS_TIMESTAMP_MS,
            fee: Amount(1),
            timing: Timing::from_epoch_ms(1000),
            circuits: std::array::from_fn(|_| CircuitKeys {
                verifying_key: Vec::new(),
                proving_key_digest: Digest::default(),
            }),
            root: create_committee(ChainId::Root),
            zones: (0..zone_count)
                .map(|index| create_committee(ChainId::Zone(ZoneId(index))))
                .collect(),
            shards: (0..shard_count)
                .map(|index| {
                    let treasury = derive_treasury_key(seed, ShardId(index))
                        .derive_clear_key()
                        .public_key();
                    ShardGenesis {
                        zone: ZoneId(
                            (usize::from(index) * usize::from(zone_count)
                                / usize::from(shard_count)) as u8,
                        ),
                        treasury,
                        committee: create_committee(ChainId::Shard(ShardId(index))),
                        accounts: vec![GenesisAccount {
                            account: treasury,
                            balance: Amount(TREASURY_BALANCE),
                        }],
                        checkpoint: None,
                    }
                })
                .collect(),
        };
        customize(&mut parameters);
        Self {
            genesis: Arc::new(parameters.try_into().expect("the test genesis is valid")),
            seed,
            node_seeds,
            key_changes: Vec::new(),
            has_legacy_votes: false,
        }
    }

    /// Returns the key whose clear account is the treasury of `shard`.
    pub fn derive_treasury_key(&self, shard: ShardId) -> SpendingKey {
        derive_treasury_key(self.seed, shard)
    }

    /// Returns the key of the member with `member_index`.
    pub fn derive_member_key(&self, member_index: u64) -> SpendingKey {
        SpendingKey::from_seed(&derive_secret(
            "shardnote test member",
            &[&encode(&(self.seed, member_index))],
        ))
    }

    /// Signs `header` with the members of its committee at `signer_indexes`.
    pub fn sign_header(
        &self,
        header: &Header,
        signer_indexes: impl IntoIterator<Item = u8>,
    ) -> Certificate {
        let (seats, signer_indexes) =
            (self.get_seats(header.chain), Vec::from_iter(signer_indexes));
        let legacy_seats = seats.legacy().filter(|_| self.has_legacy_votes);
        let last_change = legacy_seats.map_or(seats.last_change(), |seats| {
            seats.find_needed_change(signer_indexes.iter().copied())
        });
        let mut certificate = Certificate {
            committee_version: header.context.committee_version,
            view: header.context.view,
            parent_view: header.context.parent_view,
            signatures: Vec::new(),
            last_change,
            has_format_2: legacy_seats.and(last_change).is_some(),
            key_changes: Vec::new(),
        };
        self.add_signatures(
            &mut certificate,
            header.chain,
            &header.compute_digest(),
            signer_indexes,
        );
        certificate
    }

    /// Returns `record` with the signatures of seats 0 to 6.
    pub fn sign_record(&self, record: RecoveryRecord) -> SignedRecord {
        let committee = self
            .genesis
            .get_committee(record.chain)
            .expect("the chain is listed");
        let mut approval = Certificate {
            committee_version: committee.version,
            view: 0,
            parent_view: 0,
            signatures: Vec::new(),
            last_change: self.get_seats(record.chain).last_change(),
            has_format_2: false,
            key_changes: Vec::new(),
        };
        self.add_signatures(&mut approval, record.chain, &record.compute_digest(), 0..7);
        SignedRecord { record, approval }
    }

    fn add_signatures(
        &self,
        certificate: &mut Certificate,
        chain: ChainId,
        digest: &Digest,
        signer_indexes: impl IntoIterator<Item = u8>,
    ) {
        let namespace = certificate.get_finalize_namespace(&self.genesis, chain);
        let message = certificate.encode_message(digest);
        for index in signer_indexes {
            let key = SigningKey::from_seed(&self.node_seeds[&chain][usize::from(index)]);
            (certificate.signatures).push((index, key.sign(&namespace, &message)));
        }
    }

    /// Returns the seats of `chain` after [`Self::key_changes`], without verifying their approvals.
    pub fn get_seats(&self, chain: ChainId) -> Seats {
        let mut seats = Seats::new(&self.genesis, chain, &[]).expect("the chain exists");
        let changes = self
            .key_changes
            .iter()
            .filter(|change| change.chain == chain);
        changes.for_each(|change| seats.replace_key(change));
        seats
    }

    /// Gives a seat the key of `seed` with the approval of 7 other seats, and signs with it from now on.
    pub fn replace_key(&mut self, chain: ChainId, member_index: u8, seed: [u8; 32]) -> KeyChange {
        let kind = ChangeKind::Current {
            previous_change_height: None,
        };
        self.make_change(chain, member_index, seed, kind)
    }

    /// Like [`Self::replace_key`] in release 0.3.0. It sets [`Self::has_legacy_votes`].
    pub fn replace_legacy_key(
        &mut self,
        chain: ChainId,
        member_index: u8,
        seed: [u8; 32],
        first_view: u64,
    ) -> KeyChange {
        self.has_legacy_votes = true;
        self.make_change(chain, member_index, seed, ChangeKind::Legacy { first_view })
    }

    /// Like [`Self::replace_key`], with a change of any `kind`.
    pub fn make_change(
        &mut self,
        chain: ChainId,
        member_index: u8,
        seed: [u8; 32],
        kind: ChangeKind,
    ) -> KeyChange {
        let mut change = KeyChange {
            chain,
            member_index,
            public_key: SigningKey::from_seed(&seed).public_key(),
            kind,
            approvals: Vec::new(),
        };
        let seats = self.get_seats(chain);
        let seeds = self.node_seeds.get_mut(&chain).expect("the chain exists");
        let member_index = usize::from(member_index);
        for offset in 1..=QUORUM_SIZE {
            let key = SigningKey::from_seed(&seeds[(member_index + offset) % COMMITTEE_SIZE]);
            seats.approve_change(&self.genesis, &mut change, &key);
        }
        seeds[member_index] = seed;
        self.key_changes.push(change.clone());
        change
    }

    /// Gives `header` block version 4.
    pub fn upgrade_header(&self, header: &mut Header) {
        header.version = BlockVersion::V4;
        header.extension = Some(Box::new(HeaderExtension {
            stamp: ConfigurationStamp::from_genesis(&self.genesis),
            recovery: Default::default(),
            ledger_offset_ms: 0,
            draining_shards: Vec::new(),
            configuration: None,
        }));
    }

    /// Returns a verifier with the newest network file.
    pub fn create_tracker(&self) -> CommitteeTracker {
        CommitteeTracker::new(self.genesis.clone(), &self.key_changes)
    }

    /// Finalizes `header` with a quorum.
    pub fn certify_header(&self, header: &Header) -> HeaderProof {
        HeaderProof {
            header: header.clone(),
            descendants: Vec::new(),
            certificate: self.sign_header(header, 0..QUORUM_SIZE as u8),
        }
    }

    /// Returns the vote of the member of `shard` at `signer_index` for the fence with `root`.
    pub fn sign_fence(
        &self,
        shard: ShardId,
        signer_index: u8,
        root: &Digest,
        record: Option<&RecordSummary>,
        view: u64,
    ) -> FenceVote {
        let seeds = &self.node_seeds[&ChainId::Shard(shard)];
        let key = SigningKey::from_seed(&seeds[usize::from(signer_index)]);
        FenceVote::new(
            &self.genesis,
            shard,
            root,
            record,
            view,
            |namespace, message| key.sign(namespace, message),
        )
    }

    /// Returns a fence for `nonce` with the shard's `header`, whose signers have last voted in `view`.
    pub fn build_fence(&self, nonce: &[u8; 32], view: u64, header: &Header) -> Fence {
        let (shard, _) = header.shard_summary().expect("the header is a shard's");
        let tree = NonceTree::new([nonce]);
        let sign = |index| {
            (
                index as u8,
                self.sign_fence(shard, index as u8, &tree.root(), header.last_record(), view),
            )
        };
        Fence {
            path: tree.get_path(0),
            block: FencedBlock {
                votes: std::array::from_fn(sign),
                proof: self.certify_header(header),
            },
        }
    }

    /// Finalizes the last of `blocks` with a quorum.
    pub fn certify_blocks<T: Linked>(&self, blocks: Vec<T>) -> Segment<T> {
        let last = blocks.last().expect("a segment has a block");
        Segment {
            certificate: self.certify_header(last.header()).certificate,
            blocks,
            descendants: Vec::new(),
        }
    }
}

/// Returns the Ed25519 seeds of the committee of `chain`, by signer index.
fn derive_node_seeds(seed: u64, chain: ChainId) -> Vec<[u8; 32]> {
    let mut seeds: Vec<[u8; 32]> = (0..COMMITTEE_SIZE)
        .map(|index| *derive_secret("shardnote test node", &[&encode(&(seed, chain, index))]))
        .collect();
    seeds.sort_by_cached_key(|seed| SigningKey::from_seed(seed).public_key());
    seeds
}

fn derive_treasury_key(seed: u64, shard: ShardId) -> SpendingKey {
    SpendingKey::from_seed(&derive_secret(
        "shardnote test treasury",
        &[&encode(&(seed, shard))],
    ))
}

/// Returns an output of random bytes, which no key opens.
pub fn generate_output(rng: &mut impl CryptoRng) -> Output {
    let commitment = FieldElement::generate(rng);
    Output {
        compact: CompactOutput {
            commitment,
            ephemeral_key: rng.random(),
            tag: TagSigningKey::generate(rng).sign(&commitment),
            payee_ciphertext: rng.random(),
        },
        payer_ciphertext: rng.random(),
    }
}
