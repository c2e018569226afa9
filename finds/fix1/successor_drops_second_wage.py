"""A successor calls an unsent wage paid if another wage of the payroll has paid its address.

Each employee has two rows. The control has one address for each row, and its successor names only paid lines.
"""
import re
from support import *

ROW_COUNT = 20

def has_exact_lines(client, name, rows):
    file_name = client.write_file(f"{name}.csv", rows, "Employee no,Address,Amount,Note")
    arguments = ["payroll", file_name, "--id", "2027-01", "--memo-column", "Note", "--yes"]
    client.create_funded_wallet(name, "5000", "--light")
    mnemonic = client.create_wallet(f"{name}-successor", 0)["mnemonic"]
    process = subprocess.Popen([str(client.executable), "wallet", "--dir", name, *arguments], cwd=client.root_directory, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    is_submitted = any(line.startswith("Submitted 1 of") for line in process.stderr)
    process.kill(); process.wait()
    require_condition(is_submitted, "the payroll submitted nothing")
    time.sleep(8)
    report = client.require_wallet(name, "move", "--to-dir", f"{name}-successor", stdin=mnemonic)
    paid_count = len(client.require_wallet(name, "payment", "--id", "2027-01")["parts"])
    require_condition(0 < paid_count < ROW_COUNT, f"paid_count={paid_count}")
    reply = client.log_wallet(f"{name}-successor", *arguments).reply
    if reply.get("error_code") != "inherited_id":
        return True
    ranges = re.search(r"in transit: ([-\d, ]+)", reply["error"]).group(1).split(",")
    refused_count = sum(int(text.split("-")[-1]) - int(text.split("-")[0]) + 1 for text in ranges)
    log_step(f"{name}: paid_count={paid_count} refused_count={refused_count} unpaid_wages={report['unpaid_wages']}")
    return refused_count == paid_count

def test_second_wage(client):
    addresses = client.generate_addresses("staff", ROW_COUNT)
    def build_wage_rows(rows_per_employee):
        return [(1001 + i // rows_per_employee, addresses[i // rows_per_employee], f"{100 + i}.00", ["wage", "overtime"][i % 2]) for i in range(ROW_COUNT)]
    control, result = run_parallel(lambda: has_exact_lines(client, "control", build_wage_rows(1)), lambda: has_exact_lines(client, "employer", build_wage_rows(2)))
    require_condition(control, "the control names an unpaid line")
    return result

run_scenario(test_second_wage)
