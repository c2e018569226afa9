-- The fees that a shard's treasury has received, for each UTC day.
CREATE TABLE fee_income (
    day INTEGER PRIMARY KEY,
    amount INTEGER NOT NULL,
    -- Of the day's last block with a fee.
    height INTEGER NOT NULL,
    timestamp_ms INTEGER NOT NULL
) STRICT;
