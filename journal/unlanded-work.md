# Work that is not in the product

Commit 8c402dd holds faster settlement and a faster path for members. CI refused it, so it is merged without its changes. Its web wallet,
its vote namespaces and its rounds have been ported since.

The branch `later-fixes` (be848ed) was lost. Its fixes concerned mechanisms that 0.4.0 replaces.

It left two faults unfixed. Seed 1580 of its simulation halted a zone, with several nodes lacking block 1; two halts of that kind were
found here and fixed. Seed 1012 stalled a shard for 12 s, probably through timeout backoff after a partial restart. At d9b5e93 the
same seed delays a shard's block by 4.4 s and two transfers to 3.8 s, and the cause is not established.

## Recoveries in the simulation

Commit 26a66fd draws repeated and interrupted recovery records in the simulation, and has a planted bug for them. It is merged without its
changes, because it has not run beside the draws of rollbacks, and its seed 72 timed out before any fault. On 18 seeds it found three
bugs, which are fixed. It did not catch the removal of the signer's check for a later vote in 8 seeds.

## Scripts that show bugs

Commit 16d06ee5 has the reports and scripts of six tests by models, in `finds/`: three of 0.4.0, and three of its fixes. It is merged without its
changes. A script takes the programs from `SHARDNOTE_BIN`, and exits with 1 while its bug exists. Those of `fix1` also need the harness of
earlier finds in `SHARDNOTE_FINDS`.
