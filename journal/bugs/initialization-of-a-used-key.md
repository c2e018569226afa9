# `node --initialize` declared that a key had never voted, although it had

- **Found by** a model that compiled the caveats of the manual of 0.4.0.
- **Symptom.** After the loss of a log, the command wrote an empty one. The node then counted as a witness, and could sign twice. On enough nodes that replaced the history.
- **Cause.** Its only check was that no log existed.
- **Fix.** Rule LOG-8: it writes no log if the data directory has a block, or if a gateway, a member or a node of a citing chain proves one. It still succeeds, because the late operators of a new chain run it too, and their nodes join as after a lost log.
- **Test.** `check_replaced_history`, once with only the servers and once with only the data directory as evidence.
- **Cost.** The command takes up to 5 s. A node that is initialized after its chain's first block needs 7 running voters to join.

| Other option | Why not |
|---|---|
| A node without votes marks its log as lost when a start shows any certificate | A new chain would halt if 3 of its first 7 nodes fail before the last 3 start, although 7 run |
| A one-time token beside a new key | A backup of the directory or a Kubernetes secret keeps the token too |
| Refuse while any source is silent | Every source of a new network is silent |

**What remains.** If the data directory is empty and no holder of a block answers, the command sees exactly what it sees in a new network. Rule START-1 still stops these nodes if a holder answers at their start. Otherwise they sign a second history, which gateways report as `archive_conflict`. `check_replaced_history` shows that too.
