-- The `recovered` entry of each head with unknown inputs, until a complete sync has passed that head.
-- `amount` is the value of the inputs that are still unknown.
CREATE TABLE light_pending_recoveries (
    head_height INTEGER PRIMARY KEY,
    payment BLOB NOT NULL,
    amount INTEGER NOT NULL
) STRICT;

ALTER TABLE light_unknown_inputs DROP COLUMN payment_sequence;
ALTER TABLE light_unknown_inputs ADD COLUMN head_height INTEGER NOT NULL DEFAULT 0;
