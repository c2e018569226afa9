//! Divides the capacity of a queue among its clients.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

/// A capacity of which a client may hold no more than remains free. One client thus takes at most
/// half, and *n* clients that compete leave one part in *n* + 1 for a new one.
pub struct SharedCapacity(Arc<Mutex<Usage>>);

struct Usage {
    free_bytes: usize,
    /// By client id; no value is 0.
    held_bytes: HashMap<u64, usize>,
}

/// Returns its bytes when it is dropped.
pub struct Reservation {
    usage: Arc<Mutex<Usage>>,
    client_id: u64,
    byte_count: usize,
}

impl SharedCapacity {
    pub fn new(capacity_bytes: usize) -> Self {
        Self(Arc::new(Mutex::new(Usage {
            free_bytes: capacity_bytes,
            held_bytes: HashMap::new(),
        })))
    }

    /// Returns `None` if `byte_count` more bytes would exceed the client's share.
    pub fn reserve_bytes(&self, client_id: u64, byte_count: usize) -> Option<Reservation> {
        let mut usage = self.0.lock().expect("no update panics");
        let held_bytes = usage.held_bytes.get(&client_id).unwrap_or(&0) + byte_count;
        usage.free_bytes = (usage.free_bytes.checked_sub(byte_count))
            .filter(|&free_bytes| held_bytes <= free_bytes)?;
        usage.held_bytes.insert(client_id, held_bytes);
        Some(Reservation {
            usage: self.0.clone(),
            client_id,
            byte_count,
        })
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let mut usage = self.usage.lock().expect("no update panics");
        usage.free_bytes += self.byte_count;
        match usage.held_bytes[&self.client_id] - self.byte_count {
            0 => usage.held_bytes.remove(&self.client_id),
            held_bytes => usage.held_bytes.insert(self.client_id, held_bytes),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_client_leaves_half_of_what_is_free() {
        let capacity = SharedCapacity::new(640);
        let fill_share = |client_id| {
            std::iter::from_fn(|| capacity.reserve_bytes(client_id, 10)).collect::<Vec<_>>()
        };
        let shares = [0, 1, 2].map(fill_share);
        assert_eq!(shares.map(|share| share.len()), [32, 16, 8]);
        assert_eq!(fill_share(2).len(), 32);
    }
}
