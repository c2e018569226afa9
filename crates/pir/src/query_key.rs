//! The key that a wallet shares with one peer for one call, and what both expand from it.

use borsh::BorshSerialize;
use hpke::{
    Deserializable, OpModeS, Serializable, aead::ExportOnlyAead, kdf::HkdfSha256,
    kem::X25519HkdfSha256,
};
use rand::CryptoRng;
use shardnote_protocol::{
    chain::{NetworkId, ShardId},
    digest::Digest,
    encoding::encode,
};
use zeroize::Zeroizing;

use crate::{
    manifest::ManifestId,
    messages::{Attestation, PublicKeyBytes, SealedKey, Span},
    records::format::{SELECTION_SIZE, TableHeader},
    shape::{Layout, Shape, read_words},
    table::xor_into,
};

pub(crate) const EXPORTER_CONTEXT: &[u8] = b"shardnote 2 query key";

/// The secret that HPKE exports (RFC 9180: base mode, X25519, HKDF-SHA256).
#[derive(Clone, Default)]
pub(crate) struct QueryKey(pub Zeroizing<[u8; 32]>);

/// Separates the streams of one key.
#[derive(BorshSerialize)]
enum Purpose {
    Selections(Span, Shape),
    Mask(Span, Shape),
    Attestation {
        manifest: ManifestId,
        shard: ShardId,
        height: u64,
    },
    RecordSelections {
        slot_count: usize,
    },
    RecordMask {
        slot_count: usize,
        header: TableHeader,
    },
}

impl QueryKey {
    /// Draws a key for the peer with `operator_key`. Returns `None` if that has small order.
    pub fn generate(
        network_id: &NetworkId,
        operator_key: PublicKeyBytes,
        rng: &mut impl CryptoRng,
    ) -> Option<(Self, SealedKey)> {
        let (encapsulated_key, context) =
            hpke::setup_sender_with_rng::<ExportOnlyAead, HkdfSha256, X25519HkdfSha256>(
                &OpModeS::Base,
                &Deserializable::from_bytes(&operator_key).ok()?,
                &network_id.0,
                rng,
            )
            .ok()?;
        let mut key = Self::default();
        context.export(EXPORTER_CONTEXT, &mut *key.0).ok()?;
        let sealed_key = SealedKey {
            operator_key,
            encapsulated_key: encapsulated_key.to_bytes().into(),
        };
        Some((key, sealed_key))
    }

    /// Every stream depends on `manifest_digest`. Otherwise an entry gateway could replay a query
    /// under two manifests, cancel the masks and learn the peer's selections.
    fn open_stream(&self, manifest_digest: Digest, purpose: Purpose) -> blake3::OutputReader {
        let input = encode(&(manifest_digest, purpose));
        blake3::Hasher::new_keyed(&self.0)
            .update(&input)
            .finalize_xof()
    }

    /// Returns the peer's selections, one after another.
    pub fn expand_selections(
        &self,
        manifest_digest: Digest,
        layout: &Layout,
        span: Span,
        shape: Shape,
    ) -> Vec<u32> {
        let mut stream = self.open_stream(manifest_digest, Purpose::Selections(span, shape));
        read_words(&mut stream, shape.selection_count() * layout.word_count())
    }

    /// Adds or removes the mask that hides the peer's answer from the entry gateway.
    pub fn apply_mask(&self, manifest_digest: Digest, span: Span, shape: Shape, answer: &mut [u8]) {
        let stream = self.open_stream(manifest_digest, Purpose::Mask(span, shape));
        xor_stream_into(answer, stream);
    }

    /// Returns the peer's selections of a standing query, which serve every record table.
    pub fn expand_record_selections(&self, slot_count: usize) -> Vec<u8> {
        let mut selections = vec![0; slot_count * SELECTION_SIZE];
        (self.open_stream(Digest::default(), Purpose::RecordSelections { slot_count }))
            .fill(&mut selections);
        selections
    }

    /// Adds or removes the mask of the peer's answer from the record table with `header`. No two
    /// tables share a mask, so a replay of the query shows the entry gateway nothing new.
    pub fn apply_record_mask(&self, slot_count: usize, &header: &TableHeader, answer: &mut [u8]) {
        let purpose = Purpose::RecordMask { slot_count, header };
        xor_stream_into(answer, self.open_stream(Digest::default(), purpose));
    }

    /// States that `manifest` resolves to `manifest_digest`, and that `shard` has reached `height`.
    pub fn create_attestation(
        &self,
        manifest: ManifestId,
        manifest_digest: Digest,
        shard: ShardId,
        height: u64,
    ) -> Attestation {
        let mut mac = [0; 16];
        let purpose = Purpose::Attestation {
            manifest,
            shard,
            height,
        };
        self.open_stream(manifest_digest, purpose).fill(&mut mac);
        Attestation { height, mac }
    }
}

fn xor_stream_into(target: &mut [u8], mut stream: blake3::OutputReader) {
    let mut mask = vec![0; target.len()];
    stream.fill(&mut mask);
    xor_into(target, &mask);
}
