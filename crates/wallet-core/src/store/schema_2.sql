-- Version 2 adds the tables of a light wallet's schedule and backlog.

-- At most one row.
CREATE TABLE retrieval_state (
    state BLOB NOT NULL
) STRICT;

-- Earlier positions of the cursor, at which a later sync can start again.
CREATE TABLE sync_points (
    timestamp_ms INTEGER PRIMARY KEY,
    leaf_count INTEGER NOT NULL,
    receipt_frontier BLOB NOT NULL
) STRICT;
