"""Runs the check that the argument names. Each probes a refusal of `wallet serve`, or what a token without `read` learns."""

import pathlib
import sys

from client_support import create_wallet, run_command, run_wallet
from http_client import create_token, serve_wallet
from token_client import REFUNDS_PATH, send_request


def check_dry_run_hides_wages(payee):
    clerk = create_token("shardnote", "firm", "clerk", "spend")
    with serve_wallet("shardnote", "firm", "--approval-above", "50") as firm:
        assert "error" not in firm.pay("/v1/payrolls", "wages", {"payments": [{"to": payee, "amount": "7"}], "total": "7"})
        error_codes = []
        for amounts in [range(1, 6), range(6, 11)]:
            body = {"payments": [{"to": payee, "amount": str(amount)} for amount in amounts], "dry_run": True}
            error_codes.append(send_request(firm, clerk, "/v1/payrolls", "wages", body).get("error_code"))
        for amounts, error_code in [(["7", "1"], None), (["1", "7"], "paid_wage_missing")]:
            body = {"payments": [{"to": payee, "amount": amount} for amount in amounts], "total": "8"}
            assert send_request(firm, clerk, "/v1/payrolls", "wages", body | {"dry_run": True}).get("error_code") == error_code
            assert firm.pay("/v1/payrolls", "wages", body | {"dry_run": True})["due_total"] == "1.00"
    assert error_codes[0] == error_codes[1], f"a dry run shows which range holds the wage: {error_codes}"


def check_limit_survives_served_backup(payee):
    run_wallet("firm", "backup --to backup")
    with serve_wallet("shardnote", "backup", "--approval-above", "50") as backup:
        # The refusal follows the recomputation of the charges.
        backup.pay("/v1/payments", "test", {"to": payee, "amount": "60"}, 403)
    with serve_wallet("shardnote", "firm", "--approval-above", "50") as firm:
        assert firm.pay("/v1/payments", "first", {"to": payee, "amount": "40"})["status"] == "settled"
    assert_limit_is_used("backup", payee)


def check_limit_survives_appended_payroll(payee):
    with serve_wallet("shardnote", "firm", "--approval-above", "50") as firm:
        assert "error" not in firm.pay("/v1/payrolls", "wages", {"payments": [{"to": payee, "amount": "40"}], "total": "40"})
    other = create_wallet("other", "--shard 0")
    pathlib.Path("wages.csv").write_text(f"address,amount\n{payee},40\n{other},0.01\n")
    run_wallet("firm", "payroll wages.csv --id wages --yes --total 40.01 --allow-delay")
    run_wallet("firm", "backup --to backup")
    assert_limit_is_used("backup", other)


def check_restart_adds_no_charge(payee):
    approver = create_token("shardnote", "firm", "approver", "approve")
    run_wallet("firm", "backup --to copy")
    run_wallet("copy", f"send --to {payee} --amount 10 --id copy --allow-delay")
    with serve_wallet("shardnote", "firm", "--approval-above", "50") as firm:
        assert firm.pay("/v1/payments", "charged", {"to": payee, "amount": "20"})["status"] == "settled"
        approval_id = firm.pay("/v1/payments", "approved", {"to": payee, "amount": "100"}, 403)["approval_id"]
        firm.call("POST", "/v1/approvals/{id}/approve", key=approval_id, headers=approver)
        assert firm.pay("/v1/payments", "approved", {"to": payee, "amount": "100"})["status"] == "settled"
    with serve_wallet("shardnote", "firm", "--approval-above", "50") as firm:
        firm.pay("/v1/payments", "excess", {"to": payee, "amount": "20.01"}, 403)
        assert firm.pay("/v1/payments", "rest", {"to": payee, "amount": "20"})["status"] == "settled"


def assert_limit_is_used(directory, payee):
    run_wallet(directory, "sync")
    with serve_wallet("shardnote", directory, "--approval-above", "50") as client:
        response = send_request(client, {}, "/v1/payments", "second", {"to": payee, "amount": "20"})
    assert response.get("status") != "settled", "the API has paid 60.00 with a limit of 50.00"
    assert response["error_code"] == "approval_required", response


def check_refusal_hides_sale_amount(_payee):
    clerk = create_token("shardnote", "firm", "clerk", "spend")
    invoices = [run_wallet("payee", f"request --id guess-{amount} --amount {amount}")["uri"] for amount in [299, 300]]
    receipt = run_wallet("firm", "sales")["sales"][0]["receipt"]
    address = run_wallet("firm", "address")["address"]
    run_command(f"devnet fund --dir net --to {address} --amount 300")
    with serve_wallet("shardnote", "firm", "--approval-above", "50") as firm:
        firm.receipt = receipt
        error_codes = [send_request(firm, clerk, REFUNDS_PATH, "whole", {"to": invoice})["error_code"] for invoice in invoices]
    assert error_codes[0] == error_codes[1], f"a refusal confirms the sale's amount: {error_codes}"
    with serve_wallet("shardnote", "firm") as firm:
        firm.receipt = receipt
        wrong, exact = (send_request(firm, clerk, REFUNDS_PATH, "whole", {"to": invoice}) for invoice in invoices)
    assert (wrong["error_code"], exact["status"]) == ("amount_mismatch", "settled"), (wrong, exact)


def check_refusal_hides_claim_amount(_payee):
    clerk = create_token("shardnote", "firm", "clerk", "spend")
    pathlib.Path("balances.csv").write_text("reference,amount\nM-1,60\n")
    run_wallet("firm", "claims --id first fund balances.csv --total 60")
    with serve_wallet("shardnote", "firm", "--approval-above", "50") as firm:
        bodies = [{"rows": [{"reference": "M-1", "amount": amount}], "total": amount} for amount in ["59", "60"]]
        error_codes = [send_request(firm, clerk, "/v1/claims/{id}/fund", "guess", body)["error_code"] for body in bodies]
    assert error_codes == ["approval_required"] * 2, f"a refusal confirms the member's amount: {error_codes}"
    with serve_wallet("shardnote", "firm") as firm:
        assert send_request(firm, clerk, "/v1/claims/{id}/fund", "guess", bodies[1])["error_code"] == "review_required"


def check_server_notices_move(_payee):
    create_wallet("phone", "--shard 0 --light", 10)
    run_wallet("phone", "backup --to counter")
    with serve_wallet("shardnote", "counter") as counter:
        counter.pay("/v1/requests", "before", {"amount": "1", "new_sale": True})
        run_wallet("phone", "move --to-shard 1 --allow-delay")
        response = send_request(counter, {}, "/v1/requests", "after", {"amount": "1", "new_sale": True})
    assert response.get("error_code") == "wallet_moved", response


if __name__ == "__main__":
    create_wallet("firm", "--shard 0", 300)
    globals()[sys.argv[1]](create_wallet("payee", "--shard 0"))
