//! Marshal's archives of finalized blocks and certificates, backed by the node's own store.
//!
//! What marshal puts here stays in memory until the finalizer writes it together with the state.
//! That is safe although marshal expects a sync, because the log holds every block that this node
//! has voted for until the store has synced it (rule LOG-3).

use super::{
    Digest, Finalization, Scheme,
    block::{ConsensusBlock, convert_digest, convert_to_finalization},
};
use crate::{
    chain::{FinalizedChain, Head},
    watch::Watch,
};
use commonware_consensus::{
    marshal::store::{Blocks, Certificates},
    types::Height,
};
use commonware_cryptography::ed25519::PublicKey;
use commonware_storage::archive::Identifier;
use commonware_utils::ordered::Set;
use shardnote_protocol::{block::Block, certificate::Certificate};
use shardnote_store::StoreError;
use std::{collections::BTreeMap, sync::Arc};

/// How many stored blocks marshal can serve to peers. A peer that is further behind catches up
/// through the recovery channel.
const SERVED_BLOCK_COUNT: u64 = 128;

#[derive(Clone)]
pub(super) struct MarshalArchive {
    pub scheme: Scheme,
    chain: FinalizedChain,
    committee: Arc<Set<PublicKey>>,
    contents: Arc<Watch<Contents>>,
}

#[derive(Default)]
struct Contents {
    stored_height: u64,
    /// The block at `stored_height`, which is the parent of the next proposals. Marshal never fetches it
    /// twice, so a lookup that fails in a damaged history would withhold every later vote.
    head_block: Option<Arc<ConsensusBlock>>,
    /// The finalized blocks above `stored_height`, possibly with gaps.
    pending_blocks: BTreeMap<u64, Arc<ConsensusBlock>>,
    /// The heights of the pending and the served blocks.
    heights: BTreeMap<Digest, u64>,
    finalizations: BTreeMap<u64, Finalization>,
}

impl Contents {
    fn find_height(&self, identifier: Identifier<'_, Digest>) -> Option<u64> {
        match identifier {
            Identifier::Index(height) => Some(height),
            Identifier::Key(digest) => self.heights.get(digest).copied(),
        }
    }

    /// Returns the block at `height` if it is in memory.
    fn find_block(&self, height: u64) -> Option<Arc<ConsensusBlock>> {
        match height == self.stored_height {
            true => self.head_block.clone(),
            false => self.pending_blocks.get(&height).cloned(),
        }
    }

    fn has_block(&self, height: u64) -> bool {
        height <= self.stored_height || self.pending_blocks.contains_key(&height)
    }

    /// Returns the last height of the gapless run that contains `height`.
    fn find_run_end(&self, height: u64) -> Option<u64> {
        let mut end = self.has_block(height).then_some(height)?;
        end = end.max(self.stored_height);
        while self.has_block(end + 1) {
            end += 1;
        }
        Some(end)
    }

    fn last_height(&self) -> u64 {
        let last_pending = self.pending_blocks.last_key_value();
        last_pending.map_or(self.stored_height, |(height, _)| *height)
    }
}

/// Rule PRUNE-1. Backfill after a long outage can store a pruned block close to the head, and a peer
/// would block the node that sent it.
fn read_stored_block(
    chain: &FinalizedChain,
    height: u64,
    committee: &Set<PublicKey>,
) -> Option<Arc<ConsensusBlock>> {
    let block = (chain.read_block(height)).filter(|block| !block.body.is_pruned())?;
    Some(Arc::new(ConsensusBlock::new(Arc::new(block), committee)))
}

impl MarshalArchive {
    pub fn new(
        chain: FinalizedChain,
        head: &Head,
        scheme: Scheme,
        committee: Arc<Set<PublicKey>>,
    ) -> Result<Self, StoreError> {
        let stored_height = head.height();
        let mut contents = Contents {
            stored_height,
            head_block: read_stored_block(&chain, stored_height, &committee),
            ..Contents::default()
        };
        let mut insert_header = |height, digest, certificate: Option<&Certificate>| {
            let digest = convert_digest(digest);
            contents.heights.insert(digest, height);
            if let Some(certificate) = certificate {
                let finalization = convert_to_finalization(certificate, digest);
                contents.finalizations.insert(height, finalization);
            }
        };
        for height in stored_height.saturating_sub(SERVED_BLOCK_COUNT).max(1)..stored_height {
            if let Some(proof) = chain.read_header_proof(height) {
                let certificate = proof.descendants.is_empty().then_some(&proof.certificate);
                insert_header(height, proof.header.compute_digest(), certificate);
            }
        }
        insert_header(stored_height, head.digest, head.certificate.as_ref());
        Ok(Self {
            scheme,
            chain,
            committee,
            contents: Arc::new(Watch::new(contents)),
        })
    }

    /// Waits for a gapless run of blocks above the stored ones that ends in a certificate.
    pub async fn wait_for_run(&self) -> Vec<(Arc<Block>, Option<Certificate>)> {
        let find_run = |contents: &Contents| {
            let first_height = contents.stored_height + 1;
            let run = first_height..=contents.find_run_end(first_height)?;
            let mut certificates: BTreeMap<_, _> = (contents.finalizations.range(run))
                .filter_map(|(height, votes)| {
                    let header = &contents.pending_blocks.get(height)?.block.header;
                    Some((*height, self.scheme.convert_finalization(votes, header)?))
                })
                .collect();
            let last_height = *certificates.keys().next_back()?;
            let blocks = contents.pending_blocks.range(..=last_height);
            let entries = blocks
                .map(|(height, pending)| (pending.block.clone(), certificates.remove(height)));
            Some(entries.collect())
        };
        self.contents.wait_for(find_run).await
    }

    /// Drops the copies of blocks below `stored_height`. The store now holds the blocks up to it.
    pub fn release_blocks(&self, stored_height: u64) {
        self.contents.update(|contents| {
            let first_served_height = stored_height.saturating_sub(SERVED_BLOCK_COUNT);
            contents.head_block = contents.find_block(stored_height);
            contents.stored_height = stored_height;
            contents.pending_blocks = contents.pending_blocks.split_off(&(stored_height + 1));
            contents.finalizations = contents.finalizations.split_off(&first_served_height);
            (contents.heights).retain(|_, height| *height >= first_served_height);
        });
    }
}

impl Blocks for MarshalArchive {
    type Block = Arc<ConsensusBlock>;
    type Error = StoreError;

    async fn put(self, digest: Digest, block: &Self::Block) -> Result<Self, StoreError> {
        let height = block.block.header.height;
        self.contents.update(|contents| {
            if !contents.has_block(height) {
                contents.pending_blocks.insert(height, block.clone());
                contents.heights.insert(digest, height);
            } else if height == contents.stored_height {
                contents.head_block.get_or_insert_with(|| block.clone());
            }
        });
        Ok(self)
    }

    async fn sync(self) -> Result<Self, StoreError> {
        Ok(self)
    }

    async fn get(&self, id: Identifier<'_, Digest>) -> Result<Option<Self::Block>, StoreError> {
        let (stored_height, block) = self.contents.read(|contents| {
            let height = contents.find_height(id);
            (
                height.filter(|height| *height <= contents.stored_height),
                height.and_then(|height| contents.find_block(height)),
            )
        });
        Ok(block.or_else(|| read_stored_block(&self.chain, stored_height?, &self.committee)))
    }

    async fn prune(self, _min_height: Height) -> Result<Self, StoreError> {
        Ok(self)
    }

    fn missing_items(&self, start: Height, max_count: usize) -> Vec<Height> {
        self.contents.read(|contents| {
            (start.get().max(contents.stored_height)..contents.last_height())
                .filter(|height| !contents.has_block(*height))
                .take(max_count)
                .map(Height::new)
                .collect()
        })
    }

    fn next_gap(&self, height: Height) -> (Option<Height>, Option<Height>) {
        self.contents.read(|contents| {
            let run_end = contents.find_run_end(height.get());
            let mut later = contents
                .pending_blocks
                .range(run_end.unwrap_or(height.get()) + 1..);
            let next_start = later.next().map(|(height, _)| *height);
            (run_end.map(Height::new), next_start.map(Height::new))
        })
    }

    fn last_index(&self) -> Option<Height> {
        Some(Height::new(self.contents.read(Contents::last_height)))
    }
}

impl Certificates for MarshalArchive {
    type BlockDigest = Digest;
    type Commitment = Digest;
    type Scheme = Scheme;
    type Error = StoreError;

    async fn put(
        self,
        height: Height,
        _digest: Digest,
        finalization: &Finalization,
    ) -> Result<Self, StoreError> {
        self.contents.update(|contents| {
            let entry = contents.finalizations.entry(height.get());
            entry.or_insert_with(|| finalization.clone());
        });
        Ok(self)
    }

    async fn sync(self) -> Result<Self, StoreError> {
        Ok(self)
    }

    async fn get(&self, id: Identifier<'_, Digest>) -> Result<Option<Finalization>, StoreError> {
        Ok(self.contents.read(|contents| {
            let height = contents.find_height(id)?;
            contents.finalizations.get(&height).cloned()
        }))
    }

    async fn has(&self, height: Height) -> Result<bool, StoreError> {
        Ok((self.contents).read(|contents| contents.finalizations.contains_key(&height.get())))
    }

    async fn prune(self, _min_height: Height) -> Result<Self, StoreError> {
        Ok(self)
    }

    fn last_index(&self) -> Option<Height> {
        self.contents.read(|contents| {
            let last_height = contents.finalizations.keys().next_back();
            last_height.copied().map(Height::new)
        })
    }

    fn ranges_from(&self, from: Height) -> impl Iterator<Item = (Height, Height)> {
        let heights: Vec<_> = self.contents.read(|contents| {
            let finalizations = contents.finalizations.range(from.get()..);
            finalizations
                .map(|(height, _)| Height::new(*height))
                .collect()
        });
        heights.into_iter().map(|height| (height, height))
    }
}
