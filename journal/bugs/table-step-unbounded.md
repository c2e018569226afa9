# The root's backlog stopped all queries for 20 s

Found by a model that tested 0.4.0. After 45 s without the root at full size, no sync process answered a query for 20 s. The cause is
from the code and the counters, and was not reproduced.

**Cause.** One step appended up to 16 seals of any size, and published its leaf count at its end.

**Fix.** A step has at most 32,768 outputs, or one seal, and is published as it ends.

**Test.** `a_step_has_a_bounded_number_of_outputs_or_one_epoch`.

**Cost.** Fewer large seals are prepared in parallel; not measured. The backlog itself is not built faster.
