//! The two classes of transactions.
//!
//! Payouts and sweeps are *bulk*: they come in thousands from one sender, who can wait and retry.
//! All others are *retail*. See [`shardnote_protocol::transaction::Effects::is_bulk`].

/// One value for each class.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct ByClass<T> {
    pub retail: T,
    pub bulk: T,
}

impl<T> ByClass<T> {
    pub fn get_mut(&mut self, is_bulk: bool) -> &mut T {
        match is_bulk {
            true => &mut self.bulk,
            false => &mut self.retail,
        }
    }
}
