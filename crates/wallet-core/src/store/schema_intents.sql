-- What only this directory knows of a payment id. `store/intents.rs` describes the columns.
CREATE TABLE intents (
    id BLOB PRIMARY KEY,
    is_shown INTEGER NOT NULL DEFAULT 0,
    is_withdrawn INTEGER NOT NULL DEFAULT 0,
    is_replaced INTEGER NOT NULL DEFAULT 0,
    whole_balance INTEGER,
    clear_signature BLOB
) STRICT, WITHOUT ROWID;
CREATE INDEX intents_with_signature ON intents (id) WHERE clear_signature IS NOT NULL;

INSERT INTO intents (id, is_shown) SELECT id, 1 FROM delivered_payments;
INSERT INTO intents (id, whole_balance) SELECT id, amount FROM whole_balance_payments WHERE TRUE
    ON CONFLICT DO UPDATE SET whole_balance = excluded.whole_balance;
INSERT INTO intents (id, is_replaced) SELECT id, 1 FROM replaced_transfers WHERE TRUE
    ON CONFLICT DO UPDATE SET is_replaced = 1;
INSERT INTO intents (id, clear_signature)
    SELECT id, clear_signature FROM payment_calls WHERE clear_signature IS NOT NULL ORDER BY sequence
    ON CONFLICT DO UPDATE SET clear_signature = excluded.clear_signature;
DROP TABLE delivered_payments;
DROP TABLE whole_balance_payments;
DROP TABLE payment_calls;
DROP TABLE assigned_ids;

-- The remaining rows name the transfer that a call of release 0.3.0 stored in place of `id`.
DELETE FROM replaced_transfers
    WHERE NOT EXISTS (SELECT 1 FROM payments WHERE payments.id = replaced_transfers.next_id);

-- A call pays `id` while its owner holds the lease `lease_id`.
CREATE TABLE running_calls (
    lease_id INTEGER PRIMARY KEY,
    id BLOB NOT NULL
) STRICT;

-- The user has stated that no order of a release before 0.3.0 will be issued again.
ALTER TABLE sync_state ADD COLUMN are_legacy_orders_closed INTEGER NOT NULL DEFAULT 0;

-- Each refund, with its payment at that time. `sequence` is from the counter of `payments`.
CREATE TABLE refund_events (
    sequence INTEGER PRIMARY KEY,
    payment BLOB NOT NULL UNIQUE
) STRICT;
INSERT OR IGNORE INTO refund_events
    SELECT (SELECT seq FROM sqlite_sequence WHERE name = 'payments') + ROW_NUMBER() OVER (ORDER BY sequence),
        payment
    FROM payments WHERE status = 'refunded';
UPDATE sqlite_sequence SET seq = MAX(seq, (SELECT COALESCE(MAX(sequence), 0) FROM refund_events))
    WHERE name = 'payments';
