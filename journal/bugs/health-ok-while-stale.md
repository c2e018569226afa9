# `/health` of a wallet stayed `ok` while the wallet was stale

- Found by: two models that tested 0.4.0.
- Symptom: with silent gateways, `/health` answered 200 for 20 to 56 epochs instead of 10.
- Cause: it returned the result of the last poll, which ended only after the timeouts of all gateways.
- Fix: it checks the age of the last fence when the request arrives. That needs no database, which may be locked.
- Test: `check_stale_till` in `till_sees_no_wage_and_charges_each_order_once`.
