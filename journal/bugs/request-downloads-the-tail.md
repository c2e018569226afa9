# Without the root, `request` downloaded the whole tail before it showed an invoice

- Found by: a model that reran the outage scripts of 0.4.0 after the fix of [moved-copy-issues-requests.md](moved-copy-issues-requests.md).
- Symptom: after 60 s without the root at 100 transfers/s, a light wallet on a link of 1 Mbit/s showed no invoice within 15 s.
- Cause: to notice a move, `request` and `address` ran a complete sync, which reads every unminted block of the shard.
- Fix: a move spends the head, so they look up only the tag of the next head, and sync only after a hit (rule HEAD-9). The entry gateway
  learns what the sync showed it: when the wallet last synced, and that another device has paid.
- Test: `check_for_a_move_syncs_only_after_a_payment_of_another_device`. Both outage scripts pass again.
- Cost: one query of one slot for each day since the last sync. [wallet-cpu.md](../wallet-cpu.md#the-check-for-a-move) has the options.
