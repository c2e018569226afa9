//! Requests a manifest, and checks it against the peers' attestations and the certified frontier.

use std::{
    ops::Range,
    sync::{Arc, OnceLock},
};

use rand::CryptoRng;
use shardnote_protocol::{
    chain::ShardId,
    digest::Digest,
    encoding::encode,
    field::FieldElement,
    poseidon::Domain,
    tree::{Frontier, get_empty_node},
};

use super::{Call, Exchange, Operators, QueryError, QueryKeys, decode_reply, rows::Payloads};
use crate::{
    manifest::{Cursor, ManifestContents, ManifestId, Scope, TagTable},
    messages::{ManifestReply, ManifestRequest, ManifestSubject, Method, PEER_COUNT},
    range_tree::RangeTree,
    table::{NOTE_ROW_SIZE, PAYER_ROW_SIZE},
};

/// Bounds the calls of one read. It is 2^32 rows in the standard geometry.
const MAX_SPAN_COUNT: u64 = 1 << 12;

/// A manifest that the entry gateway and 3 peers agree on.
pub(super) struct AttestedManifest {
    pub id: ManifestId,
    pub contents: ManifestContents,
    pub digest: Digest,
    peer_heights: [u64; PEER_COUNT],
    page_siblings: Vec<FieldElement>,
}

/// One `GetManifest` call.
pub(super) struct ManifestCall {
    subject: ManifestSubject,
    home_shard: ShardId,
    keys: Option<QueryKeys>,
}

/// The certified receipt tree, as far as a manifest reveals it.
pub(super) struct MintedTree {
    pub frontier: Frontier,
    /// The levels above the manifest's complete minted pages, if it has any.
    pub upper_tree: Option<RangeTree>,
}

/// The verified description of the tables of one scope. Its methods start the queries.
pub struct Manifest {
    pub(super) attested: AttestedManifest,
    pub(super) home_shard: ShardId,
    pub(super) minted_tree: Arc<MintedTree>,
    /// For each tag table, its rows once it has been sent whole.
    pub(super) whole_tag_tables: Vec<OnceLock<Payloads>>,
}

/// Reads a [`Manifest`] in one call.
pub struct ManifestExchange {
    call: ManifestCall,
    frontier: Frontier,
    manifest: Option<Manifest>,
}

impl ManifestCall {
    pub fn new(subject: ManifestSubject, home_shard: ShardId) -> Self {
        Self {
            subject,
            home_shard,
            keys: None,
        }
    }

    pub fn create_call(
        &mut self,
        operators: &Operators,
        rng: &mut impl CryptoRng,
    ) -> Result<Call, QueryError> {
        let (keys, peers) = operators.generate_keys(rng)?;
        self.keys = Some(keys);
        Ok(Call {
            method: Method::GetManifest,
            request: encode(&ManifestRequest {
                subject: self.subject,
                home_shard: self.home_shard,
                peers,
            }),
        })
    }

    pub fn verify_reply(&mut self, reply: &[u8]) -> Result<AttestedManifest, QueryError> {
        let keys = self.keys.take().ok_or(QueryError::InvalidReply)?;
        let ManifestReply {
            id,
            contents,
            page_siblings,
            attestations,
        } = decode_reply(reply)?;
        let digest = contents.compute_digest();
        // Each key is used for one comparison, so that need not take constant time.
        let is_attested = keys.iter().zip(attestations).all(|(key, attestation)| {
            key.create_attestation(id, digest, self.home_shard, attestation.height) == attestation
        });
        if !is_attested || !self.is_well_formed(id, &contents) {
            return Err(QueryError::InvalidReply);
        }
        Ok(AttestedManifest {
            id,
            contents,
            digest,
            peer_heights: attestations.map(|attestation| attestation.height),
            page_siblings,
        })
    }

    fn is_well_formed(&self, id: ManifestId, contents: &ManifestContents) -> bool {
        let ManifestContents {
            geometry, pages, ..
        } = contents;
        if !geometry.is_valid() {
            return false;
        }
        let row_size = id.payer_shard.map_or(NOTE_ROW_SIZE, |_| PAYER_ROW_SIZE);
        let end_page = contents.first_page.saturating_add(pages.len() as u64);
        id == self
            .subject
            .derive_id(self.home_shard, geometry.page_size(), id.window_end)
            && id.window_end >= self.subject.min_leaf_count()
            && end_page <= id.minted_page_count + 1
            && pages
                .iter()
                .all(|page| page.table.row_size as usize == row_size)
            && count_rows(contents) <= MAX_SPAN_COUNT * u64::from(geometry.span_row_count)
            && contents.tag_tables.iter().all(|table| {
                let span_count = table.info.row_count.div_ceil(geometry.span_row_count);
                table.info.is_valid(table.hasher())
                    && u32::from(table.distance_bit_count) <= u32::BITS
                    && (1..=MAX_SPAN_COUNT).contains(&span_count.into())
            })
    }
}

fn count_rows(contents: &ManifestContents) -> u64 {
    (contents
        .pages
        .iter()
        .map(|page| u64::from(page.table.row_count)))
    .sum()
}

impl MintedTree {
    /// Rule LIGHT-3: returns `None` unless the complete minted pages of `manifest` are those of
    /// the tree with `frontier`.
    fn verify_pages(manifest: &AttestedManifest, frontier: &Frontier) -> Option<Self> {
        let ManifestContents {
            geometry,
            first_page,
            pages,
            ..
        } = &manifest.contents;
        let page_count = manifest.id.minted_page_count;
        let minted_pages = (*first_page..page_count).zip(pages);
        let page_roots: Vec<_> = minted_pages.map(|(_, page)| page.root).collect();
        let mut upper_tree = None;
        if !page_roots.is_empty() || !manifest.page_siblings.is_empty() {
            let page_depth = geometry.page_depth.into();
            let expected_tree = RangeTree::from_range(
                geometry.get_upper_shape(page_count + 1),
                page_count,
                vec![get_empty_node(Domain::TreeNode, page_depth)],
                &frontier.levels()[page_depth..].concat(),
            )?;
            let shape = geometry.get_upper_shape(page_count);
            let tree =
                RangeTree::from_range(shape, *first_page, page_roots, &manifest.page_siblings);
            upper_tree = Some(tree.filter(|tree| tree.root == expected_tree.root)?);
        }
        Some(Self {
            frontier: frontier.clone(),
            upper_tree,
        })
    }
}

impl ManifestExchange {
    /// `receipt_frontier` is that of a verified checkpoint of `home_shard`. For [`Scope::Tail`], the
    /// checkpoint's local tree replaces the receipt tree, here and in the manifest's methods.
    pub fn new(scope: Scope, home_shard: ShardId, receipt_frontier: &Frontier) -> Self {
        let subject = ManifestSubject::Notes {
            scope,
            minted_leaf_count: receipt_frontier.leaf_count(),
        };
        Self {
            call: ManifestCall::new(subject, home_shard),
            frontier: receipt_frontier.clone(),
            manifest: None,
        }
    }
}

impl Exchange for ManifestExchange {
    type Output = Manifest;

    fn create_call(
        &mut self,
        operators: &Operators,
        rng: &mut impl CryptoRng,
    ) -> Result<Option<Call>, QueryError> {
        (self
            .manifest
            .is_none()
            .then(|| self.call.create_call(operators, rng)))
        .transpose()
    }

    fn accept_reply(&mut self, reply: &[u8]) -> Result<(), QueryError> {
        let attested = self.call.verify_reply(reply)?;
        let minted_tree = MintedTree::verify_pages(&attested, &self.frontier);
        self.manifest = Some(Manifest {
            minted_tree: Arc::new(minted_tree.ok_or(QueryError::InvalidReply)?),
            whole_tag_tables: vec![OnceLock::new(); attested.contents.tag_tables.len()],
            home_shard: self.call.home_shard,
            attested,
        });
        Ok(())
    }

    fn finish(self) -> Result<Manifest, QueryError> {
        self.manifest.ok_or(QueryError::Incomplete)
    }
}

impl Manifest {
    /// Returns each peer's authenticated height of the home shard.
    pub fn peer_heights(&self) -> [u64; PEER_COUNT] {
        self.attested.peer_heights
    }

    /// Tells whether the tables reach the minted leaf count. Otherwise the manifest of
    /// [`Self::next_cursor`] continues this one.
    pub fn is_complete(&self) -> bool {
        self.attested.contents.is_complete
    }

    /// Returns the scope that the wallet has requested.
    pub fn scope(&self) -> Scope {
        self.attested.id.scope
    }

    /// Returns the cursor after every tag table has been read.
    pub fn next_cursor(&self) -> Cursor {
        self.attested.contents.next_cursor
    }

    /// Returns the minted leaves of the manifest's pages.
    pub fn leaf_range(&self) -> Range<u64> {
        let contents = &self.attested.contents;
        let leaf_count = self.minted_tree.frontier.leaf_count();
        let get_start = |page: u64| leaf_count.min(page * contents.geometry.page_size());
        get_start(contents.first_page)..get_start(contents.first_page + contents.pages.len() as u64)
    }

    /// Returns the tag tables by day and within a day by page, and then the window.
    pub fn tag_tables(&self) -> &[TagTable] {
        &self.attested.contents.tag_tables
    }

    /// Returns the number of note rows of all pages.
    pub fn note_row_count(&self) -> u64 {
        count_rows(&self.attested.contents)
    }
}
