//! A bounded map that forgets its oldest keys.

use shardnote_protocol::digest::Digest;
use std::collections::HashMap;

/// Holds at least the last `generation_size` insertions and at most twice as many.
pub(super) struct RecentMap<V> {
    generation_size: usize,
    current: HashMap<Digest, V>,
    previous: HashMap<Digest, V>,
}

impl<V> RecentMap<V> {
    pub fn new(generation_size: usize) -> Self {
        Self {
            generation_size,
            current: HashMap::new(),
            previous: HashMap::new(),
        }
    }

    pub fn get(&self, key: &Digest) -> Option<&V> {
        self.current.get(key).or_else(|| self.previous.get(key))
    }

    pub fn insert(&mut self, key: Digest, value: V) {
        if self.current.len() >= self.generation_size {
            std::mem::swap(&mut self.current, &mut self.previous);
            self.current.clear();
        }
        self.current.insert(key, value);
    }
}
