# Delayed syncs made every later sync late

Found in a full-size run with 116 syncs/s. Twenty seconds after one of 5 operators was cut off, the sync processes answered 7% of their usual queries,
with idle cores. That lasted beyond the operator's return, and 12,148 of 20,833 syncs timed out.

**Cause.** This is inferred from the counters: a window's build took 1 to 1.5 s instead of 60 ms. The cache holds about 30 windows, which is 15 s at the
peak. A sync that had lost that time to timeouts repeated its queries on a window that had left the cache. Its open page and its day's tag table
were then built again, on the threads that all other reads need, so further syncs became as old.

**Fix.** Reads of old windows run one at a time. One that has waited for an epoch fails like an expired manifest, so its wallet starts again.
A new manifest gets one of the 6 newest windows.

**Test.** `builds_of_old_windows_delay_neither_a_new_window_nor_a_cached_one` blocks the archive of a running table service.
`a_checkpoint_before_the_current_windows_gets_the_newest` covers the second rule. [A later fix](lost-operator-fails-syncs.md) exempts cached windows.

**Cost.** While other old windows are being built, a sync on a link so slow that it takes over 8 epochs at the peak may have to start again.
