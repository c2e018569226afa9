# A memo was sent as its internal value

Found by a model that tested payroll files. A date was sent as `46419`, and an uncomputed formula as `=`.

**Cause.** The memo ignored the kind of its cell.

**Fix.** Only text and plainly displayed numbers are memos; any other cell is refused with its reference.

**Test.** `refuses_a_memo_whose_displayed_text_is_unknown`.

**Cost.** Such a memo must be entered as text.
