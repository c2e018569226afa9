# The rest of a payroll had to be selected by hand after a move

- **Finder.** A model that read the code of 0.4.0.
- **Symptom.** Neither wallet continued an unfinished payroll. Its user had to compare the file with the history, and any row left in by
  mistake was paid again under the new id.
- **Cause.** The successor knew only that the id was used.
- **Fix.** It inherits a digest for each paid wage. Under the same id it names those lines and refuses them, and pays the others.
- **Correction.** A model that tested the first version lost wages with it: its digests covered only addresses, so an unsent second wage was
  called paid. It also paid a wage that an amendment or a separate payment had replaced. The successor cannot see either, so such a payroll
  keeps the refusal of its whole id.
- **Test.** `successor_pays_only_the_rest_of_an_unfinished_payroll`, `successor_names_no_unsent_wage_of_a_paid_address` and
  `successor_refuses_a_payroll_whose_wage_may_be_replaced`.
- **Cost.** One more digest for each paid wage of such a payroll. Claim codes, and a payroll that 0.4.0 has handed over, keep the refusal of
  the whole id.
