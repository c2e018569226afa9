# A totals row with an address was paid

Found by a model that tested clients. A report that repeats the worker's address on a "Subtotal" row paid each worker twice.

**Cause.** Any row with an address was a wage, whatever its label.

**Fix.** A wage with a totals label is refused if its amount is the sum of the unlabelled wages of the file, of its address or of an
adjacent section. Refusing it is safer than skipping it, because a label can also be a name.

A label that fills its cell is refused with any amount, because totals are rounded.

**Test.** `refuses_a_totals_row_with_an_address`.

**Cost.** One more pass over the rows; not measured.
