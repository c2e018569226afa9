# Open faults of logs and key changes

Models that reviewed the node found these by reading. Each has a test that requires the failure. The designs below were only reasoned through; none was built.

| Fault | Test | What was considered |
|---|---|---|
| A log that is restored with its store goes unnoticed if no peer that answers has a later vote | `a_restored_log_is_noticed_without_a_witness` | [No fix is possible](rolled-back-machine.md#what-no-fix-can-cover) |
| The holder of an approved, abandoned key change can make gateways and wallets record it; [nodes no longer do](abandoned-key-change.md) | `an_abandoned_change_does_not_block_the_next_one` | No vote names the keys in use, so the forged certificate equals a real one. An expiry does not help: the holder can sign an old certificate. Headers must name their committee's last change, and consensus must switch keys by finalized blocks instead of views |
| A replaced key counts for up to 2^20 blocks | `a_replaced_key_is_refused_soon_after_a_quorum_has_applied_its_change` | A shorter transition halted 10 of 24 simulation seeds, because nodes that have not applied the change still certify with the old key. It needs the same header field |
| A chain cannot cite a committee that is more than 64 changes ahead of its record | `cites_a_committee_that_is_70_changes_ahead_of_the_record` | A higher limit only moves the fault. Blocks would need an entry that records changes without a certificate, which is unsafe while abandoned changes are valid |

New addresses are still not announced, so two nodes that have both moved need a current network file
(`two_moved_nodes_connect_without_a_current_network_file`).

After 4 lost logs a chain waits for its operators (`a_chain_continues_without_its_operators_after_four_lost_logs`). No automatic rule is
safe: the 4 and 3 Byzantine members may have finalized a block that no other node has seen.

A root with fewer than 7 upgraded nodes cannot correct its clock (`a_root_with_six_upgraded_nodes_corrects_its_clock`, in which nodes
that reject block version 3 stand in for release 0.2.0). A correction that both releases accept would
[revive expired payments](unpaid-after-root-correction.md).
