-- The saved revisions of each payroll (rule LOCK-6), with the heights of their blocks.
CREATE TABLE payroll_revisions (
    id BLOB NOT NULL,
    number INTEGER NOT NULL,
    revision BLOB NOT NULL,
    height INTEGER NOT NULL,
    PRIMARY KEY (id, number)
) STRICT, WITHOUT ROWID;

-- The lanes that have spent no lock since an amendment or a cancellation (rule LOCK-11).
CREATE TABLE payroll_barriers (
    id BLOB NOT NULL,
    lane INTEGER NOT NULL,
    PRIMARY KEY (id, lane)
) STRICT, WITHOUT ROWID;

-- The wages of the newest revision if this directory has read its file, and those of the last run.
CREATE TABLE payroll_files (
    id BLOB NOT NULL,
    plan_digest BLOB NOT NULL,
    wage_digests BLOB NOT NULL,
    PRIMARY KEY (id, plan_digest)
) STRICT;

-- The file of each payroll's last run in this directory. `wage_lines` has its lines.
CREATE TABLE payroll_runs (id BLOB PRIMARY KEY, plan_digest BLOB NOT NULL) STRICT, WITHOUT ROWID;

-- The wage counts of the payrolls of release 0.3.0 and earlier. `is_saved` is 1 for the count of a
-- payout in the block at `height`, and 0 for that of a run in this directory after that block.
CREATE TABLE legacy_wage_counts (
    id BLOB NOT NULL,
    height INTEGER NOT NULL,
    is_saved INTEGER NOT NULL,
    wage_count INTEGER NOT NULL,
    PRIMARY KEY (id, height, is_saved, wage_count)
) STRICT, WITHOUT ROWID;

INSERT INTO legacy_wage_counts
    SELECT id, saved_height, 1, saved_wage_count FROM payroll_plans
    WHERE saved_wage_count IS NOT NULL;
INSERT INTO legacy_wage_counts
    SELECT id, accepted_height, 0, accepted_wage_count FROM payroll_plans
    WHERE accepted_wage_count IS NOT NULL;

-- The wages of the file with which release 0.3.0 or earlier last ran each payroll in this directory.
CREATE TABLE legacy_wages (
    id BLOB NOT NULL,
    line_number INTEGER NOT NULL,
    wage_digest BLOB NOT NULL,
    PRIMARY KEY (id, line_number)
) STRICT, WITHOUT ROWID;

INSERT INTO legacy_wages SELECT id, line_number, wage_digest FROM wage_lines;

-- A run that saved no wage has no other record of its height.
INSERT OR IGNORE INTO payroll_openings
    SELECT id, accepted_height FROM payroll_plans AS plan
    WHERE accepted_wage_count IS NOT NULL
        AND NOT EXISTS (SELECT 1 FROM payments WHERE id = plan.id AND +status != 'failed');

DROP TABLE payroll_plans;
DROP TABLE wage_persons;
DROP TABLE local_wages;
