# A view-only issuer's claims report failed for good

Found by a model that tested 0.4.0. After one redemption during any outage, it failed with `view_only` for the whole set.

**Cause.** Only the code's own wallet shows whether such a spend was refunded, and deriving the code needs the spending key.

**Fix.** A view-only wallet reports the code as `undetermined`.

**Test.** `refunded_redemption_leaves_the_code_open`.

**Cost.** The report has a new status and a new total.
