"""`--yes` pays one file twice if a day or a counter before the month grows by 1. The control's day grows by 2."""
from support import *

def is_repetition_refused(client, rows, first_id, second_id):
    name = f"employer-{second_id}"
    client.create_funded_wallet(name, "3000")
    require_condition(pay_unattended(client, name, rows, first_id).exit_status == 0, "the first payroll failed")
    return pay_unattended(client, name, rows, second_id).reply.get("error_code") == "review_required"

def test_repetition(client):
    rows = build_rows(client.generate_addresses("staff", 4))
    control, *results = run_parallel(
        lambda: is_repetition_refused(client, rows, "05.01.2027", "07.01.2027"),
        lambda: is_repetition_refused(client, rows, "05.01.2027", "06.01.2027"),
        lambda: is_repetition_refused(client, rows, "run1-2027-01", "run2-2027-01"))
    require_condition(control, "the control paid twice")
    return all(results)

run_scenario(test_repetition)
