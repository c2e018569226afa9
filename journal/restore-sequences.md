# Seeded restore sequences

Each procedure of the backup had its own test, and the bugs of 0.4.0 appeared when one followed another. `scripts/check-promises --restore-events` draws such
sequences on real processes. It is in `.ci/run-slow`, because one seed of 6 events took 3 to 11 minutes on a saturated machine, with epochs of 2 s.

The aim was 50 seeds. Seeds 3, 5, 7, 9 and 12 passed, with 10 restores. Seed 1 passed on the build before the fixes to `--from`, with an earlier form of the test.
Seeds 6 and 11 were stopped to free the machine. Seed 7 first failed by the test's mistake: it deleted the newest increment, which leaves an intact older backup.

It does not draw pruning, a slow or lying gateway, `--follow`, or a restore that undoes a key change or a growth. Its load is two wallets with real proofs.
