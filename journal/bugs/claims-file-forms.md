# `claims fund` refused ordinary files, and accepted broken ones

Found by a model that tested 0.4.0. It refused CR line ends, a comma in a header, titles, UTF-16, Windows-1252 and most number formats,
often with a false cause. A dry run accepted a `Total` row, and an unclosed quote that dropped rows. The export wrote the reference 1001 as
`'1001`.

**Cause.** It had a reader and a rule for cells of its own.

**Fix.** That reader is deleted. `payroll-file` streams the file with the decoder and the amount parser of payrolls. References are exported
like employee numbers.

**Test.** `crates/payroll-file/tests/payroll_files/balances.rs`, which has the cases of the deleted reader's tests.

**Cost.** Two more passes over the file, for its encoding and its decimal separator. A dry run of 1 million rows takes 5.3 s of
CPU time instead of 0.9 s, in one run each on a busy machine.
