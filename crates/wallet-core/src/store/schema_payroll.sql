-- The number of wages that each payroll id must pay (rule LOCK-6). The `accepted` columns describe
-- the last run in this directory, and the `saved` columns the newest payout on the ledger.
CREATE TABLE payroll_plans (
    id BLOB PRIMARY KEY,
    accepted_wage_count INTEGER,
    accepted_height INTEGER NOT NULL DEFAULT 0,
    saved_wage_count INTEGER,
    saved_height INTEGER NOT NULL DEFAULT 0
) STRICT, WITHOUT ROWID;
