# A plain copy lacked an acknowledged request

Found by a model that tested clients, in 1 or 2 of 300 copies while a second process used the wallet.

**Cause.** Another process's read ends a passive checkpoint early, and the result was ignored.

**Fix.** The checkpoint is repeated until it is complete. The first version held the connection meanwhile, which a second model found
to block the whole server.

**Test.** `a_checkpoint_is_complete_although_another_process_was_reading` failed for both.

**Cost.** A new request waits for other processes' reads, for at most 60 s.

**Correction in 0.4.0.** A reader that stayed open, such as a backup tool, made `request` fail after 61 s although the invoice was stored.
The checkpoint now waits 0.5 s at most and never fails for a reader, because the commit is already durable in the log. Removing it was
rejected: a plain copy of a running shop's file would again lack every recent invoice, which the guide of 0.3.0 allowed.
