//! Bounds the memory that a long-running wallet keeps after its proofs.

/// glibc keeps up to 64 MiB in each arena in which a proof has run. Its default is 8 arenas for each core.
#[cfg(all(target_os = "linux", target_env = "gnu"))]
const MAX_ARENA_COUNT: i32 = 2;

/// Must precede the start of any thread, because glibc fixes its limit once it has several arenas.
#[allow(unsafe_code)]
pub fn limit_arena_count() {
    // SAFETY: `mallopt` takes two integers, and no other thread allocates yet.
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    unsafe {
        nix::libc::mallopt(nix::libc::M_ARENA_MAX, MAX_ARENA_COUNT);
    }
}
