//! Lets the nodes of a simulation, which share one thread, verify each signature and proof once.
//!
//! The cache exists only with the feature `test-support`, and only inside `run_with_cache`.

use borsh::BorshSerialize;

#[cfg(feature = "test-support")]
thread_local! {
    static VALID_CLAIMS: std::cell::RefCell<Option<std::collections::HashSet<crate::digest::Digest>>> =
        const { std::cell::RefCell::new(None) };
}

/// Returns the result of `verify`, which tells whether all `claims` are valid. Each claim must hold
/// every input of its verification. Only valid claims are cached.
#[cfg_attr(not(feature = "test-support"), expect(unused_variables))]
pub fn verify_claims(
    claims: impl IntoIterator<Item: BorshSerialize>,
    verify: impl FnOnce() -> bool,
) -> bool {
    #[cfg(feature = "test-support")]
    if let Some(mut valid_claims) = VALID_CLAIMS.take() {
        let compute_digest =
            |claim| crate::digest::Digest(blake3::hash(&crate::encoding::encode(&claim)).into());
        let digests = Vec::from_iter(claims.into_iter().map(compute_digest));
        let is_valid = !digests.is_empty()
            && digests.iter().all(|digest| valid_claims.contains(digest))
            || verify();
        valid_claims.extend(digests.into_iter().filter(|_| is_valid));
        VALID_CLAIMS.set(Some(valid_claims));
        return is_valid;
    }
    verify()
}

/// Runs `simulate` on one network, with an empty cache for this thread.
#[cfg(feature = "test-support")]
pub fn run_with_cache<T>(simulate: impl FnOnce() -> T) -> T {
    VALID_CLAIMS.set(Some(Default::default()));
    let result = simulate();
    VALID_CLAIMS.set(None);
    result
}
