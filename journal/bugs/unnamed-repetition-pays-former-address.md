# A repeated payroll without names paid a former address

- **Found by** a model that tested the fixes of payrolls.
- **Symptom:** December pays address A, January's wage to B is refunded, and February pays A again. Repeating January with `--yes` from a file
  without names then paid B.
- **Cause:** a repetition was refused only on evidence that the address had changed, and each fix had added one kind of evidence. A table of
  which files have names, and which of them the directory has read, showed 30 wrong results in 52.
- **Fix:** the burden is reversed, as [the review's entry](../payroll-review.md#files-that-are-older-than-a-payroll) describes. `has_later_address` and
  the separate findings of a repetition are deleted.
- **Tests:** `former_addresses.rs` of the light wallet's tests.
- **Cost:** without names, a refunded or unsent wage needs an approval once a payroll of its staff has omitted its address.
