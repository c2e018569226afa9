# Wallets added load to the operators that were overloaded

- Found by: a model that read every fallback of the light wallet, after waits and syncs had failed for 25 s beyond an outage at full size.
- Symptom and cause:

  | Trigger | What every affected wallet did |
  |---|---|
  | All serving processes are full, or name a peer | It asked every gateway at once, and again after each epoch |
  | A wait's sync fails | It repeated the sync after 1 or 3 epochs, however often that had failed |
  | A payment stays pending, as on a stalled shard | It ran a complete sync every 15 epochs |
  | A small call or a submission is refused | It retried after fixed delays, at the same times as the other wallets |

- Fix: one exponential backoff with jitter delays all these retries (rule RECORD-8). The first two faults of a wait have no delay, because the loss
  of one operator causes them. A pending payment probes its head, and syncs only if that is spent or its anchor has expired (rule HEAD-9).
- Test: `refused_wait_backs_off_and_then_shows_its_payment`, `failed_syncs_of_a_wait_back_off`,
  `pending_payment_causes_no_sync_while_its_head_is_unspent`.
- Cost: after an overload, a wait or a payment resumes up to 3 epochs later, and a wait's sync up to 15.
- Not changed: a wait whose next table is gone at two operators still syncs, because nothing else finds a payment in it.
- Later: a late stream [asks only two gateways](late-wait-asks-every-gateway.md) for a fence.
