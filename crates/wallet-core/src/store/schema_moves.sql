-- The wallet to which this directory forwards its income (rule MOVE-1).
CREATE TABLE successor (
    row_id INTEGER PRIMARY KEY CHECK (row_id = 0),
    successor BLOB NOT NULL,
    -- 0 after a move that has saved no transaction (rule MOVE-3).
    is_active INTEGER NOT NULL
) STRICT;

-- The first day of the successor that this directory has derived for each shard (rule MOVE-2).
CREATE TABLE successor_days (shard INTEGER PRIMARY KEY, first_day INTEGER NOT NULL) STRICT;

-- The digests of the ids and payees of earlier wallets (rule MOVE-4). `is_saved` is 1 once a
-- transaction of this wallet holds the digest.
CREATE TABLE inherited_ids (digest BLOB PRIMARY KEY, is_saved INTEGER NOT NULL) STRICT, WITHOUT ROWID;

-- The keys with which earlier wallets derived the tags of their paid orders (rule MOVE-4).
CREATE TABLE inherited_order_keys (order_key BLOB PRIMARY KEY, is_saved INTEGER NOT NULL) STRICT, WITHOUT ROWID;

-- The wallets that have moved to this one (rules MOVE-5 and MOVE-6). `is_inherited` is 1 once this
-- directory has all their digests, and `is_saved` once the ledger shows the row to every copy.
CREATE TABLE predecessors (
    tag BLOB PRIMARY KEY,
    is_inherited INTEGER NOT NULL,
    is_saved INTEGER NOT NULL,
    are_orders_closed INTEGER NOT NULL DEFAULT 0
) STRICT, WITHOUT ROWID;
