-- Whether the transaction that the call stored under `id` has failed (rule LOCK-9). The history
-- does not show that once another copy has paid the id.
ALTER TABLE payment_calls ADD COLUMN has_failed INTEGER NOT NULL DEFAULT 0;

-- The ids that calls in this directory have shown to the user (rule LOCK-9).
CREATE TABLE assigned_ids (id BLOB PRIMARY KEY) STRICT, WITHOUT ROWID;

-- Whether a saved payout has held the count of this directory's last run (rule LOCK-6).
ALTER TABLE payroll_plans ADD COLUMN is_published INTEGER NOT NULL DEFAULT 0;

-- `sync_state.upgraded_at_ms` is unused from this version on.
