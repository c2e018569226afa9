# New directories were not synced in their parents

A model's review of 0.4.0 ran strace on `reserve keygen`, `wallet create` and `wallet backup`. None synced the parent of the directory that it had
created, so a power loss could remove a key or a backup that was reported as written.

**Fix.** The commands and the wallet create directories through one function, which syncs the parent of each new one.

**Test.** None, because no test can observe the sync. strace shows it. **Cost.** One sync for each new directory.
