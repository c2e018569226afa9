# A refused `webhook delete` erased a restored position

- **Finder.** A model that tested the first fix of restored webhooks.
- **Symptom.** After a restore, `webhook delete` answered `not_found`. The next `webhook create` skipped the sales since the backup.
- **Cause.** The position was deleted even if the webhook did not exist.
- **Fix.** Only a successful deletion deletes the position.
- **Test.** `webhook_announces_each_sale_once_across_restores`.
- **Cost.** To discard a restored position, create the webhook and then delete it.
