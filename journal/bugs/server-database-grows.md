# `api.sqlite` kept all payees and all messages about approvals

- **Found by** a model that read the code of 0.4.0.
- **Cause:** a decided approval kept up to 32 MiB of payees, and its messages ignored the limit of a webhook's backlog.
- **Fix:** an approval loses its payees 90 days after its expiry. A full backlog drops the messages of expired approvals.
- **Tests:** `expired_approval_loses_its_payees`, `full_backlog_drops_only_expired_messages`.
- **Cost:** after that, only the history has the payees. The file still grows by one small row for each decided approval and each event.
