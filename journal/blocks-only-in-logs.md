# A chain halted when its newest blocks were only in logs

- **Found by** simulation seed 5, after other fixes had changed its schedule.
- **Symptom.** Five nodes had installed snapshots, and the others then lost their unsynced blocks in a power loss. Those stayed in `catching_up` for good, 10 blocks behind.
- **Cause.** The peers that were ahead could not serve the blocks that their snapshots had skipped. The lagging nodes held them in their logs, which only consensus replays, and they start it without catching up only if at most 3 peers are ahead.
- **Fix.** If no peer serves the next block, the lag is at most 32 blocks and the log has a child of the head, the node starts consensus.
- **Test.** `blocks_that_five_peers_do_not_serve_are_restored_from_the_logs`.
- **Cost.** Such a node may vote up to 32 blocks behind, as any voting node may. Beyond that lag it still installs a snapshot.
