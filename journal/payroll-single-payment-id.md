# A payroll counted a single payment as a wage

- **Found by:** A model that tested the shop.
- **Symptom:** `POST /v1/payrolls` accepted the key of a single payment, and did not pay the row that equalled it.
- **Cause:** The matching read every part of the id, also part 0.
- **Fix:** A payroll is refused with `payment_id_reused` if its id has a single payment and no wage.
- **Tests:** `payroll_refuses_the_id_of_a_single_payment`.
- **Cost:** None.
