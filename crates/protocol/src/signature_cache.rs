//! The committee signatures that this process has verified lately.
//!
//! A node meets each vote several times: in a report or seal, in a progress message, and in the block that
//! cites it. Those certificates differ in their signers, so the cache holds single signatures. It changes
//! no verdict, because a batch of signatures is valid exactly if each of them is.

use std::{
    collections::HashSet,
    sync::{LazyLock, Mutex, MutexGuard, PoisonError},
};

use crate::{
    digest::Digest,
    signature::{PublicKey, Signature},
};

/// A root node verifies so many in about 8 s at the peak.
const GENERATION_SIZE: usize = 8192;

pub(crate) static SIGNATURE_CACHE: LazyLock<SignatureCache> = LazyLock::new(Default::default);

/// Holds the digests of valid signatures, in a current and a previous generation.
#[derive(Default)]
pub(crate) struct SignatureCache(Mutex<[HashSet<[u8; 32]>; 2]>);

impl SignatureCache {
    /// Tells whether all `signatures` sign `message` under `namespace`. `verify` decides that for those
    /// which the cache lacks.
    pub fn verify_uncached(
        &self,
        namespace: &[u8],
        message: &[u8],
        signatures: &[(PublicKey, Signature)],
        verify: impl FnOnce(&[(PublicKey, Signature)]) -> bool,
    ) -> bool {
        let subject = Digest::from_value("shardnote 4 cached signature", &(namespace, message));
        let compute_id = |(key, signature): &(PublicKey, Signature)| -> [u8; 32] {
            let mut hasher = blake3::Hasher::new_keyed(&subject.0);
            hasher.update(&key.0).update(&signature.0).finalize().into()
        };
        let mut entries =
            Vec::from_iter(signatures.iter().map(|entry| (compute_id(entry), *entry)));
        {
            let generations = self.lock_generations();
            entries.retain(|(id, _)| !generations.iter().any(|ids| ids.contains(id)));
        }
        if entries.is_empty() && !signatures.is_empty() {
            return true;
        }
        let (new_ids, uncached): (Vec<_>, Vec<_>) = entries.into_iter().unzip();
        if !verify(&uncached) {
            return false;
        }
        let [current, previous] = &mut *self.lock_generations();
        if current.len() >= GENERATION_SIZE {
            *previous = std::mem::take(current);
        }
        current.extend(new_ids);
        true
    }

    fn lock_generations(&self) -> MutexGuard<'_, [HashSet<[u8; 32]>; 2]> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each pair of `bytes` fills a key and a signature. Returns the verdict and the number of verified ones.
    fn check_signatures(
        cache: &SignatureCache,
        (namespace, message): (&str, &str),
        bytes: &[(u8, u8)],
        is_valid: bool,
    ) -> (bool, usize) {
        let create_entry = |&(key, value)| (PublicKey([key; 32]), Signature([value; 64]));
        let (signatures, mut count) = (Vec::from_iter(bytes.iter().map(create_entry)), 0);
        let verify = |uncached: &[_]| {
            count = uncached.len();
            is_valid
        };
        let verdict = cache.verify_uncached(
            namespace.as_bytes(),
            message.as_bytes(),
            &signatures,
            verify,
        );
        (verdict, count)
    }

    #[test]
    fn skips_only_the_signatures_of_a_valid_batch_with_equal_inputs() {
        let cache = SignatureCache::default();
        #[rustfmt::skip]
        let rows: [(_, _, &[_], _, _); 9] = [
            ("an invalid batch", ("a", "bc"), &[(1, 1), (2, 2)], false, (false, 2)),
            ("the same batch", ("a", "bc"), &[(1, 1), (2, 2)], true, (true, 2)),
            ("cached signatures", ("a", "bc"), &[(2, 2), (1, 1)], false, (true, 0)),
            ("another signer", ("a", "bc"), &[(1, 1), (3, 3)], false, (false, 1)),
            ("another key", ("a", "bc"), &[(2, 1)], false, (false, 1)),
            ("another signature", ("a", "bc"), &[(1, 2)], false, (false, 1)),
            ("another message", ("a", "b"), &[(1, 1)], false, (false, 1)),
            ("another namespace", ("b", "bc"), &[(1, 1)], false, (false, 1)),
            ("the same concatenation", ("ab", "c"), &[(1, 1)], false, (false, 1)),
        ];
        for (name, subject, bytes, is_valid, expected) in rows {
            let result = check_signatures(&cache, subject, bytes, is_valid);
            assert_eq!(result, expected, "{name}");
        }
    }

    #[test]
    fn keeps_two_generations() {
        let cache = SignatureCache::default();
        let count_verified =
            |index: usize| check_signatures(&cache, ("a", &index.to_string()), &[(1, 1)], true).1;
        (0..=2 * GENERATION_SIZE).for_each(|index| _ = count_verified(index));
        assert_eq!([GENERATION_SIZE, 0].map(count_verified), [0, 1]);
    }
}
