# A running gateway never asked an added zone for the root's blocks

Found by a model that tested 0.4.0. With the root and the older zones down, same-shard payments failed until the gateway was restarted.

**Cause.** The zones' clients were listed once, with the root's.

**Fix.** The follower lists the zones before each choice of a fallback source.

**Test.** `the_root_lists_a_zone_that_was_added_after_its_first_use`.

**Cost.** None known.
