# A payroll's open prompt repays an inherited wage

A model that tested the fixes of moves found it. A successor's prompt was open during a move, and "y" paid a wage of the old wallet's unfinished payroll again.

**Cause.** Only the plan checked the inherited wages. In the successor's own directory, the payroll's lock had stopped the move until 9752f4ca. Nothing covered another copy.

**Fix.** Every round of a run checks its due wages too.

**Test.** `plan_from_before_a_move_pays_no_inherited_wage`.
