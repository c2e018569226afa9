# Two nodes that had both moved did not connect

- **Found by** a model that reviewed the node.
- **Cause.** A moved node dials its neighbors, so they need no new file. But each of two moved nodes dialed the old address of the other.
- **Fix.** Rule SEAT-9. The greeting of a connection, which 0.4.0 reads only up to the version, now carries addresses. The node that has started later
  gets the other's address from 4 members of one committee, and dials it in turn with the configured one.
- **Test.** `two_moved_nodes_connect_without_a_current_network_file`. Its nodes had listened on a port that no file named. Each now has its new address in
  its own file, as the manual says.
- **Cost.** The connection takes 5 s. A member can make its neighbors send a handshake to an address of its choice, as the owner of a host name could
  before. A proxy between nodes must give each node a file without its own address, or a restarted node dials past the proxy.

| Rejected | Reason |
|---|---|
| Signed announcements that replace the configured address | They need a sequence number that survives a wipe. And where each site's file has its own addresses, a node's own entry would replace a working one |
| The source address of a connection | It is wrong behind NAT, and lacks the port |
