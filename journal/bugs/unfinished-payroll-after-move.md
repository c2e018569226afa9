# The rest of a payroll had to be selected by hand after a move

- **Finder.** A model that read the code of 0.4.0.
- **Symptom.** Neither wallet continued an unfinished payroll. Its user had to compare the file with the history, and any row left in by
  mistake was paid again under the new id.
- **Cause.** The successor knew only that the id was used.
- **Fix.** It inherits a digest for each address that the payroll has paid. Under the same id it names those lines and refuses them, and
  pays the others.
- **Test.** `successor_pays_only_the_rest_of_an_unfinished_payroll`.
- **Cost.** One more digest for each paid wage of such a payroll. Claim codes, and a payroll that 0.4.0 has handed over, keep the refusal of
  the whole id.
