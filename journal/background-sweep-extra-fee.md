# A background sweep sometimes paid a needless fee

Found by CI: with `--sweep-above 8`, 11 notes were swept twice.

**Cause.** The fix for limits below 7 made each burst continue down to its random threshold, which can be half of the limit.

**Fix.** A burst ends at the limit, if that is below the inputs of one payment.

**Test.** `python_client_uses_the_http_api`, unchanged. It showed the fault only for some random thresholds.

**Cost.** None.
