# After an upgrade, a restore lost a webhook's undelivered messages

- **Finder.** A model that tested the first fix of restored webhooks.
- **Symptom.** A backup was made after the upgrade, while messages of 0.4.0 were undelivered. The restored wallet never sent them.
- **Cause.** The cursor of 0.4.0 follows the stored messages, and the reader saved it as the acknowledged position.
- **Fix.** The reader saves its start only if no message is pending. Until then, the position is the start of the history.
- **Test.** `webhook_announces_each_sale_once_across_restores`.
- **Cost.** A restore of such a backup announces every earlier payment, including those that precede the webhook.
