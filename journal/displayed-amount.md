# The amount paid was not the amount displayed

Found by a model that tested payroll files. 125000 under `0\.00` paid 125,000.00, 50 under `\-0.00` paid 50.00, and `1250¹` paid
12,501.00.

**Cause.** A format's literals were checked only for digits, and Unicode normalization turned a superscript into a digit.

**Fix.** Literals keep their position: between digits they may only group thousands, and around them they may be no sign or multiplier.
Only ASCII and full-width digits form an amount, and a raised run of rich text becomes superscripts.

**Test.** `refuses_a_format_or_a_footnote_that_changes_the_displayed_amount`.

**Cost.** Such a cell needs another format.
