# After 17 s without the root, the gateways collapsed

Found on the cluster, with 20,000 transfers/s, 2,500 member payments/s and the root down for 40 s. Waits and syncs worked for 15 to 20 s. Then ingest's
requests rose twentyfold, its feed fell behind, and 75,868 waits missed a settled payment. It did not recover.

**Cause.** A receiver kept 256 MiB of blocks in the order of their arrival, which was 17 s. The tables of unminted batches then read the older ones from ingest,
in every serving and sync process. Those queries could take all of ingest's cores. And an ingest process that was behind left all but 16 blocks out of an update,
which caused more queries.

**Fix.** A batch stays until 15 epochs after its seal, up to `unsealed_block_bytes`, and so do the root's last blocks. The queries of waits and of syncs get a
quarter of ingest's cores each. An update has up to 32 blocks, which is more than a full segment of a shard at the peak.

**Test.** `a_batch_stays_throughout_an_outage_of_the_root_and_until_its_seal_is_old`, whose second row is the old behaviour. The share of the cores has no test, and
the collapse was not reproduced on one machine. An outage beyond the limit, 2 minutes at the peak, causes the queries again.
