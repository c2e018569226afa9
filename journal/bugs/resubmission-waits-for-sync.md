# A resubmission waited for a complete sync

Found by a model that tested 0.4.0. After a power loss at full size, 51 transfers took 44 to 51 s, because syncs took 27 to 36 s.

**Cause.** The follower of a transaction awaited a sync before it submitted again, after 15 epochs and after a stream that had ended
early. A new process also submitted its stored transactions only after its sync.

**Fix.** The sync runs beside the submissions, and only ends them. After a stream that ends early, the sync gets one timeout to clear
the gateway, which could have stayed silent for as long. A sync that takes longer than a timeout also resubmits the stored
transactions.

**Test.** `resubmission_does_not_wait_for_the_sync_of_an_old_pending_payment` and
`sync_without_tables_resubmits_the_payment_of_an_earlier_process`.

**Cost.** While syncs take over 3 epochs, a conflicting or expired transaction is submitted to further gateways.
