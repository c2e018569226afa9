# Nothing reported a gateway without proving keys

- **Found by** a model that tested operations.
- **Symptom.** With no `parameters/` on any gateway, a first payment failed, while no probe and no `status` had a problem.
- **Cause.** A gateway opened the keys only on request.
- **Fix.** It opens them once in each epoch, and reports the warning `no_proving_key`.
- **Test.** `reports_a_proving_key_while_it_is_missing`. It was not run without the fix.
- **Cost.** Three files are opened in each epoch. Not measured.
- **Still open.** `status` exits with 0 even if every gateway has the warning, and a damaged key is not reported.
