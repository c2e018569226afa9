-- One row. The earlier release has judged the payments up to this time, without recording their outputs.
CREATE TABLE limit_state (judged_until_ms INTEGER NOT NULL) STRICT;
-- The file may be a restored copy, so the time is that of its last charge or approval, 24 hours before that expires.
INSERT INTO limit_state SELECT coalesce(max(expires_at_ms) - 24 * 60 * 60 * 1000, 0)
FROM (SELECT expires_at_ms FROM charges UNION ALL SELECT expires_at_ms FROM approvals);

-- The outputs of the transactions that the limit or an approval has allowed. The history supplies the
-- charges of all other payments.
CREATE TABLE judged_outputs (commitment BLOB PRIMARY KEY, expires_at_ms INTEGER NOT NULL) STRICT, WITHOUT ROWID;
CREATE INDEX judged_outputs_by_expiry ON judged_outputs (expires_at_ms);

ALTER TABLE approvals ADD COLUMN is_whole_balance INTEGER NOT NULL DEFAULT 0;

-- The wallet's database holds the position of a started webhook. These columns hold what precedes it:
-- the payments up to `start_cursor` or `start_height`, and the requests up to `start_request_id`.
ALTER TABLE webhooks RENAME COLUMN cursor TO start_cursor;
-- It is empty for no request. NULL selects the last request at the start.
ALTER TABLE webhooks ADD COLUMN start_request_id TEXT;
-- Whether `known_events` has the events that precede the webhook.
ALTER TABLE webhooks ADD COLUMN is_started INTEGER NOT NULL DEFAULT 0;
ALTER TABLE webhooks ADD COLUMN paused_until_ms INTEGER NOT NULL DEFAULT 0;

-- From this time, a full backlog drops the message.
ALTER TABLE messages ADD COLUMN expires_at_ms INTEGER;

-- The ids of the messages about payments that are stored or delivered, or that precede the webhook.
CREATE TABLE known_events (
    webhook_id INTEGER NOT NULL REFERENCES webhooks ON DELETE CASCADE,
    message_id TEXT NOT NULL,
    PRIMARY KEY (webhook_id, message_id)
) STRICT, WITHOUT ROWID;
