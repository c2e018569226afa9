# A payroll with equal sums exceeded its quote

- Found by: a model that tested the clients.
- Symptom: 465 wages of two pay grades cost one more fee than quoted. With exactly the quoted funds, 15 were paid.
- Cause: a note funds the first payout of its cost. If that was not the payout that it was split for, all later groups shifted, and the
  saved splits' notes matched none of them.
- Fix: each level is sorted by cost before it is grouped, so nodes of one cost are interchangeable.
- Test: `equal_costs_add_no_transaction`.
- Not covered: a payout whose cost equals that of a split can still take the split's note.
- Cost: a payroll of over 15 payouts that an earlier release left between two splits is merged and split again, at newly quoted fees.
