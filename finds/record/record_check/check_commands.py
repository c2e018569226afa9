"""Checks promises that single commands can show, on a healthy devnet. Prints one line for each, and exits with 1 on a violation."""

import json
import os
import shutil
import signal
import subprocess
import sys
import time
import urllib.error
import urllib.request
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Devnet, list_nodes, run_scenario, wait_until  # noqa: E402

PORT, results = 20990, []


def report_case(promise, is_held, detail=""):
    results.append(bool(is_held))
    print(promise, "held" if is_held else f"BROKEN {str(detail)[:500]}", flush=True)


def call_server(method, path, token=None, body=None):
    headers = {"Content-Type": "application/json", "Idempotency-Key": "key"} | ({"Authorization": f"Bearer {token}"} if token else {})
    request = urllib.request.Request(f"http://127.0.0.1:{PORT}{path}", body and json.dumps(body).encode(), headers, method=method)
    try:
        return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=30).status
    except urllib.error.HTTPError as error:
        return error.code
    except OSError:
        return 0


def check_wallets(devnet: Devnet):
    root, network = devnet.root_directory, ["--network", devnet.network_file]
    shop, phone = devnet.create_wallet("shop", 0), devnet.create_wallet("phone", 1, "--light")
    devnet.fund_address(shop["address"], "500")

    def expect_error(promise, code, *arguments, **options):
        result = devnet.run_wallet(*arguments, **options)
        report_case(promise, result.exit_status == 1 and result.reply.get("error_code") == code, result)

    expect_error("W37", "wallet_exists", "shop", "create", *network)
    expect_error("W35", "wrong_passphrase", "shop", "send", "--to", phone["address"], "--amount", 1, environment={"SHARDNOTE_PASSPHRASE": "other"})
    devnet.require_wallet("shop", "send", "--to", phone["address"], "--amount", "20", "--id", "rent", "--memo", "=1+1")
    devnet.require_wallet("viewer", "import-viewing-key", *network, stdin=devnet.require_wallet("shop", "viewing-key")["viewing_key"])
    report_case("W36", devnet.require_wallet("viewer", "balance")["private"] == "479.99")
    expect_error("W36", "view_only", "viewer", "send", "--to", phone["address"], "--amount", 1)
    disclosure = devnet.require_wallet("shop", "disclose", "--id", "rent")["disclosure"]
    verify = lambda *options: devnet.run_command("verify-disclosure", *network, *options, disclosure)  # noqa: E731
    report_case("W107", verify("--to", phone["address"]).exit_status == 0 and verify("--to", shop["address"]).exit_status == 1, verify())
    expect_error("W116", "light_unsupported", "phone", "till", "add", "a")
    key = devnet.require_wallet("shop", "till", "add", "a")["till_key"]
    report_case("W64", devnet.require_wallet("shop", "till", "add", "a")["till_key"] == key and devnet.require_wallet("shop", "balance")["private"] == "479.98")
    devnet.require_wallet("till", "import-till-key", *network, stdin=key)
    invoice = devnet.require_wallet("till", "request", "--id", "order", "--amount", 1)
    report_case("W65", abs(invoice["expires_at_ms"] / 1000 - time.time() - 120) < 10, invoice)
    expect_error("W65", "till_needs_scan", "till", "request", "--standing", "--id", "s")
    expect_error("W61", "request_id_reused", "till", "request", "--id", "order", "--amount", 2)
    expect_error("W63", "till_restricted", "till", "send", "--to", phone["address"], "--amount", 1)
    expect_error("W5", "own_invoice", "shop", "send", "--to", invoice["uri"])
    devnet.require_wallet("shop", "till", "retire", "a")
    expect_error("W66", "till_retired", "till", "request", "--id", "later", "--amount", 1)
    devnet.require_wallet("phone", "send", "--to", invoice["uri"])
    report_case("W66", devnet.require_wallet("shop", "balance")["private"] == "480.97")
    devnet.require_wallet("till2", "import-till-key", *network, stdin=key)
    report_case("W63", len(devnet.require_wallet("till2", "history")["payments"]) == 1)
    many = devnet.create_wallet("many", 0)
    for index in range(9):
        devnet.require_wallet("shop", "send", "--to", many["address"], "--amount", 1, "--id", f"n{index}", "--wait", "saved")
    devnet.require_wallet("many", "send", "--to", shop["address"], "--amount", "8.50")
    report_case("W19", devnet.require_wallet("many", "balance")["private"] == "0.48")
    (root / "wages.csv").write_text(f"name,address,amount\nAnn,{many['address']},3.00\n")
    report_case("W43", devnet.run_wallet("shop", "payroll", root / "wages.csv", "--total", "4.00", "--yes").exit_status == 1)
    plan = devnet.require_wallet("viewer", "payroll", root / "wages.csv", "--id", "p", "--dry-run")
    (root / "other.csv").write_text(f"name,address,amount\nAnn,{many['address']},3.01\n")
    expect_error("W42", "plan_not_approved", "shop", "payroll", root / "other.csv", "--id", "p", "--approve", plan["plan_digest"])
    report_case("W42", devnet.run_wallet("shop", "payroll", root / "wages.csv", "--id", "p", "--approve", plan["plan_digest"]).exit_status == 0)

    tokens = {scope: devnet.require_wallet("shop", "token", "create", scope, "--scope", scope)["token"] for scope in ("invoice", "read", "spend")}
    devnet.children.append(subprocess.Popen([devnet.executable, "wallet", "--dir", root / "shop", "serve", "--listen", f"127.0.0.1:{PORT}"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    report_case("W79", wait_until(lambda: call_server("GET", "/health") == 200, 20))
    statuses = [call_server("GET", "/v1/balance", token) for token in (None, "x" * 40, tokens["invoice"], tokens["spend"], tokens["read"])]
    report_case("W75", statuses == [401, 401, 403, 403, 200], statuses)
    report_case("W76", all(call_server("POST", "/v1/payments", tokens[scope], {"to": many["address"], "amount": "1"}) == 403 for scope in ("invoice", "read")))
    devnet.require_wallet("shop", "token", "revoke", "read")
    stored = b"".join(path.read_bytes() for path in (root / "shop").glob("api.sqlite*"))
    report_case("W77", call_server("GET", "/v1/balance", tokens["read"]) == 401 and tokens["spend"].encode() not in stored)
    gateways = [f"gateway-{index}" for index in range(5)]
    pids = list(map(devnet.find_pid, gateways))
    [os.kill(pid, signal.SIGSTOP) for pid in pids]
    report_case("W79 W16", wait_until(lambda: call_server("GET", "/health") == 503, 11.5))
    [os.kill(pid, signal.SIGCONT) for pid in pids]


def check_servers(devnet: Devnet):
    devnet.wait_until_ready(devnet.read_manifest())
    report_case("L99", devnet.inspect_network("status", "--safe-to-stop", "shard-0-0").exit_status == 0)
    devnet.stop_processes(list_nodes("shard-0", range(1, 4)), signal.SIGKILL)
    report_case("L99", devnet.inspect_network("status", "--safe-to-stop", "shard-0-0").exit_status == 1)
    report_case("L95", devnet.list_processes()["shard-0-1"]["pid"] is None)
    devnet.stop_processes(["shard-0-4"], signal.SIGKILL)
    halted_at = time.time()
    time.sleep(9)
    status = devnet.inspect_network("status")
    report_case("L97", status.exit_status == 1 and "shard 0" in status.reply["summary"]["text"], status)
    pages = [devnet.fetch_page("shard-0-0", path)[0] for path in ("/health", "/metrics", "/serving", "/ready")]
    report_case("L100", pages == [200, 200, 503, 503], pages)
    report_case("L101 (running gateway)", devnet.fetch_page("gateway-0", "/serving")[0] == 200)
    audit = devnet.inspect_network("audit")
    report_case("L104", audit.exit_status == 1 and "shard-0" in str(audit.reply["stale_chains"]), audit)
    report_case("L104", devnet.inspect_network("audit", "--until-ms", int(halted_at - 5) * 1000).exit_status == 0)
    shutil.rmtree(devnet.get_data_directory("shard-0-1"))
    devnet.stop_processes(["shard-1-0"])
    shutil.copytree(devnet.get_data_directory("shard-1-0"), devnet.get_data_directory("shard-0-1"))
    report_case("L47", devnet.spawn_server("node", "shard-0-1").wait(20) == 1)
    configuration = devnet.get_process_directory("shard-0-2") / "config.toml"
    configuration.write_text("unknown_setting = 1\n" + configuration.read_text())
    report_case("L47", devnet.spawn_server("node", "shard-0-2").wait(20) == 1 and "unknown_setting" in devnet.read_log("shard-0-2"))


def run_checks(devnet: Devnet) -> bool:
    devnet.start_all("--base-port", 20800, "--epoch-ms", 1000)
    check_wallets(devnet)
    check_servers(devnet)
    return all(results)


run_scenario(run_checks)
