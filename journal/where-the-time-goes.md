# Where the time goes

The figures are from the [third full-size run](full-size-runs.md): 730 nodes on 130 hosts of 4 cores, 20,000 transfers/s, simulated proofs.
`scripts/sample_host.py` recorded them, and `scripts/describe_time.py` summarized 20 healthy seconds.

| Stage of a cross-shard transfer | Limit (ms) | p50; p99 | Nodes' means: half; 90%; last |
|---|---|---|---|
| Waits for its shard's block | 0 | 60; 200 | 60; 68; 111 |
| That block, until a zone block cites it | 40 | 100; 200 | 99; 108; 108 |
| The zone's block, until a seal cites it | 91 | 125; 250 | 109; 109; 109 |
| The seal, until a shard block mints it | 40 | 50; 125 | 53; 56; 59 |
| That block, until it is stored | 30 | 60; 150 | 57; 74; 111 |
