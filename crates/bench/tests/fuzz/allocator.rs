//! Counts the bytes that each thread has allocated.
#![allow(unsafe_code)]

use std::{
    alloc::{GlobalAlloc, Layout, System},
    cell::Cell,
};

struct CountingAllocator;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

thread_local! {
    /// The current and the peak size since the start of a measurement.
    static SIZES: Cell<(usize, usize)> = const { Cell::new((0, 0)) };
}

// SAFETY: both methods pass their arguments to `System` unchanged, and `SIZES` never allocates.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        SIZES.with(|sizes| {
            let (size, peak_size) = sizes.get();
            let size = size.saturating_add(layout.size());
            sizes.set((size, peak_size.max(size)));
        });
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        SIZES.with(|sizes| {
            sizes.update(|(size, peak_size)| (size.saturating_sub(layout.size()), peak_size))
        });
        unsafe { System.dealloc(pointer, layout) }
    }
}

/// Returns the result of `work`, and the most bytes that it has held on this thread.
pub fn measure_peak_size<T>(work: impl FnOnce() -> T) -> (T, usize) {
    SIZES.set((0, 0));
    (work(), SIZES.get().1)
}
