-- A revoked token keeps its row, so that no later token gets its id.
CREATE TABLE tokens (
    id INTEGER PRIMARY KEY,
    name TEXT NOT NULL,
    digest BLOB NOT NULL UNIQUE,
    -- A JSON array.
    scopes TEXT NOT NULL,
    created_at_ms INTEGER NOT NULL,
    revoked_at_ms INTEGER
) STRICT;
CREATE UNIQUE INDEX tokens_by_name ON tokens (name) WHERE revoked_at_ms IS NULL;

-- What the API has spent without an approval, within the last 24 hours.
CREATE TABLE charges (
    terms_digest BLOB PRIMARY KEY,
    amount INTEGER NOT NULL,
    expires_at_ms INTEGER NOT NULL
) STRICT, WITHOUT ROWID;
CREATE INDEX charges_by_expiry ON charges (expires_at_ms, amount);

CREATE TABLE approvals (
    id TEXT NOT NULL UNIQUE,
    terms_digest BLOB NOT NULL,
    path TEXT NOT NULL,
    payment_id TEXT NOT NULL,
    amount INTEGER NOT NULL,
    status TEXT NOT NULL,
    requester_id INTEGER NOT NULL,
    requested_by TEXT NOT NULL,
    decider_id INTEGER,
    decided_by TEXT,
    created_at_ms INTEGER NOT NULL,
    expires_at_ms INTEGER NOT NULL,
    payee_count INTEGER NOT NULL,
    -- A JSON array.
    payees TEXT NOT NULL
) STRICT;
CREATE INDEX approvals_by_terms ON approvals (terms_digest);
CREATE INDEX approvals_by_expiry ON approvals (expires_at_ms);

CREATE TABLE webhooks (
    id INTEGER PRIMARY KEY AUTOINCREMENT,
    name TEXT NOT NULL UNIQUE,
    url TEXT NOT NULL,
    -- A JSON array.
    events TEXT NOT NULL,
    secret BLOB NOT NULL,
    -- Payments up to this height precede the webhook.
    start_height INTEGER NOT NULL,
    -- The messages of the incoming payments up to this cursor of the feed are stored or delivered.
    cursor INTEGER NOT NULL DEFAULT 0,
    is_disabled INTEGER NOT NULL DEFAULT 0,
    last_error TEXT
) STRICT;

-- The messages that their receivers have not acknowledged.
CREATE TABLE messages (
    webhook_id INTEGER NOT NULL REFERENCES webhooks ON DELETE CASCADE,
    id TEXT NOT NULL,
    body TEXT NOT NULL,
    failure_count INTEGER NOT NULL DEFAULT 0,
    due_at_ms INTEGER NOT NULL DEFAULT 0,
    UNIQUE (webhook_id, id)
) STRICT;
CREATE INDEX messages_by_time ON messages (webhook_id, due_at_ms);
