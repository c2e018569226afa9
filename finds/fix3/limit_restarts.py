"""After 40.00 of a limit of 50.00, two restores let the API pay another 20.00 without an approval."""
from support import *

def main():
    payee, other = (create_wallet(name)["address"] for name in ["payee", "other"])
    create_wallet("firm", 300)
    def probe_limit(directory):
        with serve_wallet(directory, "--approval-above 50") as send_request:
            result = get_result(send_request("/v1/payments", {"to": other, "amount": "20"}, f"probe-{directory}"))
        print(directory, result)
        return result
    for name in ["control", "tested-backup"]:
        run_wallet("firm", f"backup --to {name}")
    with serve_wallet("tested-backup", "--approval-above 50"):
        time.sleep(3)
    with serve_wallet("firm", "--approval-above 50") as send_request:
        assert "error" not in send_request("/v1/payrolls", {"payments": [{"to": payee, "amount": "40"}], "total": "40"}, "wages")
    assert probe_limit("control") == "approval_required"
    run_wallet("firm", "backup --to control-without-command")
    assert probe_limit("control-without-command") == "approval_required"
    Path("wages.csv").write_text(f"address,amount\n{payee},40\n{other},0.01\n")
    run_wallet("firm", "payroll wages.csv --id wages --yes --total 40.01")
    run_wallet("firm", "backup --to appended-by-command")
    return {probe_limit("appended-by-command"), probe_limit("tested-backup")} == {"approval_required"}
run_scenario(main)
