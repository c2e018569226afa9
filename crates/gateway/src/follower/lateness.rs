//! Tells a gateway that is overloaded from one whose sources are slow: then most chains are late at once.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

/// Fewer chains can all have slow sources, and their further streams cost little.
const MIN_LATE_CHAIN_COUNT: usize = 8;

/// The followers of one process.
#[derive(Default)]
pub struct ChainLateness {
    chain_count: AtomicUsize,
    /// The chains whose last block was late.
    late_count: AtomicUsize,
}

/// One chain's part of [`ChainLateness`].
pub struct LatenessFlag {
    chains: Arc<ChainLateness>,
    is_late: bool,
}

impl LatenessFlag {
    pub fn new(chains: Arc<ChainLateness>) -> Self {
        chains.chain_count.fetch_add(1, Ordering::Relaxed);
        Self {
            chains,
            is_late: false,
        }
    }

    pub fn set_late(&mut self, is_late: bool) {
        match (std::mem::replace(&mut self.is_late, is_late), is_late) {
            (false, true) => _ = self.chains.late_count.fetch_add(1, Ordering::Relaxed),
            (true, false) => _ = self.chains.late_count.fetch_sub(1, Ordering::Relaxed),
            _ => {}
        }
    }

    pub fn is_process_overloaded(&self) -> bool {
        self.chains.is_process_overloaded()
    }
}

impl ChainLateness {
    /// A lost site makes at most 3 of 10 sources fail, so it does not count as an overload.
    pub fn is_process_overloaded(&self) -> bool {
        let late_count = self.late_count.load(Ordering::Relaxed);
        late_count >= MIN_LATE_CHAIN_COUNT
            && 2 * late_count > self.chain_count.load(Ordering::Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn process_is_overloaded_while_most_of_many_chains_are_late() {
        for (chain_count, late_count, expected) in [(4, 4, false), (73, 36, false), (73, 37, true)]
        {
            let chains = Arc::<ChainLateness>::default();
            let mut flags =
                Vec::from_iter((0..chain_count).map(|_| LatenessFlag::new(chains.clone())));
            for (index, flag) in flags.iter_mut().enumerate() {
                [true, true, index < late_count]
                    .into_iter()
                    .for_each(|is_late| flag.set_late(is_late));
            }
            assert_eq!(
                flags[0].is_process_overloaded(),
                expected,
                "late_count={late_count}"
            );
        }
    }
}
