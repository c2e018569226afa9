-- Rule WALLET-4. With this row, the wallet reads none of its other tables.
CREATE TABLE history_conflict (
    row_id INTEGER PRIMARY KEY CHECK (row_id = 0),
    -- The wallet's newest block of its shard, which the network's history lacks.
    height INTEGER NOT NULL
);
