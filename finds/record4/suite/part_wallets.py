"""Single commands and their refusals, on a devnet with default settings and no server fault."""

import csv
import http.server
import json
import re
import signal
import sqlite3
import threading
import time

import openpyxl
from recorder import GATEWAYS, SOURCE, Wallet, parse_cents, run_in_parallel, run_part, wait_until


def check_ids(net):
    expect, payer, payee = net.expect, net.add_wallet("ids", 0, 100), net.add_wallet("ids-payee", 1)
    first = payer.send(payee, 5, "--id a --memo", "=1+1")
    expect("W3 W11", "a settled id pays nothing more", [first["status"], payer.send(payee, 5, "--id a --memo", "=1+1")["status"], payee.get_balance()], ["settled", "settled", "5.00"])
    expect("L20", "the payment cost exactly the fee", payer.get_balance(), "94.99")
    expect("W2", "another payee, amount or memo is refused", [payer.send(to, amount, "--id a --memo", memo).result for to, amount, memo in [(payer, 5, "=1+1"), (payee, 6, "=1+1"), (payee, 5, "x")]], ["payment_id_reused"] * 3)
    expect("W9", "cancel refuses a settled id and a request's id", [payer("cancel --id a").result, payee("request --id r --amount 1").result, payee("cancel --id r").result], ["already_paid", "ok", "incoming_id"])
    copy = payer.restore("copy")
    expect("W8", "a cancellation costs one fee, and another copy refuses the id", [payer("cancel --id b")["status"], copy.send(payee, 1, "--id b").result, copy.get_balance()], ["cancelled", "payment_cancelled", "94.98"])
    command = payer.start("send --to", payee.address, "--amount 7")
    payment_id = command.wait_for_line(r"Payment id: (\S+)")[1]
    command.wait_for_line("Saved"), command.stop()
    refusal = payer.send(payee, 7)
    expect("W4 W6", "a killed payment without an id is named, and not repeated", [refusal.result, payment_id in refusal.text, payer.send(payee, 7, "--id", payment_id)["status"], payee.get_balance()], ["interrupted_payment", True, "settled", "12.00"])
    command = payer.start("send --to", payee.address, "--amount 9 --id sigint")
    command.wait_for_line("Proving")
    reply = command.stop(signal.SIGINT)
    if reply.result == "interrupted":
        expect("W29", "`interrupted` has submitted nothing", [payer("payment --id sigint").result, payee.get_balance()], ["unknown_payment", "12.00"])
    hidden = net.run_tool("sh", "-c", f"{net.executable} wallet --dir hidden create --network {net.network_file} > /dev/full")
    expect("W29", "a mnemonic that cannot be printed leaves no wallet", [hidden.status, Wallet(net, "hidden")("balance").result], [1, "wallet_not_found"])
    payer("history --csv ids.csv").require()
    expect("W38", "a formula in a memo gets an apostrophe", "'=1+1" in sum(csv.reader((net.root_directory / "ids.csv").open()), []))
    expect("W26", "a wrong command line exits with 2, and a refusal with 1", [payer("send --bogus").status, payer.send(payee, 5000).status], [2, 1])
    expect("W37", "create and restore refuse an existing wallet", [payer(name, "--network", net.network_file, stdin=payee.mnemonic).result for name in ("create", "restore")], ["wallet_exists"] * 2)
    payer("backup --to ids-future").require()
    with sqlite3.connect(net.root_directory / "ids-future/wallet.sqlite") as database:
        database.execute("pragma user_version = 999")
    reply = Wallet(net, "ids-future")("balance")
    expect("W37 L60", "a later schema is refused and named", [reply.result, "999" in reply.text], ["unsupported_schema", True])
    stored = b"".join(path.read_bytes() for path in payer.directory.glob("wallet.sqlite*"))
    expect("W35", "another passphrase cannot spend, and the file lacks the mnemonic", [payer.send(payee, 1, environment={"SHARDNOTE_PASSPHRASE": "other"}).result, payer.mnemonic.encode()[:30] in stored], ["wrong_passphrase", False])
    viewer = payer.import_key("viewer", "import-viewing-key", payer("viewing-key")["viewing_key"])
    list_entries = lambda wallet: [(entry["id"], entry["amount"], entry["memo"], entry["status"]) for entry in wallet.list_payments()]  # noqa: E731
    expect("W36", "a viewing key shows all, and cannot spend", [list_entries(viewer), viewer.get_balance(), viewer.send(payee, 1).result], [list_entries(payer), payer.get_balance(), "view_only"])
    expect("W31", "the mnemonic restores the history", list_entries(payer.restore("late")), list_entries(payer))


def check_clear_balance(net):
    expect, payer, payee = net.expect, net.add_wallet("clear", 0, 100), net.add_wallet("clear-payee", 0)
    payer("unshield --amount 30").require()
    address = payee("address --clear")["address"]
    payer("send-clear --amount 10 --to", address).require(), payer("shield --amount 5 --id s").require(), payer("shield --amount 5 --id s")
    expect("L15 L20", "an account has both balances, and each step costs one fee", [payer("balance").select("private clear"), payee("balance").select("private clear")], [["74.99", "14.98"], ["0.00", "10.00"]])
    copy = payer.restore("copy")
    replies = run_in_parallel(lambda wallet: wallet("send-clear --amount 1 --to", address), [payer, copy])
    expect("W7", "of two copies' equal clear transfers, exactly those that succeed arrive", parse_cents(payee("balance")["clear"]), 1000 + 100 * sum(reply.status == 0 for reply in replies))
    for reply, wallet in zip(replies, [payer, copy]):
        net.write_event("note", text=f"clear transfer status={reply['status']}")
    many = net.add_wallet("many", 0)
    payer.run_payroll("address,amount,memo\n" + "".join(f"{many.address},1.00,m{index}\n" for index in range(9)), "--id n --memo-column memo --total 9 --yes").require()
    expect("W19", "a payment from 9 notes sweeps once, for one more fee", [many.send(payee, "8.50").result, many.get_balance(), len(many.list_payments(kind="sweep"))], ["ok", "0.48", 1])


def create_workbook(net, name, sheets, edit=lambda sheet: None):
    workbook = openpyxl.Workbook()
    workbook.remove(workbook.active)
    for title, rows in sheets.items():
        sheet = workbook.create_sheet(title)
        [sheet.append(row) for row in rows]
    edit(sheet)
    workbook.save(net.root_directory / name)
    return name


def check_payroll_files(net):
    expect, payer, staff = net.expect, net.add_wallet("files", 0, 10000), net.add_wallet("files-staff", 1)
    a, b, c, d = (staff("address --new")["address"] for _ in range(4))
    header, first = "Name;Account;Net pay\n", f"Ana;{a};1,50\n"
    valid = f"{header}{first}Bo;{b};2,25\n"
    run_dry = lambda text, *options: payer.run_payroll(text, "--id a --dry-run", *options)  # noqa: E731
    reply = payer.run_payroll(f"{header}{first}Bo;{b[:-4]};2,25\nCy;{c};3,00\nDi;{d};-1,00\n", "--id a --yes")
    expect("W40", "a refusal names both invalid lines, and pays no valid one", [reply.status, sorted(set(re.findall(r"line (\d+)", reply["error"] or ""))), payer.get_balance()], [1, ["3", "5"], "10000.00"])
    rows = {"bad address": f"Bo;{b[:-4]};2,25\n", "negative": f"Bo;{b};-2,25\n", "zero": f"Bo;{b};0,00\n", "repeated": first, "two addresses": f"{c};{b};2,25\n"}
    expect("W47", "invalid CSV rows are refused", {name: run_dry(header + first + row).status for name, row in rows.items()} | {"control": run_dry(valid).status}, dict.fromkeys(rows, 1) | {"control": 0})
    expect("W47", "a shifted row is refused", run_dry(f"Name,Account,Net pay\nAna,{a},1.50\nBo,{b},1,250.00\n").status, 1)
    table = [["Name", "Account", "Net pay"], ["Ana", a, 1.5], ["Bo", b, 2.25]]
    edits = {"control": lambda sheet: None, "hidden": lambda sheet: setattr(sheet.row_dimensions[3], "hidden", True), "struck": lambda sheet: setattr(sheet["C3"], "font", openpyxl.styles.Font(strike=True)),
             "formula": lambda sheet: setattr(sheet["C3"], "value", "=1+1"), "failed": lambda sheet: setattr(sheet["C3"], "value", "#REF!"), "rounded": lambda sheet: setattr(sheet["C3"], "number_format", "0")}
    expect("W47", "hidden, struck, uncalculated, failed and rounded wages of a workbook are refused", {name: payer("payroll", create_workbook(net, f"{name}.xlsx", {"Wages": table}, edit), "--id a --dry-run").status for name, edit in edits.items()}, dict.fromkeys(edits, 1) | {"control": 0})
    ambiguous = {"column": (valid.replace("Net pay", "Figure"), ["--amount-column Figure"]), "mark": (f"{header}Ana;{a};1.250\n", ["--decimal-separator comma"]),
                 "shared": (f"{header}{first}Bo;{a};2,25\n", ["--allow-shared-address"])}
    expect("W48", "an ambiguous column, decimal mark or shared address needs its option", {name: [run_dry(text).status, run_dry(text, *option).status] for name, (text, option) in ambiguous.items()}, dict.fromkeys(ambiguous, [1, 0]))
    create_workbook(net, "two.xlsx", {"Wages": table, "Salaries": table[:2]})
    encoded = f"Name,Account,Net pay,Memo\nAna,{a},1.50,一月工资\n".encode("gbk")
    expect("W48", "an ambiguous sheet or encoding needs its option", [payer("payroll two.xlsx --dry-run").status, payer("payroll two.xlsx --dry-run --sheet Wages")["total"], run_dry(encoded, "--memo-column Memo").status, run_dry(encoded, "--memo-column Memo --encoding GBK")["sample_memo"]], [1, "3.75", 1, "一月工资"])
    doubts = {"title": "Entwurf\n" + valid, "unit": "in thousands\n" + valid, "status": f"Name;Account;Net pay;Status\nAna;{a};1,50;OK\nBo;{b};2,25;Rejected\n",
              "remark": f"Name;Account;Net pay;Remark\nAna;{a};1,50;\nBo;{b};2,25;Hold until HR confirms\n", "truncation": valid + "Page 1 of 2\n"}
    expect("W46", "each doubt needs a total", {name: payer.run_payroll(text, "--id a --yes").result for name, text in doubts.items()}, dict.fromkeys(doubts, "total_required"))
    expect("W43", "another sum is refused", [payer.run_payroll(valid, "--id a --yes --total 3.76").status, payer.get_balance()], [1, "10000.00"])
    expect("W49", "a wrong totals row is refused", run_dry(valid + "Total;;9,99\n").status, 1)
    reply = payer.run_payroll("Wages January\n" + valid + "Total;;3,75\n", "--id a --yes --total 3.75 --result result.csv")
    expect("W49 W43", "a totals row is not paid, and a title is listed as skipped", [reply["total"], reply["totals_line_numbers"], len(reply["skipped_rows"] or []), staff.get_balance()], ["3.75", [5], 1, "3.75"])
    result = (net.root_directory / "result.csv").read_text()
    refusal = payer.run_payroll(valid.replace("2,25", "2,26"), "--id a --yes --result result.csv")
    expect("W56", "the result file has each wage, and a refused run renames it", [result.count("settled"), "Ana" in result and "Bo" in result, (net.root_directory / "result.previous.csv").read_text() == result], [2, True, True])
    copy = payer.restore("copy")
    expect("W51", "every copy refuses a changed or missing paid wage, and accepts reordered rows", [refusal.result, copy.run_payroll(header + first, "--id a --yes").result, copy.run_payroll(f"{header}Bo;{b};2,25\n{first}", "--id a --yes")["due_count"]], ["paid_wage_missing", "paid_wage_missing", 0])
    expect("W41", "without an id, other rows for an earlier address are refused", payer.run_payroll(f"{header}Ana;{a};1,60\n", "--yes --total 1.60").result, "ambiguous_payroll")
    versions = [f"{header}Ed;{d};{amount}\n" for amount in ("1,10", "1,20")]
    replies = run_in_parallel(lambda pair: pair[0].run_payroll(pair[1], "--approve", pair[0].run_payroll(pair[1], "--dry-run")["plan_digest"]), zip([payer, copy], versions))
    expect("W41", "two copies pay only one of two versions of a file", [sum(reply.status == 0 for reply in replies), len([entry for entry in staff.list_payments("incoming") if entry["amount"] in ("1.10", "1.20")])], [1, 1])


def check_payroll_review(net):
    expect, payer, staff = net.expect, net.add_wallet("review", 0, 10000), net.add_wallet("review-staff", 1)
    a, b, c, d = (staff("address --new")["address"] for _ in range(4))
    build_file = lambda *rows: "Employee no,Name,Account,Net pay\n" + "".join(",".join(row) + "\n" for row in rows)  # noqa: E731
    ana, bo = ("1", "Ana", a, "10.00"), ("2", "Bo", b, "20.00")
    payer.run_payroll(build_file(ana, bo), "--id 2027-01 --yes").require()
    review = lambda payroll_id, *rows: payer.run_payroll(build_file(*rows), "--dry-run --id", payroll_id).require()["review"]  # noqa: E731
    count_findings = lambda found: [len(found[key]) for key in ("joiners", "leavers", "changed_addresses", "outliers")]  # noqa: E731
    moved, raised = ("2", "Bo", d, "20.00"), ("2", "Bo", b, "100.00")
    expect("W44", "the review lists a joiner and a leaver, a changed address, an outlier, and nothing for equal rows",
           [count_findings(review("2027-02", *rows)) for rows in [(ana, ("3", "Cy", c, "15.00")), (ana, moved), (ana, raised), (ana, bo)]], [[1, 1, 0, 0], [0, 0, 1, 0], [0, 0, 0, 1], [0, 0, 0, 0]])
    expect("W44", "the review lists a respelled id and a repetition", [review(name, ana, bo)["repeats_id"] for name in ("2027-1", "again")], ["2027-01"] * 2)
    expect("W44", "the review lists two exchanged addresses", len(review("2027-02", ("1", "Ana", b, "10.00"), ("2", "Bo", a, "20.00"))["changed_addresses"]), 2)
    expect("W45", "--yes pays no changed address, even with a total, and no outlier without one", [payer.run_payroll(build_file(ana, moved), "--id 2027-02 --yes --total 30").result, payer.run_payroll(build_file(ana, raised), "--id 2027-02 --yes").result, staff.get_balance()], ["review_required", "total_required", "30.00"])
    viewer = payer.import_key("viewer", "import-viewing-key", payer("viewing-key")["viewing_key"])
    digest = viewer.run_payroll(build_file(ana, moved), "--id 2027-02 --dry-run").require()["plan_digest"]
    others = [("2027-03", moved), ("2027-02", bo), ("2027-02", ("2", "Bo", d, "20.01"))]
    expect("W42", "a digest approves no other id, address or amount", [payer.run_payroll(build_file(ana, row), "--id", name, "--approve", digest).result for name, row in others], ["plan_not_approved"] * 3)
    expect("W42 W45", "a view-only digest approves the reviewed plan", [payer.run_payroll(build_file(ana, moved), "--id 2027-02 --approve", digest).result, staff.get_balance()], ["ok", "60.00"])
    before, text = parse_cents(payer.get_balance()), "address,amount,memo\n" + "".join(f"{c},1.00,m{index}\n" for index in range(31))
    plan = payer.run_payroll(text, "--id large --memo-column memo --dry-run").require()
    payer.run_payroll(text, "--id large --memo-column memo --approve", plan["plan_digest"]).require()
    fee_cents = before - 3100 - parse_cents(payer.get_balance())
    expect("W57", "31 wages cost the fees of the plan, which are 3 and at most one split", [fee_cents, fee_cents in (3, 4)], [parse_cents(plan["fees"]), True])


def check_shop(net):
    expect, shop, customer = net.expect, net.add_wallet("shop", 1, 100), net.add_wallet("customer", 0, 100, True)
    front, counter = shop.add_till("front"), shop.add_till("counter", "--scan")
    key = shop("till add front")["till_key"]
    expect("W64", "a till costs one fee, and a repetition prints the same key", [shop("till add front")["till_key"], shop.get_balance()], [key, "99.98"])
    invoice = front("request --id o1 --amount 4 --memo tea").require()
    net.expect_range("W65", "a till's invoice expires after 120 s", invoice["expires_at_ms"] / 1000 - invoice.start, 115, 135)
    expect("W65", "a till refuses 8 days, and a standing request without --scan", [front("request --id o9 --amount 1 --expires-in 691200").status, front("request --id s --standing").result], [1, "till_needs_scan"])
    expect("W5", "a shop refuses its own invoice and its till's", [shop("send --to", uri).result for uri in (invoice["uri"], shop.issue_request("--id own --amount 1"))], ["own_invoice"] * 2)
    before = front("requests --id o1")["requests"][0]["outcome"]
    receipt = customer("send --to", invoice["uri"]).require()["receipt"]
    paid = front("requests --id o1")["requests"][0]
    expect("W58 W62", "an invoice waits, and is then paid under the payer's receipt number", [before, paid["status"], paid["outcome"], paid["receipts"]], ["wait", "paid", "paid", [receipt]])
    expect("W5", "an invoice is refused under another id", customer("send --id other --to", invoice["uri"]).result, "invoice_already_paid")
    uri = shop.issue_request("--id twice --amount 1 --memo", "x" * 60)
    customer("send --to", uri).require(), net.add_wallet("second-customer", 0, 5)("send --to", uri).require()
    expect("W58", "two payments make an invoice overpaid", shop("requests --id twice")["requests"][0]["status"], "overpaid")
    code = counter.issue_request("--id code --standing")
    code_receipt = customer.send(code, 2, "--id bun").require()["receipt"]
    expect("W67", "a sale is confirmed once, and only by its till", [till("sale --confirm --receipt", code_receipt).result for till in (counter, counter, front)], ["ok", "sale_already_confirmed", "unknown_sale"])
    expect("W63", "a till cannot spend or refund, and sees only its sales", [front.send(shop, 1).result, front("refund --receipt", receipt).result, [entry["amount"] for entry in front.list_payments()]], ["till_restricted", "till_restricted", ["4.00"]])
    late = front.issue_request("--id o2 --amount 3")
    long_uri = front.issue_request("--id", "long-order-" + "9" * 30, "--amount 1.11 --memo", "y" * 60)
    expect("W60", "an open invoice can be cancelled, and a paid one cannot", [front("cancel-request --id o2")["status"], front("cancel-request --id o1").result], ["cancelled", "request_already_paid"])
    shop.serve()
    shop("token create", "kept", "--scope read"), shop("sale --confirm --receipt", code_receipt).require(), shop("cancel-request --id own").require()
    shop("backup --to shop-backup").require(), shop.server.stop(signal.SIGTERM)
    backup = Wallet(net, "shop-backup")
    expect("W34", "a backup of a served wallet has its cancellations and confirmations, and no api.sqlite", [(backup.directory / "api.sqlite").exists(), backup("requests --id own")["requests"][0]["status"], backup("sale --confirm --receipt", code_receipt).result], [False, "cancelled", "sale_already_confirmed"])
    shop("till retire front").require()
    expect("W66", "a retired till issues nothing, and its open invoices still pay", [front("request --id o3 --amount 1").result, customer("send --to", late).result, customer("send --to", long_uri).result], ["till_retired", "ok", "ok"])
    expect("W60", "a cancelled invoice is paid late", front("requests --id o2")["requests"][0]["status"], "paid_late")
    restored = shop.restore("restored")
    replies = run_in_parallel(lambda pair: pair[0]("refund --order o1 --amount 3 --id", pair[1]), [(shop, "r1"), (restored, "r2")])
    expect("W68", "two copies cannot refund more than the sale", [sorted(str(reply.result) for reply in replies), shop("refund --order o1 --amount 1.01 --to", customer.address).result], [["ok", "refund_exceeds_sale"], "refund_exceeds_sale"])
    expect("W69", "a repetition on another copy pays nothing", [wallet("refund --receipt", code_receipt)["repeated"] for wallet in (shop, restored)], [False, True])
    expect("W67", "a till refuses a refunded sale", front("sale --confirm --receipt", receipt).result, "sale_returned")
    list_returns = lambda wallet: sorted((entry["amount"], entry["return_of"]) for entry in wallet.list_payments("incoming") if entry["return_of"])  # noqa: E731
    expect("W70", "refunds arrive on the device and on a restored one", [list_returns(customer), list_returns(customer.restore("restored"))], [[("2.00", code_receipt), ("3.00", receipt)]] * 2)
    private_receipt = customer.send(shop, 1, "--id private --no-return-address")["receipt"]
    expect("W70 W137~", "a sale without a return address needs --to", [shop("refund --receipt", private_receipt).result, shop("refund --receipt", private_receipt, "--to", customer.address).result], ["no_return_address", "ok"])
    sales = {sale["receipt"]: sale for sale in restored("sales")["sales"]}
    expect("W72 W64", "another copy lists each sale with its till and order", [len(sales), sales[receipt]["till"], sales[receipt]["request_id"], restored("sale --order", "long-order-" + "9" * 30)["amount"]], [len(shop.list_payments("incoming")), "front", "o1", "1.11"])
    list_sales = lambda wallet: [(sale["receipt"], sale["amount"], sale["returned"]) for sale in wallet("sales")["sales"]]  # noqa: E731
    expect("W73", "the mnemonic restores each sale and refund, and a till's key its sales", [list_sales(shop.restore("last")), list_sales(shop.import_key("front2", "import-till-key", key))], [list_sales(shop), list_sales(front)])
    for zone in ("UTC", "UTC+8", "-11:00", "Europe/Berlin"):
        reply = shop("statement", f"--time-zone={zone}").require()
        totals = {key: parse_cents(value) for key, value in reply["totals"].items() if isinstance(value, str)}
        expect("W71", f"the statement adds up to the balance in {zone}", [parse_cents(reply["opening_balance"]) + totals["sales"] - totals["returned"] + totals["other_income"] - totals["payments"] - totals["fees"], reply["closing_balance"], totals["returned"]], [parse_cents(shop.get_balance()), shop.get_balance(), 600])
    uri = shop.issue_request("--id o7 --amount 2")
    customer("send --to", uri).require()
    expect("W61", "other terms are refused; a copy refuses a paid id until --recover", [shop("request --id o7 --amount 3").result, restored("request --id o7 --amount 2").result, restored("request --id o7 --amount 2 --recover")["status"]], ["request_id_reused", "request_id_paid", "paid"])


def check_http(net):
    expect, store, payee = net.expect, net.add_wallet("store", 0, 1000), net.add_wallet("store-payee", 1)
    scopes = ["invoice", "read", "spend", "approve", "admin"]
    tokens = {scope: store("token create", scope.replace(",", "-"), "--scope", scope).require()["token"] for scope in [*scopes, "spend,approve"]}
    expect("W78", "a plaintext server refuses a public address", store("serve --listen 0.0.0.0:22999", timeout=20).status in (1, 2))
    store.serve("--approval-above 50")
    expect("W79", "/health needs no token, and has only a status", store.call("GET /health", None), {"status": "ok"})
    wrong = []
    for path, operations in store.call("GET /openapi.json", None).require()["paths"].items():
        for method, operation in operations.items():
            allowed = {scope for entry in operation["security"] for scope in entry["token"]}
            route = f"{method.upper()} {re.sub('{.*?}', 'x', path)}"
            for token, status in [(None, 401), ("x" * 40, 401), *[(tokens[scope], 403) for scope in scopes if scope not in allowed]] if allowed else []:
                wrong += [(route, status)] * (store.call(route, token, {} if method == "post" else None, "k").status != status)
            wrong += [(route, "scope")] * (method == "post" and bool(re.search("payments|payrolls|refunds|claims|redemptions", path)) and allowed != {"spend"})
    expect("W75 W76", "each operation of /openapi.json answers 401 without a valid token, and 403 for each other scope", wrong, [])
    expect("W76", "admin creates only invoice and read tokens", [store.call("POST /v1/tokens", tokens["admin"], {"name": f"new-{scope}", "scopes": [scope]}).result for scope in scopes], ["ok", "ok", "forbidden", "forbidden", "forbidden"])
    expect("W76", "the wallet's own token neither approves nor administers", [store.call(route).status for route in ("POST /v1/approvals/00/approve", "GET /v1/tokens")], [403, 403])
    pay = lambda key, amount, token="spend": store.call("POST /v1/payments?wait=settled", tokens[token], {"to": payee.address, "amount": amount}, key)  # noqa: E731
    replies = run_in_parallel(lambda index: pay(f"p{index}", "20.00", ["spend", "spend,approve"][index % 2]), range(4))
    expect("W81", "four concurrent requests of two tokens stay within the limit", [sorted(str(reply.result) for reply in replies), payee.get_balance()], [["approval_required"] * 2 + ["ok"] * 2, "40.00"])
    paid_key = f"p{[reply.result for reply in replies].index('ok')}"
    expect("W80", "a repetition pays nothing, and other terms get 409", [pay(paid_key, "20.00").status, pay(paid_key, "2.00").status, payee.get_balance()], [200, 409, "40.00"])
    approval = pay("big", "60.00", "spend,approve")["approval_id"]
    decide = lambda approval_id, verb, token="approve": store.call(f"POST /v1/approvals/{approval_id}/{verb}", tokens[token]).status  # noqa: E731
    expect("W82", "a token cannot approve its own request, and an approval covers only its terms", [decide(approval, "approve", "spend,approve"), decide(approval, "approve"), pay("big", "61.00", "spend,approve").status, pay("big2", "60.00", "spend,approve").status, pay("big", "60.00", "spend,approve")["status"]], [403, 200, 403, 403, "settled"])
    rejected, revoked = (pay(key, "70.00")["approval_id"] for key in ("rejected", "revoked"))
    decide(rejected, "approve"), decide(rejected, "reject"), decide(revoked, "approve"), store("token revoke approve").require()
    expect("W82", "a rejection or the approver's revocation ends an approval", [pay("rejected", "70.00").status, pay("revoked", "70.00").status, payee.get_balance()], [403, 403, "100.00"])
    stored = b"".join(path.read_bytes() for path in store.directory.glob("api.sqlite*"))
    expect("W77", "a revocation works at once, and no token is stored", [store.call("GET /v1/approvals", tokens["approve"]).status, any(token.encode()[10:] in stored for token in tokens.values())], [401, False])
    expect("W88", "oversized bodies get 413", [store.call("POST /v1/requests", "", {"memo": "x" * 3_000_000}, "k").status, store.call("POST /v1/claims/x/fund", "", {"rows": [], "total": "1" * 8_500_000}).status], [413, 413])
    errors = [store.call("GET /v1/payments/none"), store.call("GET /v1/requests/none"), store.call(f"POST /v1/payments/{paid_key}/cancel"), pay("zero", "0.00")]
    expect("W28", "errors have their documented status and class", [[reply.status, reply["code"], reply.result] for reply in errors], [[404, "not_found", "unknown_payment"], [404, "not_found", "unknown_request"], [409, "conflict", "already_paid"], [400, "invalid_request", "zero_amount"]])
    messages = []

    class Receiver(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            messages.append((self.path, time.time(), self.headers["webhook-id"], json.loads(self.rfile.read(int(self.headers["content-length"])))))
            self.send_response(int(self.path[1:])), self.send_header("Location", "/204"), self.send_header("Content-Length", "0"), self.end_headers()

        def log_message(self, *_):
            pass
    threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", 22998), Receiver).serve_forever, daemon=True).start()
    for status in (500, 307, 410):
        store("webhook create", f"w{status}", "--url", f"http://127.0.0.1:22998/{status}").require()
    payee("send --to", store.call("POST /v1/requests", "", {"amount": "1.00"}, "order").require()["uri"]).require()
    list_times = lambda path: [message[1] for message in messages if message[0] == path]  # noqa: E731
    wait_until(lambda: len(list_times("/500")) >= 4, 40)
    net.write_event("webhooks", messages=messages)
    times = list_times("/500")
    for index, delay in enumerate((2, 4, 8)):
        net.expect_range("W85", f"retry {index + 1} comes after about {delay} s", times[index + 1] - times[index], delay * 0.5, delay * 1.5 + 1)
    expect("W85", "a redirect is not followed, 410 pauses, and a remote URL needs https", [len(list_times("/204")), len(list_times("/410")), store("webhook create remote --url http://shop.invalid/").status], [0, 1, 1])
    old_token = (store.directory / "api-token").read_text().strip()
    store.server.stop(signal.SIGTERM)
    [path.unlink() for path in [store.directory / "api-token", *store.directory.glob("api.sqlite*")]]
    store.serve("--approval-above 50")
    expect("W77", "deleting api-token yields a new one", [store.call("GET /v1/balance", old_token).status, store.call("GET /v1/balance").status], [401, 200])
    expect("W81", "the loss of api.sqlite does not reset the limit", store.call("POST /v1/payments", "", {"to": payee.address, "amount": "20.00"}, "after").result, "approval_required")
    store.server.stop(signal.SIGTERM)


def check_claims(net):
    expect, issuer, ana, bo = net.expect, net.add_wallet("issuer", 0, 1000), net.add_wallet("ana", 1, None, True), net.add_wallet("bo", 0)
    fund = lambda wallet, rows, total: wallet("claims fund", net.write_file(f"claims-{next(net.counter)}.csv", "reference,amount\n" + "".join(f"{row}\n" for row in rows)), "--total", total)  # noqa: E731
    rows, copy = ["M1,10.00", "M2,20.00", "M3,30.00"], issuer.restore("copy")
    expect("W89", "an invalid last row funds nothing", [fund(issuer, [*rows, "M4,-1"], 59).status, issuer.get_balance()], [1, "1000.00"])
    run_in_parallel(lambda wallet: fund(wallet, rows, 60), [issuer, copy])
    expect("W89", "two copies at once fund each row once", [fund(issuer, rows, 60)["due_count"], copy("claims report")["funded"]], [0, {"count": 3, "amount": "60.00"}])
    expect("W90", "a changed or removed row is refused, and an appended one funded", [fund(copy, ["M1,11.00", *rows[1:]], 61).result, fund(copy, rows[1:], 50).result, fund(copy, [*rows, "M4,5.00"], 65)["due_count"]], ["claim_rows_changed", "claim_rows_changed", 1])
    issuer("claims export --output codes.csv").require(), issuer.restore("late")("claims export --output codes2.csv").require()
    viewer, path = issuer.import_key("viewer", "import-viewing-key", issuer("viewing-key")["viewing_key"]), net.root_directory / "codes.csv"
    expect("W94", "the export has mode 600, the mnemonic derives the same codes, and a viewer none", [oct(path.stat().st_mode & 0o777), path.read_text() == path.with_name("codes2.csv").read_text(), viewer("claims export --output codes3.csv").result], ["0o600", True, "view_only"])
    links = [row["link"] for row in csv.DictReader(path.read_text("utf-8-sig").splitlines())]
    replies = run_in_parallel(lambda wallet: wallet("claims redeem", stdin=links[0]), [ana, bo])
    expect("W91", "one of two competing wallets gets the full amount", [sorted(reply.result for reply in replies), sorted([ana.get_balance(), bo.get_balance()])], [["claim_spent", "ok"], ["0.00", "10.00"]])
    expect("W92", "a repetition on another device reports `repeated`", [wallet("claims redeem", stdin=links[1]).select("amount repeated") for wallet in (ana, ana.restore("copy"))], [["20.00", False], ["20.00", True]])
    issuer("claims reclaim M3").require()
    expect("W91", "a reclaimed code is spent", bo("claims redeem", stdin=links[2]).result, "claim_spent")
    report = issuer("claims report --output report.csv")
    expect("W93", "the report has the right totals, and its file no code", [[report[key]["amount"] for key in ("open", "redeemed", "reclaimed", "funded")], any(link[-40:] in (net.root_directory / "report.csv").read_text() for link in links)], [["5.00", "30.00", "30.00", "65.00"], False])
    new = net.add_wallet("issuer-new", 0)
    issuer("move --to-dir", new.name, stdin=new.mnemonic).require()
    before = parse_cents(new.get_balance())
    expect("W97", "a moved issuer funds nothing, but reclaims", [fund(issuer, [*rows, "M4,5.00", "M5,1.00"], 66).result, issuer("claims reclaim M4").result, issuer("move --to-dir", new.name, stdin=new.mnemonic).result], ["wallet_moved", "ok", "ok"])
    net.expect_range("W97", "the next move forwards the 500 reclaimed cents, less fees", parse_cents(new.get_balance()) - before, 496, 500)


def check_moves(net):
    expect, old, payee, new = net.expect, net.add_wallet("old", 0, 100), net.add_wallet("old-payee", 1, 50), net.add_wallet("new", 1)
    old.send(payee, 5, "--id rent").require(), old("unshield --amount 10").require(), old("cancel --id dropped").require()
    invoice = payee.issue_request("--id bill --amount 1")
    old("send --to", invoice).require(), payee("send --to", old.issue_request("--id order --amount 2")).require(), payee.send(standing := old.issue_request("--id tenant --standing"), 3).require()
    old.run_payroll(f"address,amount\n{payee.address},1.50\n", "--id wages --yes").require()
    copy, other = old.restore("copy"), net.add_wallet("old-thief", 0)
    expect("W99", "a move with another mnemonic pays nothing", [old("move --to-dir new", stdin=other.mnemonic).status, new.get_balance()], [1, "0.00"])
    before = sum(map(parse_cents, old("balance").select("private clear")))
    command = old.start("move --to-dir new", stdin=new.mnemonic)
    command.wait_for_line("Submitted"), command.stop()
    reply = old("move --to-dir new", stdin=new.mnemonic).require()
    expect("W98", "a repetition completes a killed move, with the clear balance", [reply["has_moved"], old("balance").select("private clear")], [True, ["0.00", "0.00"]])
    net.expect_range("W98", "the move costs 3 to 5 fees", before - parse_cents(new.get_balance()), 3, 5)
    expect("W104", "the move lists the payer of the standing request", any(payer["name"] == "tenant" for payer in reply["payers"]))
    expect("W100", "another copy refuses payments and requests, and shows old statuses", [copy.send(payee, 1).result, copy("request --amount 1").result, copy("payment --id rent")["status"]], ["wallet_moved", "wallet_moved", "settled"])
    for wallet in (new, new.restore("copy")):
        expect("W101", "the new wallet refuses the old ids, invoice, order and payees", [wallet.send(payee, 5, "--id rent").result, wallet.send(payee, 5, "--id dropped").result, wallet("send --to", invoice).result, wallet("request --id order --amount 2 --new-sale").result, wallet.run_payroll(f"address,amount\n{payee.address},1.50\n", "--yes").result], ["inherited_id"] * 4 + ["ambiguous_payroll"])
    expect("W102", "tills and chosen order ids wait for --close-inherited", [new("till add t").result, new("request --id n1 --amount 1").result, new("request --id n1 --amount 1 --new-sale").result, new("requests --close-inherited").result, new("request --id n2 --amount 1").result, new("till add t").result], ["inherited_orders_open"] * 2 + ["ok"] * 4)
    before = parse_cents(new.get_balance())
    payee.send(standing, 4).require(), old("move --to-dir new").require()
    net.expect_range("W98", "a later move forwards 400 cents of income, less fees", parse_cents(new.get_balance()) - before, 397, 399)
    new.send(payee, "7.77", "--id afterwards").require()
    expect("W106", "the old mnemonic shows no payment of the new wallet", [entry for entry in old.restore("spy").list_payments() if entry["amount"] == "7.77"], [])
    payee.send(standing, 4, "--id second").require()
    expect("W105", "--to-shard forwards nothing after a move elsewhere", old("move --to-shard 1").result, "wallet_moved")
    copy("move --to-dir", other.name, stdin=other.mnemonic).require()
    expect("W99", "a move warns of another copy's move to a different wallet", old("move --to-dir new")["moved_elsewhere"] not in (None, "0.00", [], False))
    new("move --to-shard 0").require()
    recovered = new.restore("recovered")
    recovered("move --to-shard 0").require()
    expect("W105", "the old mnemonic and a repetition recover the wallet on the other shard", [Wallet(net, "new-recovered-shard-0").get_balance(), new.get_balance()], [Wallet(net, "new-shard-0").get_balance(), "0.00"])
    empty, target = net.add_wallet("empty", 0), net.add_wallet("empty-new", 0)
    reply = empty("move --to-dir", target.name, stdin=target.mnemonic)
    expect("W104", "a move without money fails with has_moved false", [reply.status, reply["has_moved"]], [1, False])


def check_proofs(net):
    expect, employer, member = net.expect, net.add_wallet("prover", 0, 100), net.add_wallet("prover-member", 1, None, True)
    uri = member.issue_request("--id wages --standing")
    for amount in ("3.00", "4.00", "55.55"):
        employer.send(uri, amount, "--id", amount, "--memo", f"memo{amount}").require()
    disclosure = employer("disclose --id 3.00").require()["disclosure"]
    verify = lambda *options: net.inspect("verify-disclosure", disclosure, *options)  # noqa: E731
    expect("W107", "a disclosure verifies without a wallet, names no payer, and fails for another payee", [verify("--to", uri).select("amount memo"), employer.address in verify().text, verify("--to", employer.address).status], [["3.00", "memo3.00"], False, 1])
    employer("unshield --amount 1 --id u").require()
    expect("W107", "only a private payment can be disclosed", employer("disclose --id u").status, 1)
    before = employer.get_balance()
    employer("confirm-payments --output confirmation --to", uri).require()
    expect("W110", "a confirmation costs no fee", employer.get_balance(), before)
    selection = [f"--id {entry['id']}" for entry in member.list_payments("incoming")[:2]]
    member("prove-income confirmation confirmation --challenge flat --output income", *selection).require()
    identity, proof = employer("identity")["identity"], (net.root_directory / "income").read_text()
    verify = lambda name, payer=identity, challenge="flat": net.inspect("verify-income", name, "--payer", payer, "--challenge", challenge)  # noqa: E731
    reply = verify("income")
    expect("W108 W109", "a proof has the two selected payments once, and not the third or the balance", [reply["total"], len(reply["payments"]), "55.55" in reply.text or "62.55" in reply.text], ["7.00", 2, False])
    net.expect_range("W110", "a proof takes about 1.8 kB for each payment", len(proof) / 2000, 1, 2.5)
    changed = [proof[:index] + ("B" if proof[index] == "A" else "A") + proof[index + 1:] for index in range(12, len(proof) - 4, len(proof) // 24)]
    expect("W108", "another payer, challenge, or any of 24 changed characters fails", [verify("income", member("identity")["identity"]).status, verify("income", identity, "loan").status, {verify(net.write_file("changed", text)).status for text in changed} == {1}], [1, 1, True])


def check_light_wallets(net):
    expect, payer, phone = net.expect, net.add_wallet("light-payer", 0, 100), net.add_wallet("phone", 1, None, True)
    uris = [phone("request --standing").require() for _ in range(18)]
    linkable = [reply["linkable"] for reply in uris]
    expect("W117", "requests become linkable after 16 unpaid ones, and still work", [linkable[:14], linkable[-1], payer.send(uris[-1]["uri"], 1).result, phone.get_balance()], [[False] * 14, True, "ok", "1.00"])
    second = phone.restore("second")
    payer.send(uris[3]["uri"], 2).require(), payer("send --to", second.issue_request("--amount 4")).require()
    expect("W32 W111 W116", "each device, and a scanning copy on one gateway, finds the payments to all requests", [phone.get_balance(), second.get_balance(), phone.restore("scan", "--scan --gateway", f"http://127.0.0.1:{net.ports['gateway-2']}").reply["private"]], ["7.00"] * 3)
    payer.send(uris[3]["uri"], 3, "--id shown").require()
    bare = net.inspect("verify-disclosure", payer("disclose --id shown")["disclosure"])["to"]
    expect("W116", "a light wallet has no clear account or till, and its bare address is refused", [phone("address --clear").result, phone("till add t").result, payer.send(bare, 1).status in (1, 2)], ["light_unsupported", "light_unsupported", True])
    replies = run_in_parallel(lambda wallet: wallet.send(payer, 1, "--id both"), [phone, second])
    expect("W113", "two devices at once pay an id once", [[reply["status"] for reply in replies], phone.get_balance()], [["settled"] * 2, "8.99"])
    partial = Wallet(net, "phone-partial")
    with net.isolate([partial.name], GATEWAYS):
        partial("restore --network", net.network_file, stdin=phone.mnemonic, timeout=100)
        replies = run_in_parallel(lambda arguments: partial(*arguments, timeout=100), [["balance"], ["request --amount 1"], ["send --amount 1 --timeout 5 --to", payer.address]])
    expect("W33", "an incomplete restore shows no balance, issues nothing and pays nothing", [[reply.status, reply["private"], reply["uri"], reply["status"]] for reply in replies], [[1, None, None, None]] * 3)
    expect("W33", "sync completes it", [partial("sync").result, partial.get_balance()], ["ok", "8.99"])


def check_reply_keys(net):
    """Compares the recorded replies with the tables of docs/wallet.md and docs/errors.md."""
    calls = [event for event in map(json.loads, (net.root_directory / "record.jsonl").open()) if event["event"] == "call" and event["arguments"][1] == "wallet"]
    rows = [line.split("|")[1:3] for line in (SOURCE / "docs/wallet.md").read_text().split("## JSON results")[1].splitlines() if line.startswith("| `")]
    expected = {name: set(re.findall(r"`(\w+)`", re.sub(r"\(.*?\)", "", keys).split(";")[0])) for names, keys in rows for name in re.findall(r"`(.*?)`", names.split(";")[0])}
    missing, codes = {}, set(re.findall(r"^\| `(\w+)`", (SOURCE / "docs/errors.md").read_text(), re.M))
    for call in calls:
        name = next((name for name in (" ".join(call["arguments"][4:6]), call["arguments"][4]) if name in expected), None)
        if name and call["status"] == 0 and "--dry-run" not in call["arguments"] and "--csv" not in call["arguments"]:
            missing[name] = sorted({*missing.get(name, []), *expected[name] - call["reply"].keys()})
    net.expect("W26", f"the replies of {len(missing)} commands have their documented keys", {name: keys for name, keys in missing.items() if keys}, {})
    failures = [call["reply"] for call in calls if call["status"] == 1]
    net.expect("W26", f"each of {len(failures)} failures has `error`, and no unlisted code", [reply for reply in failures if "error" not in reply or reply.get("error_code", "io") not in codes], [])


def check_audit(net):
    audit = net.inspect("audit")
    net.expect("L3 L4 L10 L103", "the audit passes, with the supply of the genesis", audit.select("ok supply violations"), [True, "10000000000.00", []])


def run_wallets(net):
    net.start_network()
    net.run_scenarios(check_light_wallets, check_shop, check_moves, check_http, check_claims, check_ids, check_payroll_files, check_payroll_review, check_proofs, check_clear_balance, thread_count=5)
    net.run_scenarios(check_reply_keys, check_audit, thread_count=1)


run_part(run_wallets)
