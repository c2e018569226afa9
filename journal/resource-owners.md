# An authenticated owner for every limit

## Problem

A review found that shares belonged to connections, which cost nothing. With 256 connections to each node and 8 invalid proofs in
each request, honest payments fell from 54/s to 1/s. Four accounts with 0.02 each filled every pool with debits that could never
execute. 1,100 idle connections hid `/ready`, and under `ulimit -n 1024` they crashed consensus. No limit was logged.

## Options

The rejected options were reasoned about and not built.

| Question | Rejected | Chosen |
|---|---|---|
| Authentication | A bearer token can be replayed, also by a Byzantine node that receives it. Client certificates, or a challenge for each connection, end at a TLS proxy. Signed timestamps fail when clocks step | A signed session that names the server, and a counter with a MAC in each request |
| A full server | A reserve of connections: the server cannot tell a probe from a flood before the first request. A second port changes every deployment | Accept, and evict from the network with the most connections. In a real overload this closes old connections instead of refusing new ones |
| A member's invalid proofs through an honest gateway | Verifying everything costs each gateway as much as one node of every shard. Screening after detection is too late: one request holds 256 proofs and the budget is 50 | A second budget for screened submissions, and one resubmission by the gateway |
| Debits out of order | Admitting only consecutive nonces. Parallel workers, rotating nodes and gossip reorder honest debits, and holding one delays the reply to its whole batch | Waiting debits count only against their source. A member can still take its operator's 512, and then only debits in order pass |

## What failed

- Leaving waiting debits out of the pool's size also made nodes repeat their gossip without a limit. A test of abbreviated blocks
  noticed it. They are now repeated only while the whole pool is small.
- The first flood through the gateway had 8 proofs in each request. Screening began before any node's budget was exhausted, so it did
  not test the second budget. With 64 in each request, the nodes refused 190 unscreened transactions and no screened one.

## Result

`shardnote-bench flood --seconds 3 --request-count 200000 --epoch-ms 1000`, one run on 32 cores at a load average of 85. Honest
proofs were simulated, and nodes verified all proofs. Of 287,528 invalid proofs on 2,560 connections, the ten nodes verified 2,272.
All 720 honest payments settled within 674 ms, and none was refused. The review's figures above come from another workload.

## Details as of release 0.4.0

### Quotas

Each request counts against one owner, and no owner can take another's requests, bytes or reads.

| Owner | Requests | Quota |
|---|---|---|
| Each operator | Those with a valid session | 100,000 requests/s, 16,384 in progress, and an equal part of a second `max_buffered_bytes`, at least 8 MiB |
| Probes, for each address | `/health`, `/serving`, `/ready`, `/metrics`, `GetStatus`, `GetHealth`, `GetChallenge`, TLS handshakes | 200 requests/s, or a twentieth of `client_requests_per_second` if that is more |
| Unauthenticated clients of a gateway, for each address | All others | [`[limits]`](gateway.md#limits) |
| All unauthenticated clients of a node together | All others | 100,000 requests/s, 16,384 in progress, 1,024 connections and 64 MiB |

A request of a gateway's own operator may name another client in `shardnote-relayed-client`, and then counts against that client. The
roles use it, and the service `Ingest`, among themselves.

### Connections

A process raises its soft limit of open files to the hard one. It reserves 512 descriptors on a node, and on a gateway 256 plus
one for each server of the network. API connections leave half of the rest free, up to 2,048, and are at most `max_connections`.

A full server still accepts each connection, and closes another of the IPv4 address or IPv6 /48 that holds the most, an old idle
one first. Connections that an operator has used are exempt, up to an equal part of half the capacity. A connection without a request
is closed after 10 s.
