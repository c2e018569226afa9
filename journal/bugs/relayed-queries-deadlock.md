# Relayed queries held the quota that their peers' queries needed

`measure_sync_cost` found it. With 93 syncs/s of 22 tag tables each, 199 of 465 syncs failed after the peers' timeout, while a third of the cores were idle.

**Cause.** A sync process sees all calls of its serving processes as one client, with 51 MiB of reserved answers, 512 reservations and 4 concurrent reads. A
wallet's query kept its reservation until the peers had answered, and a peer's query waited for one. Once wallets' queries filled the quota at two operators,
each waited for the other until a timeout. An earlier fix had separated the streams between the processes, but not this quota.

**Fix.** Calls of the process's own operator take no reservation and no read permit of that quota. The job queue bounds their answers in bytes, separately for
wallets and for peers, and refuses the excess at once.

**Test.** `relayed_queries_that_wait_for_a_peer_do_not_block_relayed_calls_of_peers`. **Cost.** Pending answers may take 1 GiB instead of 51 MiB for each operator.
