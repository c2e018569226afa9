"""A spend-only token finds the wages of a paid payroll with dry runs that hold many candidate rows."""
from support import *

def main():
    wages = {create_wallet(name)["address"]: amount for name, amount in [("ada", 312), ("bo", 487), ("cy", 155)]}
    create_wallet("firm", 1000)
    token = create_token("firm", "clerk", "spend")
    with serve_wallet("firm") as send_request:
        rows = [{"to": to, "amount": str(amount), "employee_name": f"Name{amount}"} for to, amount in wages.items()]
        assert get_result(send_request("/v1/payrolls", {"payments": rows, "total": "954"}, "january")) in (200, "settled")
    with serve_wallet("firm", "--approval-above 5") as send_request:
        request_count = 0
        def probe_ranges(ranges, key="january"):
            nonlocal request_count
            request_count += 1
            rows = [{"to": to, "amount": str(amount)} for to, amounts in ranges.items() for amount in amounts]
            return send_request("/v1/payrolls", {"payments": rows, "dry_run": True}, key, token)
        ranges = {to: range(1, 1025) for to in wages}
        covered_result = get_result(probe_ranges(ranges))
        print("ranges cover the wages:", covered_result, "; they do not:", get_result(probe_ranges({to: range(1, 100) for to in wages})))
        for to in wages:
            while len(ranges[to]) > 1:
                lower, upper = ranges[to][: len(ranges[to]) // 2], ranges[to][len(ranges[to]) // 2 :]
                ranges[to] = upper if get_result(probe_ranges(ranges | {to: lower})) == "paid_wage_missing" else lower
        found = [amounts[0] for amounts in ranges.values()]
        print("found", found, "actual", list(wages.values()), "request_count", request_count)
        print(json.dumps(probe_ranges(ranges))[:1500])
        print("control, unused id:", [get_result(probe_ranges({to: amounts for to in wages}, "unused")) for amounts in [range(1, 1025), range(1, 100)]])
        print("lookup", send_request("/v1/payments/january", token=token))
        print("approvals", send_request("/v1/approvals", token=create_token("firm", "boss", "approve,read")))
    return found != list(wages.values())
run_scenario(main)
