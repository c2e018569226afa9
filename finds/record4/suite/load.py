"""Runs real clients against a devnet under random, overlapping faults, and writes OUTPUT_DIRECTORY/record.jsonl."""

import argparse
import contextlib
import csv
import http.client
import http.server
import itertools
import json
import os
import random
import signal
import subprocess
import sys
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from cluster import Cluster, enter_network_namespace
from harness import log_step, require_condition, wait_until

LAST_SHARD = int(os.environ.get("SHARD_COUNT", 2)) - 1
SHARDS = {"scan0": 0, "scan1": LAST_SHARD, "light0": 0, "light1": LAST_SHARD, "employer": 0, "shop": 1, "staff0": 0, "staff1": LAST_SHARD,
          "lightkiosk": 1, "corporation": 1}
MEMBERS, TILLS, TOKEN, WEBHOOK_PORT = ["scan0", "scan1", "light0", "light1"], ["tagtill", "scantill"], "t" * 40, 21999
os.environ["SHARDNOTE_API_TOKEN"] = TOKEN


@dataclass(eq=False)
class Device:
    name: str
    owner: str
    port: int = 0


def format_amount(cents):
    return f"{cents // 100}.{cents % 100:02}"


def run_in_parallel(function, items):
    with ThreadPoolExecutor(32) as executor:
        return list(executor.map(function, items))


def draw_boolean(probability):
    return random.random() < probability


class Load:
    def __init__(self, cluster, options):
        self.cluster, self.options, self.root = cluster, options, cluster.root_directory
        self.file, self.lock = (self.root / "record.jsonl").open("w"), threading.Lock()
        self.stop_event, self.end_event, self.counter = threading.Event(), threading.Event(), itertools.count(1)
        self.devices, self.secrets, self.payees, self.clear_addresses, self.staff = {}, {}, {}, {}, []
        self.faulty_names, self.lookups = set(), []

    def write_event(self, event, **fields):
        entry = {"event": event, "time": time.time(), **fields}
        with self.lock:
            print(json.dumps(entry), file=self.file, flush=True)
        return entry

    # Calls

    def run_cli(self, device, operation, *arguments, stdin="", interruption_factor=1, on_line=lambda line: None, **context):
        """Runs a wallet command, and sometimes kills, interrupts or pauses it."""
        start, lines, interruption = time.time(), [], None
        process = self.cluster.spawn_process(device.name, "--json", "wallet", "--dir", self.root / device.name, *arguments,
                                             stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        with contextlib.suppress(OSError):
            os.setpriority(os.PRIO_PROCESS, process.pid, 10)
            process.stdin.write(stdin)
            process.stdin.close()
        timers = [threading.Timer(400, process.kill)]
        if not self.stop_event.is_set() and draw_boolean(self.options.interruption_probability * interruption_factor):
            interruption, delay = random.choice(["SIGKILL", "SIGKILL", "SIGINT", "SIGSTOP"]), random.uniform(0.2, 4)
            timers.append(threading.Timer(delay, process.send_signal, [signal.Signals[interruption]]))
            timers.append(threading.Timer(delay + random.uniform(1, 20), process.send_signal, [signal.SIGCONT]))
        reader = threading.Thread(target=lambda: lines.extend([time.time(), on_line(line) or line.strip()[:300]] for line in process.stderr))
        for thread in [reader, *timers]:
            thread.start()
        text = process.stdout.read()
        process.wait(), reader.join(), [timer.cancel() for timer in timers], process.stdout.close(), process.stderr.close()
        return self.record_call(device, operation, "cli", arguments, start, process.returncode, text, stderr=lines[:40],
                                interruption=interruption, **context)

    def run_http(self, device, operation, method, path, key=None, body=None, token=TOKEN, **context):
        start, status, text = time.time(), 0, ""
        is_interrupted = method == "POST" and draw_boolean(self.options.interruption_probability)
        connection = http.client.HTTPConnection("127.0.0.1", device.port, timeout=random.uniform(0.1, 3) if is_interrupted else 60)
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"} | ({"Idempotency-Key": key} if key else {})
        with contextlib.suppress(OSError, http.client.HTTPException), contextlib.closing(connection):
            connection.request(method, path, None if body is None else json.dumps(body), headers)
            response = connection.getresponse()
            text, status = response.read().decode(), response.status
        return self.record_call(device, operation, "http", [method, path, key, body], start, status, text, **context)

    def record_call(self, device, operation, interface, arguments, start, status, text, **context):
        reply = {}
        with contextlib.suppress(ValueError):
            reply = json.loads(text)
        return self.write_event("call", owner=device.owner, device=device.name, operation=operation, interface=interface,
                                arguments=list(map(str, arguments)), start=start, status=status, reply=reply,
                                is_ok=status == (0 if interface == "cli" else 200), **context)

    def run_call(self, device, operation, arguments, request, stdin="", **context):
        """Uses HTTP for most calls to a device that runs `serve`."""
        if device.port and request and draw_boolean(0.75):
            return self.run_http(device, operation, *request, **context)
        return self.run_cli(device, operation, *arguments, stdin=stdin, **context)

    def require_cli(self, device, *arguments, **options):
        call = self.run_cli(device, "setup", *arguments, interruption_factor=0, **options)
        require_condition(call["is_ok"], f"setup failed: {call}")
        return call["reply"]

    def choose_device(self, owner):
        return random.choice(self.devices[owner])

    def choose_devices(self, owner):
        return [self.choose_device(owner) for _ in range(1 + draw_boolean(0.3))]

    def draw_wait(self):
        wait, allow_delay = random.choice(["saved", "settled", "settled"]), draw_boolean(0.7)
        arguments = ["--wait", wait, "--timeout", random.choice([5, 15, 40]), *["--allow-delay"] * allow_delay]
        return arguments, f"?wait={wait}&allow_delay={str(allow_delay).lower()}"

    def repeat_attempts(self, owner, attempt, after_round=lambda: None):
        """Repeats `attempt` on any copy, also on two at once, and sometimes abandons it."""
        for _ in range(5):
            calls = run_in_parallel(attempt, self.choose_devices(owner))
            after_round()
            if draw_boolean(0.85 if any(call["is_ok"] for call in calls) else 0.1) or self.stop_event.wait(random.uniform(0, 2)):
                break
        return calls

    # Setup

    def restore_device(self, owner, *options, interruption_factor=0):
        device = Device(f"{owner}-{next(self.counter)}", owner)
        call = self.run_cli(device, "restore", "import-till-key" if owner in TILLS else "restore", "--network", self.cluster.network_file,
                            *options, stdin=self.secrets[owner], interruption_factor=interruption_factor)
        return device if call["is_ok"] or (self.root / device.name / "wallet.sqlite").exists() and self.run_cli(device, "sync", "sync")["is_ok"] else None

    def create_owner(self, owner):
        device, is_light = Device(f"{owner}-0", owner), owner.startswith("light")
        reply = self.require_cli(device, "create", "--network", self.cluster.network_file, "--shard", SHARDS[owner], *["--light"] * is_light)
        self.secrets[owner], self.devices[owner] = reply["mnemonic"], [device]
        issue_request = lambda name: self.require_cli(device, "request", "--standing", "--id", name)["uri"]  # noqa: E731
        if owner.startswith("staff"):
            self.staff.extend([issue_request(f"worker{index}") for index in range(9)])
            return
        for payer in [*MEMBERS, "shop", "employer"]:
            self.payees[owner, payer] = issue_request(f"from-{payer}") if is_light else reply["address"]
        self.cluster.fund_address(reply["address"], "1000000")
        if owner in ("scan0", "scan1"):
            self.require_cli(device, "unshield", "--amount", "5000")
        if not is_light:
            self.clear_addresses[owner] = self.require_cli(device, "address", "--clear")["address"]
        self.devices[owner].append(self.restore_device(owner))

    def create_clients(self):
        run_in_parallel(self.create_owner, SHARDS)
        for till in TILLS:
            self.secrets[till] = self.require_cli(self.devices["shop"][0], "till", "add", till, *["--scan"] * (till == "scantill"))["till_key"]
            self.devices[till] = [self.restore_device(till)]
        self.served = [*self.devices["shop"], *(self.devices[owner][0] for owner in [*TILLS, "light1", "scan0", "employer", "corporation"])]
        for index, device in enumerate(self.served):
            device.port = 22000 + index
            reply = self.require_cli(device, "webhook", "create", "books", "--url", f"http://127.0.0.1:{WEBHOOK_PORT}/{device.name}",
                                     "--event", "invoice.paid", "--event", "payment.received")
            self.write_event("webhook_created", device=device.name, owner=device.owner, secret=reply["secret"])
            self.start_wallet_server(device)
        self.write_event("owners", shards=SHARDS, epoch_ms=self.options.epoch_ms)

    def start_wallet_server(self, device):
        with (self.root / f"{device.name}.log").open("ab") as log:
            self.cluster.servers[device.name] = self.cluster.spawn_process(
                device.name, "wallet", "--dir", self.root / device.name, "serve", "--listen", f"127.0.0.1:{device.port}",
                *["--sweep-above", 8] * (device.owner == "shop"), *["--approval-above", "80"] * (device.owner == "corporation"), stdout=log, stderr=log)
        os.setpriority(os.PRIO_PROCESS, self.cluster.servers[device.name].pid, 5)

    # Requests. Each transfer has a unique memo and amount, by which the checker finds it.

    def define_item(self, kind, **fields):
        number = next(self.counter)
        return self.write_event("item", kind=kind, **{"key": f"k{number}x", "memo": f"secret{number}x", "cents": 1000 + number} | fields)

    def look_up_payment(self, owner, key, payment_id):
        lookup = lambda: self.run_call(self.choose_device(owner), "payment", ["payment", "--id", payment_id], ["GET", f"/v1/payments/{payment_id}"], key_name=key)  # noqa: E731
        self.lookups.append(lookup)
        return lookup()

    def cancel_payment(self, owner, key):
        return self.run_call(self.choose_device(owner), "cancel", ["cancel", "--id", key, "--timeout", 30], ["POST", f"/v1/payments/{key}/cancel"], key_name=key)

    def send_payment(self, device, item, to, payment_id, operation="send", **terms):
        arguments, query = self.draw_wait()
        arguments += [text for name, value in terms.items() for text in (f"--{name}", value)] + ["--id", payment_id] * bool(payment_id)
        return self.run_call(device, operation, ["send", "--to", to, *arguments], ["POST", f"/v1/payments{query}", payment_id, {"to": to, **terms}], key_name=item["key"])

    def run_transfer(self):
        payer = random.choice([*MEMBERS, *MEMBERS, "shop", "employer"])
        payee = random.choice([owner for owner in [*MEMBERS, "shop"] if owner != payer])
        item = self.define_item("transfer", payer=payer, payee=payee)
        key, to, terms = item["key"], self.payees[payee, payer], {"amount": format_amount(item["cents"]), "memo": item["memo"]}
        canceller = threading.Timer(random.choice([0, 0, 0.5, 3]), self.cancel_payment, [payer, key])
        if draw_boolean(0.25):
            canceller.start()
            time.sleep(random.uniform(0, 1))
        calls = self.repeat_attempts(payer, lambda device: self.send_payment(device, item, to, key, **terms), lambda: self.look_up_payment(payer, key, key))
        self.read_wallet(random.choice([payer, payee]))
        if any(call["reply"].get("status") == "settled" for call in calls) and draw_boolean(0.3):
            self.send_payment(self.choose_device(payer), item, to, key, "send_other_terms", **terms | random.choice([{"amount": "0.77"}, {"memo": "other"}]))
        if canceller.is_alive():
            canceller.join()

    def run_transfer_without_id(self):
        """Repeats a command in one directory until it shows a result or names the interrupted payment."""
        payer, payee = random.sample(MEMBERS, 2)
        item, device = self.define_item("transfer", payer=payer, payee=payee), self.choose_device(payer)
        for _ in range(4):
            call = self.run_cli(device, "send", "send", "--to", self.payees[payee, payer], "--amount", format_amount(item["cents"]),
                                "--memo", item["memo"], *self.draw_wait()[0], interruption_factor=3, key_name=item["key"])
            if call["reply"].get("error_code") == "interrupted_payment" or call["reply"] and "error" not in call["reply"]:
                return

    def run_clear_operation(self):
        payer, kind = random.choice(["scan0", "scan1"]), random.choice(["unshield", "shield", "send-clear"])
        payee = {"scan0": "employer", "scan1": "shop"}[payer] if kind == "send-clear" else payer
        item = self.define_item(kind, payer=payer, payee=payee, cents=next(self.counter) + (90000 if kind == "unshield" else 5000))
        arguments = [kind, "--amount", format_amount(item["cents"]), *(["--to", self.clear_addresses[payee]] if payee != payer else ["--id", item["key"]])]
        attempt = lambda device: self.run_cli(device, "send", *arguments, *self.draw_wait()[0], key_name=item["key"])  # noqa: E731
        attempt(self.choose_device(payer)) if payee != payer else self.repeat_attempts(payer, attempt)

    def run_sale(self):
        seller = random.choice([*TILLS, "shop", "shop", "light1"])
        payer = random.choice([owner for owner in MEMBERS if owner != seller])
        item = self.define_item("sale", payer=payer, payee="shop" if seller in TILLS else seller, seller=seller)
        key, amount, expiry = item["key"], format_amount(item["cents"]), int(time.time() * 1000 + random.choice([4, 10, 40]) * self.options.epoch_ms)
        calls = [self.run_call(device, "request", ["request", "--id", key, "--amount", amount, "--memo", item["memo"], "--expires-at-ms", expiry],
                               ["POST", "/v1/requests", key, {"amount": amount, "memo": item["memo"], "expires_at_ms": expiry}], key_name=key)
                 for device in self.choose_devices(seller)]
        issued = [(device, call["reply"]["uri"]) for call in calls if call["is_ok"] for device in self.devices[seller] if device.name == call["device"]]
        if not issued:
            return
        look_up = lambda: self.run_call(random.choice(issued)[0], "invoice", ["requests", "--id", key], ["GET", f"/v1/requests/{key}"], key_name=key)  # noqa: E731
        self.lookups += [look_up] * 2
        if draw_boolean(0.15):
            self.run_call(issued[0][0], "cancel_request", ["cancel-request", "--id", key], ["POST", f"/v1/requests/{key}/cancel"], key_name=key)
        if draw_boolean(0.1):
            return
        self.repeat_attempts(payer, lambda device: self.send_payment(device, item, random.choice(issued)[1], random.choice([None, None, key + "a", key + "b"])), look_up)
        reply = look_up()["reply"]
        for receipt in reply.get("requests", [reply])[0].get("receipts", []):
            confirm = lambda device: self.run_call(device, "confirm", ["sale", "--receipt", receipt, "--confirm"], ["POST", f"/v1/sales/{receipt}/confirm"], key_name=key)  # noqa: E731
            run_in_parallel(confirm, self.choose_devices(seller) * draw_boolean(0.6))
            if draw_boolean(0.6):
                self.repeat_attempts(item["payee"], lambda device: self.refund_sale(device, item, receipt))
                confirm(self.choose_device(item["payee"]))
                confirm(self.choose_device(seller))

    def refund_sale(self, device, item, receipt):
        amount, (arguments, query) = format_amount(item["cents"] * random.choice([4, 4, 5, 7]) // 10), self.draw_wait()
        return self.run_call(device, "refund", ["refund", "--receipt", receipt, "--amount", amount, "--id", amount, *arguments],
                             ["POST", f"/v1/sales/{receipt}/refunds{query}", amount, {"amount": amount}], key_name=item["key"], amount=amount, receipt=receipt)

    def run_payroll(self):
        payer = random.choice(["employer", "employer", "light1"])
        payees = random.sample(self.staff, random.choice([3, 18])) + [self.payees[owner, payer] for owner in MEMBERS[2:] if owner != payer]
        rows = [{"to": to, "amount": format_amount(2000 + (number := next(self.counter))), "memo": f"secret{number}x"} for to in payees]
        amended_rows = [row if draw_boolean(0.7) else row | {"memo": row["memo"] + "amended"} for row in rows]
        key = self.define_item("payroll", payer=payer, versions=[[row["memo"] for row in version] for version in (rows, amended_rows)])["key"]

        def attempt(device, version=0):
            path, version_rows, (arguments, query) = self.root / f"{key}-{next(self.counter)}.csv", [rows, amended_rows][version], self.draw_wait()
            path.write_text("address,amount,memo\n" + "".join(",".join(row.values()) + "\n" for row in version_rows))
            total = format_amount(sum(int(row["amount"].replace(".", "")) for row in version_rows))
            arguments += ["--id", key, "--memo-column", "memo", "--total", total, "--yes", "--repay-refunded", *["--amend", 1] * version]
            body = {"payments": version_rows, "total": total, "repay_refunded": True} | ({"amends_revision": 1} if version else {})
            return self.run_call(device, "payroll", ["payroll", path, *arguments], ["POST", f"/v1/payrolls{query}", key, body], key_name=key, version=version)

        def mark_refunded_wage():
            parts = [part for part in self.look_up_payment(payer, key, key)["reply"].get("parts", []) if part["status"] == "refunded"]
            if parts and draw_boolean(0.6):
                arguments = ["mark-paid", "--id", key, "--part", random.choice(parts)["part_index"]]
                run_in_parallel(lambda task: task(self.choose_device(payer)), [attempt, lambda device: self.run_cli(device, "mark", *arguments, key_name=key)])

        rival = threading.Timer(random.uniform(1, 9), random.choice([lambda: self.cancel_payment(payer, key), lambda: attempt(self.choose_device(payer), 1), lambda: None]))
        rival.start()
        self.repeat_attempts(payer, attempt, mark_refunded_wage)
        rival.join()
        self.look_up_payment(payer, key, key)

    def run_claims(self):
        rows = [{"reference": f"M{index}", "amount": format_amount(700000 + 10 * next(self.counter))} for index in range(2)]
        key = self.define_item("claims", payer="employer", rows=rows)["key"]
        path, links = self.root / f"{key}.csv", self.root / f"{key}-links.csv"
        path.write_text("reference,amount\n" + "".join(",".join(row.values()) + "\n" for row in rows))
        total = format_amount(sum(int(row["amount"].replace(".", "")) for row in rows))
        self.repeat_attempts("employer", lambda device: self.run_call(
            device, "fund", ["claims", "fund", path, "--id", key, "--total", total], ["POST", f"/v1/claims/{key}/fund", None, {"rows": rows, "total": total}], key_name=key))
        report = lambda: self.run_call(self.choose_device("employer"), "report", ["claims", "report", "--id", key], ["GET", f"/v1/claims/{key}"], key_name=key)  # noqa: E731
        self.lookups += [report] * 2
        if not self.run_cli(self.choose_device("employer"), "export", "claims", "export", "--id", key, "--output", links, interruption_factor=0)["is_ok"]:
            return
        for row in csv.DictReader(links.read_text("utf-8-sig").splitlines()):
            def redeem(device):
                context = {"key_name": key, "amount": row["amount"]}
                if device.owner == "employer":
                    return self.run_call(device, "reclaim", ["claims", "reclaim", "--id", key, row["reference"]], ["POST", f"/v1/claims/{key}/reclaim", None, {"references": [row["reference"]]}], **context)
                return self.run_call(device, "redeem", ["claims", "redeem"], ["POST", "/v1/redemptions", None, {"code": row["link"]}], stdin=row["link"], **context)
            if not self.stop_event.is_set():
                run_in_parallel(lambda owner: self.repeat_attempts(owner, redeem, report), random.sample([*MEMBERS, "employer"], 2))

    def read_wallet(self, owner=None):
        device = self.choose_device(owner or random.choice([*MEMBERS, "shop", "employer", *TILLS]))
        operation = "history" if device.owner in TILLS else random.choice(["history", "balance", "statement"])
        self.run_call(device, operation, [operation], ["GET", "/v1/payments" if operation == "history" else f"/v1/{operation}"])

    def run_reads(self):
        self.read_wallet()
        if self.lookups:
            random.choice(self.lookups)()

    def replace_device(self):
        """Replaces a copy without a server by a restore or by a backup."""
        owner = random.choice([*MEMBERS, "employer"])
        device = Device(f"{owner}-{next(self.counter)}", owner)
        if draw_boolean(0.6):
            device = self.restore_device(owner, *["--scan"] * (owner.startswith("light") and draw_boolean(0.3)), interruption_factor=1)
        elif not self.run_cli(self.choose_device(owner), "backup", "backup", "--to", self.root / device.name, interruption_factor=0)["is_ok"]:
            return
        self.stop_event.wait(random.uniform(5, 25))
        if device:
            self.devices[owner] = [*self.devices[owner][:2], device]

    # Consumers of events

    def follow_stream(self, owner):
        """Reads /v1/incoming from any served copy, and resumes with Last-Event-ID."""
        cursor = "0"
        while not self.end_event.wait(0.5):
            device = random.choice([device for device in self.served if device.owner == owner])
            connection = http.client.HTTPConnection("127.0.0.1", device.port, timeout=random.uniform(2, 8))
            with contextlib.suppress(OSError, http.client.HTTPException, ValueError), contextlib.closing(connection):
                connection.request("GET", "/v1/incoming", headers={"Authorization": f"Bearer {TOKEN}", "Last-Event-ID": cursor})
                response, fields = connection.getresponse(), {}
                if response.status == 400:
                    cursor = "0"
                    self.write_event("stream_reset", owner=owner, device=device.name, reply=json.loads(response.read()))
                while response.status == 200 and (line := response.readline().decode()):
                    fields.update([line.strip().split(": ", 1)] if ": " in line else [])
                    if line == "\n" and "data" in fields:
                        self.write_event("stream", owner=owner, device=device.name, entry=json.loads(fields.pop("data")))
                        cursor = fields["id"]

    def follow_pages(self, device):
        cursor = 0
        while not self.end_event.wait(2):
            reply = self.run_http(device, "page", "GET", f"/v1/payments?events=true&after={cursor}")["reply"]
            cursor = 0 if reply.get("error_code") == "unknown_cursor" else reply.get("next", cursor)

    def receive_webhooks(self):
        load = self

        class Receiver(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                body, status = self.rfile.read(int(self.headers["content-length"])).decode(), 500 if not load.stop_event.is_set() and draw_boolean(0.2) else 204
                load.write_event("webhook", device=self.path[1:], headers={name.lower(): value for name, value in self.headers.items()}, body=body, status=status)
                self.send_response(status), self.send_header("Content-Length", "0"), self.end_headers()

            def log_message(self, *_):
                pass

        http.server.ThreadingHTTPServer(("127.0.0.1", WEBHOOK_PORT), Receiver).serve_forever()

    # Faults

    def inject_fault(self, scope):
        """`scope` is "nodes" (at most 3 of a chain), "outage", "parent" (the root or the zone), "gateway" (one), "gateways" or "clients"."""
        cluster, chains = self.cluster, sorted({name.rsplit("-", 1)[0] for name in self.cluster.ports if not name.startswith("gateway")})
        chain, gateways, is_one_way = random.choice([chain for chain in chains if scope not in ("parent", "shard") or chain.startswith("shard") == (scope == "shard")]), cluster.list_names("gateway"), draw_boolean(0.5)
        clients = [device.name for devices in self.devices.values() for device in devices]
        nodes, action = cluster.list_names(chain), random.choice(self.options.actions.split(","))
        operator_index = str(random.randrange(5))
        gateway_peers = [gateways, clients, nodes, [name for name in cluster.ports if name not in gateways], [*cluster.ports, *clients]]
        candidates, count, peers = {
            "nodes": (nodes, 3, [list(cluster.ports), nodes, random.sample(nodes, 5), [name for name in cluster.ports if name not in nodes]]),
            "parent": (nodes, random.choice([5, 10, 10]), [list(cluster.ports), list(cluster.ports), [name for name in cluster.ports if name not in gateways]]),
            "shard": (nodes, random.choice([4, 10]), [list(cluster.ports)]),
            "gateway": (operator := [name for name in gateways if name.split("-")[1] == operator_index], random.choice([1, 2, 9]), [*gateway_peers, operator]),
            "outage": (list(cluster.ports), 99, [nodes]) if action == "kill" and draw_boolean(0.4) else
            (nodes, random.choice([4, 5, 10, 10]), [list(cluster.ports), *map(cluster.list_names, chains), gateways]),
            "gateways": (gateways, random.choice([1, 1, 2, 4, 5, len(gateways)]), gateway_peers),
            "clients": (clients, random.choice([2, 4]), [gateways, random.sample(gateways, 2), random.sample(gateways, 4)]) if action == "partition"
            else ([device.name for device in self.served], 1, [[]]),
        }[scope]
        with self.lock:
            names = random.sample(available := [name for name in candidates if name not in self.faulty_names], min(count, len(available)))
            if scope == "nodes" and len(available) < 10:
                return
            self.faulty_names.update(names)
        action = "kill" if action not in ("pause", "partition") and scope in ("outage", "parent", "clients", "shard") else action
        sides = random.sample([names, random.choice(peers)], 2)
        for name in names:
            if name in cluster.servers and cluster.servers[name].poll() is not None:
                self.write_event("unexpected_exit", name=name, status=cluster.servers[name].returncode)
        fault = self.write_event("fault", scope=scope, action=action, names=names, sides=sides * (action == "partition"), is_one_way=is_one_way)
        if action == "kill" and scope == "clients":
            for device in (device for device in self.served if device.name in names):
                cluster.servers[device.name].send_signal(random.choice([signal.SIGKILL, signal.SIGTERM]))
                cluster.servers[device.name].wait()
                self.stop_event.wait(random.uniform(0, 8))
                self.start_wallet_server(device)
        else:
            with (cluster.drop_packets(*sides, is_one_way) if action == "partition" else cluster.pause_servers(names) if action == "pause"
                  else cluster.kill_servers(names, action)):
                self.stop_event.wait(128 * self.options.epoch_ms / 1000 if scope == "shard" else random.uniform(2, self.options.max_fault_seconds))
        if scope in ("nodes", "gateway") or action == "wipe":
            wait_until(lambda: all(cluster.fetch_page(name, "/ready")[0] == 200 for name in names) or self.stop_event.is_set(), 90)
        self.write_event("fault_end", start=fault["time"], scope=scope, names=names)
        self.faulty_names.difference_update(names)

    def repeat_task(self, function, max_pause_seconds):
        while not self.stop_event.wait(random.uniform(0, max_pause_seconds)):
            try:
                function()
            except Exception:
                self.write_event("harness_error", text=traceback.format_exc())

    def run_phases(self):
        start_thread = lambda function, *arguments: (thread := threading.Thread(target=function, args=arguments, daemon=True)).start() or thread  # noqa: E731
        start_thread(self.receive_webhooks)
        if self.options.background_rate:
            self.cluster.start_background_load(self.options.background_rate, self.options.seconds + 20)
        self.create_clients()
        for owner in {device.owner for device in self.served}:
            start_thread(self.follow_stream, owner)
        for device in self.served:
            start_thread(self.follow_pages, device)
        if "rollback" in self.options.actions:
            self.cluster.save_images()
        tasks = [(getattr(self, name), 3) for name in self.options.tasks.split(",")]
        pauses = {"nodes": 8, "parent": 25, "shard": 60, "gateway": 12, "outage": 45, "gateways": 25, "clients": 10, "liar": 6, "liars": 10}
        tasks += [(lambda scope=scope: self.inject_fault(scope), pauses[scope]) for scope in self.options.faults.split(",") if scope]
        threads = [start_thread(self.repeat_task, *task) for task in tasks]
        log_step("load started")
        time.sleep(self.options.seconds)
        self.stop_event.set()
        self.write_event("load_end")
        [thread.join() for thread in threads]
        list_unready = lambda: [name for name in self.cluster.ports if self.cluster.fetch_page(name, "/ready")[0] != 200]  # noqa: E731
        wait_until(lambda: not list_unready(), 90)
        for name in list_unready():
            self.write_event("not_ready", name=name, page=self.cluster.fetch_page(name, "/ready"))
        self.write_event("ready")
        log_step("faults ended")
        devices = [device for devices in self.devices.values() for device in devices]
        read_balance = lambda device: self.run_cli(device, "drain", "sync" if device.owner in TILLS else "balance")["reply"].get("pending", "0.00")  # noqa: E731
        wait_until(lambda: set(run_in_parallel(read_balance, devices)) == {"0.00"} or time.sleep(4), 140 * self.options.epoch_ms / 1000)
        time.sleep(35 * self.options.epoch_ms / 1000)
        run_in_parallel(lambda lookup: lookup(), random.sample(self.lookups, min(len(self.lookups), 120)))
        self.finish_tasks()
        self.write_event("final_reads")
        references = run_in_parallel(lambda owner: self.restore_device(owner, *["--scan"] * owner.startswith("light")), self.devices)
        self.write_event("references", devices={device.owner: device.name for device in references})
        for operation in "history", "balance", "statement":
            run_in_parallel(lambda device: self.run_cli(device, operation, operation, is_final=True),
                            [device for device in devices + references if operation != "balance" or device.owner not in TILLS])
        for device in self.served:
            self.write_event("webhook_list", device=device.name, reply=self.require_cli(device, "webhook", "list"))
        for name, server in self.cluster.servers.items():
            if server.poll() is not None:
                self.write_event("unexpected_exit", name=name, status=server.returncode)
        result = self.cluster.inspect_network("audit")
        self.write_event("audit", status=result.exit_status, reply=result.reply)
        self.end_event.set()


def main(load_class):
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--seconds", type=int, default=240)
    parser.add_argument("--epoch-ms", type=int, default=1000)
    parser.add_argument("--faults", default="nodes,nodes,outage,gateways,clients,clients", help="one thread for each scope")
    parser.add_argument("--max-fault-seconds", type=float, default=22)
    parser.add_argument("--interruption-probability", type=float, default=0.2)
    parser.add_argument("--tasks", default="run_transfer,run_transfer,run_transfer_without_id,run_sale,run_sale,run_sale,run_payroll,run_claims,run_clear_operation,run_reads,run_reads,replace_device,run_wait,run_wait,run_approval,run_move")
    parser.add_argument("--actions", default="kill,pause,partition,partition,partition,wipe", help="also damage, rollback and image")
    parser.add_argument("--background-rate", type=int, default=0, help="transfers per second with simulated proofs, on a benchmark network")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--devnet-options", default="")
    options = parser.parse_args()
    random.seed(options.seed)
    enter_network_namespace()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    options.output_directory.mkdir()
    cluster = Cluster(options.output_directory.resolve())
    try:
        cluster.start_cluster(options.background_rate > 0, "--epoch-ms", options.epoch_ms, "--shards", LAST_SHARD + 1, *options.devnet_options.split())
        load_class(cluster, options).run_phases()
    except BaseException:
        traceback.print_exc()
    finally:
        cluster.spawn_process = None
        cluster.stop_all()
        log_step("stopped")
        os._exit(0)
