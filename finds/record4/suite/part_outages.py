"""Outages of a shard, the root and the gateways through dropped packets, on a devnet with default settings."""

import re
import signal
import threading
import time

from recorder import GATEWAYS, list_nodes, parse_cents, run_in_parallel, run_part, wait_until

wallets, state = {}, {}


def sleep_until(deadline):
    time.sleep(max(0, deadline - time.time()))


def list_codes(status):
    return {problem["code"]: problem["severity"] for problem in status["problems"]}


def create_wallets(net):
    rows = [("scan0", 0, 1000), ("near0", 0), ("light0", 0, 1000, True), ("employer", 0, 1000), ("mover", 0, 1000), ("scan1", 1, 1000), ("light1", 1, 1000, True), ("staff1", 1), ("sink1", 1), ("cancel1", 1, 100), ("seller0", 0, None, True)]
    wallets.update({wallet.name: wallet for wallet in run_in_parallel(lambda row: net.add_wallet(*row), rows)})
    wallets["employer"]("claims fund", net.write_file("claims.csv", "reference,amount\nM1,10.00\n"), "--total 10").require()
    state["link"] = wallets["employer"]("claims show M1").require()["link"]


def check_quorum(net):
    expect, payer, payee = net.expect, wallets["scan0"], wallets["sink1"]
    with net.isolate(list_nodes("shard-0", range(3))):
        expect("L1 L2", "7 connected nodes save and settle a payment", payer.send(payee, 1, "--id seven")["status"], "settled")
        expect("L99", "with 3 nodes cut off, a fourth is not safe to stop", net.inspect("status", "--safe-to-stop shard-0-9").status, 1)
        with net.isolate(list_nodes("shard-0", [3])):
            reply = payer.send(payee, 2, "--id six --wait saved --allow-delay --timeout 8")
            expect("L1 W11", "6 connected nodes save nothing", [reply.status, reply["status"] in ("saved", "settled"), payee.get_balance()], [1, False, "1.00"])
    net.is_ready(list_nodes("shard-0")), net.wait_until_healthy()
    reply = payer.send(payee, 2, "--id six --allow-delay")
    reply = payer.send(payee, 2, "--id six") if reply["status"] == "refunded" else reply
    expect("W3 L8", "the repeated id arrives once", [reply["status"], payee.get_balance()], ["settled", "3.00"])
    expect("L99", "a node of a whole committee is safe to stop and to wipe", run_in_parallel(lambda option: net.inspect("status", option, "shard-0-9").status, ["--safe-to-stop", "--safe-to-wipe"]), [0, 0])
    payer.send(payee, 4, "--id kept --wait saved").require()
    names = [name for chain in ("root", "zone-0", "shard-0", "shard-1") for name in list_nodes(chain, (1, 5, 8))]
    net.kill(names + GATEWAYS), net.wipe(names + GATEWAYS), net.restart(GATEWAYS)
    expect("L2 L107", "a saved payment survives the loss of 3 disks of each chain and of all gateways", [payer.restore("after-loss")("payment --id kept")["status"] in ("saved", "settled"), wait_until(lambda: payee.get_balance() == "7.00", 10)], [True, True])
    expect("L98", "status names the lost nodes as a warning", list_codes(net.inspect("status", "--nodes")).get("nodes_not_ready"), "warning")
    expect("L42", "the 12 wiped nodes become ready", net.restart(names))
    net.wait_until_healthy()


def check_root_outage(net):
    expect, payer, near, far, light, seller = net.expect, *(wallets[name] for name in ("scan0", "near0", "sink1", "light0", "seller0"))
    state["expiry"] = wallets["near0"]("request --id unpaid --amount 1 --expires-in 2").require()["expires_at_ms"] / 1000
    before = parse_cents(far.get_balance())
    with net.isolate(list_nodes("root", range(5))), net.isolate(list_nodes("root", range(5, 10))):
        start = time.time()
        sleep_until(start + 5)
        expect("W17", "a cross-shard payment is refused while the root is behind", payer.send(far, 1, "--id root-refused").result, "chain_behind")
        expect("L32", "a stopped root refuses no delayed payment", payer.send(far, 11, "--id late --allow-delay --wait saved")["status"], "saved")
        expect("W13", "pending sums the saved payment, and the payee has nothing yet", [payer("balance")["pending"], parse_cents(far.get_balance())], ["11.00", before])
        expect("L25 L32 W21", "a same-shard payment settles and can be spent without the root", [payer.send(near, 20, "--id local --timeout 5")["status"], near.send(payer, 5, "--id back --timeout 5")["status"]], ["settled"] * 2)
        wait = seller.start("request --amount 3 --wait 15")
        reply = light("send --timeout 5 --to", wait.wait_for_line(r"shardnote:[a-z0-9]+")[0])
        expect("W21 L32", "light wallets pay, wait and sync without the root", [reply["status"], wait.wait()["outcome"], seller("balance").select("private stale")], ["settled", "paid", ["3.00", False]])
        status = net.inspect("status")
        expect("L97 L98", "status is critical, and says that members pay within their shard", [status.status, list_codes(status).get("settlement_paused"), "own shard" in status["summary"]["text"]], [1, "critical", True])
        expect("L101", "every gateway keeps serving", [net.get_page(name, "/serving")[0] for name in GATEWAYS], [200] * 5)
    wait_until(lambda: "settlement_paused" not in list_codes(net.inspect("status")), 60)
    state["stall"] = time.time() - start
    expect("L30", "the first accepted payment after the stall settles", wait_until(lambda: (state.update(reply=payer.send(far, 1, "--id after-root")), state["reply"].result != "chain_behind")[1], 30) and state["reply"]["status"], "settled")
    expect("L27 L5 L8", "a batch that is over 10 epochs late is refunded, and does not arrive", [payer("payment --id late")["status"], parse_cents(far.get_balance())], ["refunded", before + 100])
    expect("L29", "the same-shard payments of equally late batches stand", [payer("payment --id local")["status"], near.get_balance(), seller.get_balance()], ["settled", "14.99", "3.00"])
    net.wait_until_healthy()


def check_shard_outage(net):
    expect, payer, far, employer, staff, scan1, light1, sink, mover = net.expect, *(wallets[name] for name in ("scan0", "sink1", "employer", "staff1", "scan1", "light1", "near0", "mover"))
    copy, addresses = employer.restore("copy"), [staff("address --new")["address"] for _ in range(4)]
    scan1.serve()
    far_before, sink_before, known = parse_cents(far.get_balance()), parse_cents(sink.get_balance()), [wallet.get_balance() for wallet in (scan1, light1)]
    build_file = lambda *indexes: "name,address,amount\n" + "".join(f"N{index},{addresses[index]},{10 + index}.00\n" for index in indexes)  # noqa: E731

    def watch_invoice():
        wait_until(lambda: sink("requests --id unpaid")["requests"][0]["outcome"] == "unpaid" or time.sleep(1.5), 260)
        state["unpaid_after"] = time.time() - state["expiry"]
    (watcher := threading.Thread(target=watch_invoice)).start()

    def pay_to_stopped_shard():
        sleep_until(start + 4.5)
        early = payer.send(far, 2, "--id early --allow-delay --wait saved")
        state["early_seconds"] = early.end - start
        expect("W17", "a payment to a shard that is behind is refused", payer.send(far, 1, "--id refused").result, "chain_behind")
        sleep_until(start + 14)
        before, reply = parse_cents(payer.get_balance()), payer.send(far, 30, "--id refunded --allow-delay")
        expect("L27 L28 W12 W27", "after 14 epochs a payment is refunded without its fee, and exits with 1", [reply.status, reply["status"], parse_cents(payer.get_balance())], [1, "refunded", before - 1])
        expect("W107", "a refunded payment cannot be disclosed", payer("disclose --id refunded").result, "not_disclosable")

    def read_stale_wallets():
        sleep_until(start + 11.5)
        expect("W79", "/health fails within 11.5 s of the last block", scan1.call("GET /health", None).status, 503)
        replies = run_in_parallel(lambda wallet: [wallet("balance"), wallet("history"), wallet("payment --id unknown")], [scan1, light1])
        expect("W16 W13 L24", "stale wallets print their balance and history, and do not deny an unknown id", [[row[0]["stale"], row[0]["private"], row[0]["pending"], bool(row[1]["payments"]), row[2].result] for row in replies], [[True, "992.99", "7.00", True, "stale"]] * 2)

    def check_monitoring():
        sleep_until(start + 12)
        status = net.inspect("status", "--nodes")
        expect("L97 L98", "status is critical, and names shard 1", [status.status, list_codes(status).get("chain_stalled"), "shard 1" in status["summary"]["text"]], [1, "critical", True])
        expect("L100", "a stalled node answers /health and /metrics, but not /serving or /ready", [net.get_page("shard-1-0", path)[0] for path in ("/health", "/metrics", "/serving", "/ready")], [200, 200, 503, 503])
        expect("L98", "its probe, metrics and log show no_quorum", ["no_quorum" in text for text in (net.get_page("shard-1-0", "/serving")[1], net.get_page("shard-1-0", "/metrics")[1], net.read_log("shard-1-0"))], [True] * 3)
        expect("L101", "every gateway keeps serving", [net.get_page(name, "/serving")[0] for name in GATEWAYS], [200] * 5)
        audit = net.inspect("audit")
        expect("L104", "the audit fails with the stalled chain, and passes with --until-ms", [audit.status, "shard-1" in str(audit["stale_chains"]), net.inspect("audit", "--until-ms", int(start - 5) * 1000).status], [1, True, 0])

    def pay_wages():
        sleep_until(start + 14)
        reply = employer.run_payroll(build_file(0, 1, 2, 3), "--id wages --yes --allow-delay --total 46")
        expect("W53 W50", "wages are refunded, and both copies list them", [reply.status, len(employer("balance")["unpaid_wages"]) > 0, [wallet("payment --id wages")["status"] for wallet in (employer, copy)]], [1, True, ["refunded"] * 2])
        employer("mark-paid --id wages --line 2").require()
        employer.run_payroll(build_file(0, 2, 1, 3), "--id wages --dry-run")
        expect("W55", "--line is refused once a later file has another wage there", employer("mark-paid --id wages --line 3").status, 1)
        mover.run_payroll(f"address,amount\n{far.address},9.00\n", "--id unfinished --yes --allow-delay")
        expect("W105", "--to-shard refuses while a wage is unpaid", [mover("move --to-shard 1 --allow-delay").status, mover("address").result], [1, "ok"])
        new = net.add_wallet("mover-new", 0)
        reply = mover("move --to-dir", new.name, stdin=new.mnemonic)
        expect("W104", "a move lists the unfinished payroll and its unpaid wage", [reply["has_moved"], "unfinished" in str(reply["unfinished_payrolls"]), bool(reply["unpaid_wages"])], [True, True, True])

    def pay_from_stopped_shard(wallet):
        sleep_until(start + 1)
        state[wallet.name] = wallet.send(sink, 7, "--id pending --allow-delay --timeout 20")["status"]

    def redeem_code():
        sleep_until(start + 14)
        state["redemption"] = staff("claims redeem", stdin=state["link"], timeout=100).result

    with net.isolate(list_nodes("shard-1", range(5))), net.isolate(list_nodes("shard-1", range(5, 10)), list_nodes("zone-0")):
        start = time.time()
        run_in_parallel(lambda task: task(), [pay_to_stopped_shard, read_stale_wallets, check_monitoring, pay_wages, redeem_code, *[lambda wallet=wallet: pay_from_stopped_shard(wallet) for wallet in (scan1, light1, wallets["cancel1"])]])
        expect("W11", "payments on the split shard stay pending", [state[name] for name in ("scan1", "light1", "cancel1")], ["pending"] * 3)
        sleep_until(start + 112)
        cancellation = wallets["cancel1"].start("cancel --id pending")
        sleep_until(start + 126)
        expect("W9", "a cancellation waits while its payment is pending", cancellation.process.poll(), None)
    net.is_ready(list_nodes("shard-1")), net.wait_until_healthy()
    expect("W9 W8", "the cancellation succeeds after the expiry", [cancellation.wait()["status"], wallets["cancel1"].send(sink, 7, "--id pending").result], ["cancelled", "payment_cancelled"])
    expect("L22 W23 W11", "pending payments have failed after 126 epochs, at no cost", [[wallet("payment --id pending")["status"], wallet.get_balance()] for wallet in (scan1, light1)] + [parse_cents(sink.get_balance())], [["failed", balance] for balance in known] + [sink_before])
    expect("W3 W23", "repeating a failed id pays it once, from the released notes", [[wallet.send(sink, 7, "--id pending")["status"] for wallet in (scan1, light1, scan1, light1)], parse_cents(sink.get_balance())], [["settled"] * 4, sink_before + 1400])
    if state["early_seconds"] < 8.5:
        expect("L27 L5", "a payment that was saved within 10 epochs of the outage settles after it", [payer("payment --id early")["status"], parse_cents(far.get_balance())], ["settled", far_before + 200])
    before = parse_cents(far.get_balance())
    expect("L28 W12", "the payee never gets the refunded payment", far.list_payments(amount="30.00"), [])
    expect("W3", "repeating a refunded id pays it once", [payer.send(far, 30, "--id refunded")["status"], payer.send(far, 30, "--id refunded")["status"], parse_cents(far.get_balance())], ["settled", "settled", before + 3000])
    expect("W92", "a redemption during the outage is refused, and its repetition pays the full amount", [state["redemption"] != "ok", staff("claims redeem", stdin=state["link"])["amount"]], [True, "10.00"])
    employer.send(addresses[1], 11, "--id cash").require()
    expect("W54", "a run is refused after a separate payment to a due address", copy.run_payroll(build_file(0, 1, 2, 3), "--id wages --yes --total 46").result, "wage_paid_separately")
    expect("W51", "removing an unpaid row needs --amend", employer.run_payroll(build_file(0, 2, 3), "--id wages --yes --total 35").result, "payroll_changed")
    employer.run_payroll(build_file(0, 2, 3), "--id wages --yes --total 35 --amend 1").require()
    outdated = copy.run_payroll(build_file(0, 1, 2, 3), "--id wages --yes --total 46 --repay-refunded")
    expect("W51 W52 W53 W55", "no copy pays the marked or the withdrawn wage, and the others arrive once", [outdated.status, sorted(entry["amount"] for entry in staff.list_payments("incoming"))], [1, ["10.00", "11.00", "12.00", "13.00"]])
    expect("W50 W55", "every copy says settled, and lists no unpaid wage", [[wallet("payment --id wages")["status"], wallet("balance")["unpaid_wages"]] for wallet in (employer, copy, employer.restore("last"))], [["settled", []]] * 3)
    watcher.join(), scan1.server.stop(signal.SIGTERM)
    net.expect_range("W59 L30", "an invoice becomes unpaid 130 epochs after its expiry, plus the root's stall", state["unpaid_after"] - state["stall"], 122, 138)


def check_gateway_outages(net):
    expect, light, payee, seller = net.expect, wallets["light0"], wallets["scan1"], wallets["seller0"]
    balance = light.get_balance()
    for name in GATEWAYS:
        with net.isolate([name], [*net.ports, light.name, payee.name]):
            expect("W115 W20", f"wallets sync while {name} is silent", run_in_parallel(lambda wallet: wallet("balance")["stale"], [light, payee]), [False, False])
    net.is_ready(GATEWAYS)
    net.kill(GATEWAYS[:4])
    expect("W114", "a light wallet pays through one gateway", light.send(payee, 1, "--id one")["status"], "settled")
    expect("W114", "its payroll scans instead of syncing", light.run_payroll(f"address,amount\n{payee.address},1.00\n", "--id one-payroll --yes").result, "ok")
    expect("W115", "it cannot sync with one operator", light("balance")["stale"], True)
    expect("L98", "status reports too few operators", list_codes(net.inspect("status")).get("too_few_operators"), "critical")
    net.restart(GATEWAYS), net.wait_until_healthy()
    expect("W111", "the balance is right afterwards", parse_cents(light.get_balance()), parse_cents(balance) - 202)
    wait = seller.start("request --amount 1 --wait 22")
    uri = wait.wait_for_line(r"shardnote:[a-z0-9]+")[0]
    time.sleep(2)
    sockets = net.run_tool("ss", "-tnp").text
    ports = {int(match) for match in re.findall(rf":(\d+) +users:.*pid={wait.process.pid},", sockets)}
    entry_names = [name for name in GATEWAYS if net.ports[name] in ports][:1]
    with net.isolate(entry_names, [*net.ports, seller.name]):
        payee("send --to", uri).require()
        reply = wait.wait()
    expect("W119 W118", "a wait shows a payment that is made just as its entry gateway falls silent", [len(entry_names), reply["outcome"]], [1, "paid"])
    expect("W133", "the paid wait runs to its end", reply.end - reply.start >= 22)
    expect("L3 L10 L103", "the audit passes after all outages", net.inspect("audit").select("ok supply"), [True, "10000000000.00"])


def run_outages(net):
    net.start_network()
    create_wallets(net)
    net.run_scenarios(check_quorum, check_root_outage, check_shard_outage, check_gateway_outages, thread_count=1)


run_part(run_outages)
