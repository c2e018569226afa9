# Ordinary payroll files were refused

Found by a model that tested payroll files. An unused template row of 0, `Kitchen Total`, the Indian grouping format, and a workbook
whose main part had another name were each refused with a wrong cause.

**Cause.** A 0 counted as a total, a label had to be the whole cell, any condition made a format unreadable, and the part's name was
fixed.

**Fix.** An unlabelled 0 without an address is listed as skipped, a label may be one word of a cell, conditional sections count if they
agree, and the package's relationships name the main part.

**Test.** `reads_template_rows_named_subtotals_and_grouping_formats` and `reads_a_workbook_whose_main_part_has_another_name`.

**Cost.** None known.
