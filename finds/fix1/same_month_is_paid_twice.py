"""After `2027-01`, `--yes` pays February under `2027-02-28` and again under `2027-02`. The control has no January."""
from support import *

def is_repetition_refused(client, name, addresses, has_january, first_id):
    client.create_funded_wallet(name, "3000")
    def write_month(month, base):
        return client.write_file(f"{name}-{month}.csv", [(1001 + i, n, a, f"{base + 7 * i}.00") for i, (n, a) in enumerate(zip(["Ana", "Bo", "Cy"], addresses))])
    if has_january:
        client.require_wallet(name, "payroll", write_month("a", 100), "--id", "2027-01", "--yes")
    february = write_month("b", 130)
    client.require_wallet(name, "payroll", february, "--id", first_id, "--yes")
    result = client.log_wallet(name, "payroll", february, "--id", "2027-02", "--yes", limit=200)
    log_step(f"{name}: first_id={first_id} private={client.require_wallet(name, 'balance')['private']}")
    return result.exit_status == 1

def test_repetition(client):
    addresses = client.generate_addresses("staff", 3)
    control, *results = run_parallel(
        lambda: is_repetition_refused(client, "control", addresses, False, "2027-02-28"),
        lambda: is_repetition_refused(client, "dated", addresses, True, "2027-02-28"),
        lambda: is_repetition_refused(client, "named", addresses, True, "february"))
    require_condition(control, "the control paid twice")
    return all(results)

run_scenario(test_repetition)
