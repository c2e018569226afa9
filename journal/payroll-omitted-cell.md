# A short CSV row paid the employee number

Found by a model that tested clients. A row without its empty bonus cell paid 10,418.00, and `1,250.00` before "Hours", or `1,250.-`,
paid 1.00.

**Cause.** The reader looked only for shifts to the right, and only where the next cell was a number that its column could not hold.

**Fix.** A short row is refused if its cells also fit the columns further right. A split is also recognized by its suffix, and by
decimal places that only the amounts of other rows have.

**Test.** `refuses_a_row_whose_amount_may_be_a_neighbouring_cell`.

**Cost.** A row that omits a last numeric cell, after two numbers, needs its trailing separator.
