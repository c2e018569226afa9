# A section of deductions was paid as wages

Found by a model that tested fixes. The rows below a title "Deductions" were paid.

**Cause.** Only a second header ended the table. A title was listed as skipped.

**Fix.** `sections.rs` refuses the rows below a title that names deductions. In any language it also refuses a row that lists a worker
of an earlier section again, unless the title is a known earning such as "Bonus". A title in unknown words above other workers is read
as a department.

A model that tested this fix found titles with a second cell or within a repeated header, and refusals of page numbers and notes.
Both tests have those cases. A further model found that accepting such files had let deductions, cents and a tax after "Net pay"
through again. "Net salary" beside "Travel expenses" cannot be told from that tax, so it stays refused.

**Test.** `refuses_a_section_of_deductions` failed first; `reads_sections_of_other_workers_and_of_further_earnings` is the control.

**Cost.** A file that has one worker in two titled departments needs the second title deleted.
