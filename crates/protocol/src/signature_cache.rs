//! Lets a root node verify each signature of a statement when it arrives, and not again inside a view.

use std::{
    collections::BTreeSet,
    sync::{Mutex, MutexGuard, PoisonError},
};

use crate::{
    digest::Digest,
    signature::{PublicKey, Signature, verify_all},
};

/// About 3 s of the signatures of 128 shards.
const GENERATION_SIZE: usize = 1 << 15;

/// Recent valid signatures. It changes the cost of a verification, and never its result.
#[derive(Debug, Default)]
pub struct SignatureCache(Mutex<[BTreeSet<Digest>; 2]>);

impl SignatureCache {
    /// Tells whether every one of `signatures` signs `message` under `namespace`.
    pub fn verify_signatures(
        &self,
        namespace: &[u8],
        message: &[u8],
        signatures: &[(PublicKey, Signature)],
    ) -> bool {
        let payload = Digest::from_value("shardnote 4 cached message", &(namespace, message));
        let compute_key =
            |entry| Digest::from_value("shardnote 4 cached signature", &(payload, entry));
        let mut entries =
            Vec::from_iter(signatures.iter().map(|&entry| (compute_key(entry), entry)));
        let generations = self.lock();
        entries.retain(|(key, _)| !generations.iter().any(|keys| keys.contains(key)));
        drop(generations);
        let (keys, unknown_signatures): (Vec<_>, Vec<_>) = entries.into_iter().unzip();
        if !keys.is_empty() && !verify_all(namespace, message, &unknown_signatures) {
            return false;
        }
        let [newer, older] = &mut *self.lock();
        newer.extend(keys);
        if newer.len() >= GENERATION_SIZE {
            *older = std::mem::take(newer);
        }
        true
    }

    fn lock(&self) -> MutexGuard<'_, [BTreeSet<Digest>; 2]> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::signature::SigningKey;

    #[test]
    fn a_cached_signature_is_valid_only_for_its_key_and_message() {
        let [key, other_key] = [1, 2].map(|byte| SigningKey::from_seed(&[byte; 32]));
        let (cache, signature) = (SignatureCache::default(), key.sign(b"a", b"b"));
        let (valid, invalid) = (
            (key.public_key(), signature),
            (other_key.public_key(), signature),
        );
        for _ in 0..2 {
            assert!(!cache.verify_signatures(b"a", b"b", &[valid, invalid]));
            assert!(cache.verify_signatures(b"a", b"b", &[valid]));
            assert!(!cache.verify_signatures(b"a", b"c", &[valid]));
            assert!(!cache.verify_signatures(b"ab", b"", &[valid]));
        }
    }
}
