-- The calls that make single payments. A call runs while its owner holds the lease `lease_id`.
-- A row with `terms` or `clear_signature` stays until its caller has the payment's result.
CREATE TABLE payment_calls (
    sequence INTEGER PRIMARY KEY,
    lease_id INTEGER NOT NULL,
    id BLOB NOT NULL,
    -- The digest of the operation, if the user chose no id.
    terms BLOB,
    -- The signature that the call gave the clear transfer `id` (rule LOCK-8).
    clear_signature BLOB
) STRICT;

-- Bytes 10 to 13 of the diversifier, which derive from a request's id (rule REQ-1).
CREATE INDEX payments_by_order ON payments (substr(address, 13, 4)) WHERE address IS NOT NULL;
