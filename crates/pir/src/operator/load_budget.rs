//! Bounds the tables that all passes together load beside the cache.

use std::sync::{Condvar, Mutex};

pub(super) struct LoadBudget {
    max_byte_count: u64,
    used_byte_count: Mutex<u64>,
    has_room: Condvar,
    /// Only its holder waits for room, so small loads cannot keep a large one waiting.
    turn: Mutex<()>,
}

/// Returns its bytes when it is dropped.
pub(super) struct LoadReservation<'a> {
    budget: &'a LoadBudget,
    byte_count: u64,
}

impl LoadBudget {
    pub fn new(max_byte_count: u64) -> Self {
        Self {
            max_byte_count,
            used_byte_count: Mutex::new(0),
            has_room: Condvar::new(),
            turn: Mutex::new(()),
        }
    }

    /// Blocks until `byte_count` bytes are free, or until all are if the budget is smaller. The caller
    /// must hold no other reservation.
    pub fn reserve_bytes(&self, byte_count: u64) -> LoadReservation<'_> {
        if byte_count > 0 {
            let _turn = self.turn.lock().expect("no holder panics");
            let used = self.used_byte_count.lock().expect("no holder panics");
            let is_full = |used: &mut u64| *used > 0 && *used + byte_count > self.max_byte_count;
            *(self.has_room.wait_while(used, is_full)).expect("no holder panics") += byte_count;
        }
        LoadReservation {
            budget: self,
            byte_count,
        }
    }
}

impl Drop for LoadReservation<'_> {
    fn drop(&mut self) {
        *(self.budget.used_byte_count.lock()).expect("no holder panics") -= self.byte_count;
        self.budget.has_room.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering};

    use super::*;

    #[test]
    fn concurrent_loads_stay_within_the_budget_and_a_larger_one_runs_alone() {
        let (budget, held_byte_count) = (LoadBudget::new(100), AtomicU64::new(0));
        let load_repeatedly = |byte_count: u64| {
            for _ in 0..200 {
                let _reservation = budget.reserve_bytes(byte_count);
                let total = held_byte_count.fetch_add(byte_count, Ordering::SeqCst) + byte_count;
                std::thread::yield_now();
                held_byte_count.fetch_sub(byte_count, Ordering::SeqCst);
                assert!(total <= byte_count.max(100), "total={total}");
            }
        };
        std::thread::scope(|scope| {
            for byte_count in [30, 30, 40, 60, 100, 500] {
                scope.spawn(move || load_repeatedly(byte_count));
            }
        });
    }
}
