"""Above the limit, a spend-only token tests guesses of a sale's and a claim's amount without an id, a charge or a transaction."""
from support import *

def main():
    create_wallet("payee"), create_wallet("shop", "973.42")
    receipt, token = run_wallet("shop", "sales")["sales"][0]["receipt"], create_token("shop", "clerk", "spend")
    fund_address(run_wallet("shop", "address")["address"], 2000)
    with serve_wallet("shop") as send_request:
        rows = [{"reference": f"member-{index}", "amount": str(417 + 100 * index)} for index in range(3)]
        assert send_request("/v1/claims/secret-set/fund", {"rows": rows, "total": "1551"})["http_status"] == 200
    with serve_wallet("shop", "--approval-above 50") as send_request:
        sale_results = {guess: get_result(send_request(f"/v1/sales/{receipt}/refunds", {"to": run_wallet("payee", f"request --id i{guess} --amount {guess}")["uri"]}, "whole", token)) for guess in ["973.41", "973.42", "973.43"]}
        claim_results = {guess: get_result(send_request("/v1/claims/probe/fund", {"rows": [{"reference": "member-0", "amount": guess}], "total": guess}, token=token)) for guess in ["416", "417", "418"]}
    print(sale_results, claim_results, sep="\n")
    return len(set(sale_results.values())) == len(set(claim_results.values())) == 1
run_scenario(main)
