# The moved balance counted as a sale

- Found by: a model that tried the public bug reports of other products on 0.4.0.
- Symptom: the statements of the old and the new wallet together counted the revenue twice.
- Cause: every incoming private payment but a refund was a sale.
- Fix: forwarded money is other income. Its memo starts with a MAC under the viewing key, as in 0.4.0, so an accountant's copy agrees and no
  customer can relabel a sale.
- Test: `moved_balance_is_no_sale_also_for_an_accountant`.
