"""Runs scripted scenarios on a devnet in a private network namespace, and records each command, reply, fault and case.

A case has the ids of its promises, the observed value and the expected one. `report.py` compares them.
An id that ends with `~` marks a case that covers only a secondary claim of its promise.
"""

import contextlib
import http.client
import itertools
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import Cluster, enter_network_namespace
from harness import fetch_url, list_nodes, log_step, require_condition, wait_until  # noqa: F401

SOURCE = Path(os.environ.get("SHARDNOTE_SOURCE", "."))
GATEWAYS = [f"gateway-{index}" for index in range(5)]
thread_state = threading.local()


class Reply(dict):
    """The JSON object of a command or HTTP response. `status` is the exit status or the HTTP status."""

    status, stderr, text, start, end = None, "", "", 0.0, 0.0

    def __missing__(self, key):
        return None

    @property
    def result(self):
        """Returns "ok", the `error_code`, or the status."""
        return "ok" if self.status in (0, 200, 201) else self["error_code"] or self.status

    def require(self):
        require_condition(self.result == "ok", f"status={self.status} reply={self.text[:600]} stderr={self.stderr[-400:]}")
        return self

    def select(self, keys):
        return [self[key] for key in keys.split()]


def run_in_parallel(function, items):
    name = getattr(thread_state, "scenario", None)

    def run_item(item):
        thread_state.scenario = name
        return function(item)
    with ThreadPoolExecutor(40) as executor:
        return list(executor.map(run_item, items))


def split_arguments(arguments):
    """Splits the first argument, and each whose first or second word is an option, at spaces."""
    return [word for index, text in enumerate(map(str, arguments)) for word in (text.split() if index == 0 or re.match(r"([a-z-]+ )?--", text) else [text])]


def parse_cents(text):
    return int(text.replace(".", ""))


class Command:
    def __init__(self, network, name, arguments, stdin="", environment=None, executable=None, timeout=300, keeps_stdin=False):
        self.network, self.name, self.arguments, self.start, self.lines, self.output = network, name, arguments, time.time(), [], []
        self.process = subprocess.Popen([str(executable or network.executable), *arguments], group=network.get_group_id(name), start_new_session=True, text=True, errors="replace",
                                        cwd=network.root_directory, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, env=os.environ | (environment or {}))
        network.children.append(self.process)
        with contextlib.suppress(OSError):
            self.process.stdin.write(stdin)
            self.process.stdin.flush() if keeps_stdin else self.process.stdin.close()
        self.line_times = {}
        self.threads = [threading.Thread(target=lambda: [(self.line_times.setdefault(line.strip(), time.time()), self.lines.append(line)) for line in self.process.stderr], daemon=True),
                        threading.Thread(target=lambda: [self.output.append(line) for line in self.process.stdout], daemon=True)]
        self.timeout = timeout
        [thread.start() for thread in self.threads]

    def wait_for_line(self, pattern, timeout=60):
        deadline = time.time() + timeout
        while not (match := re.search(pattern, "".join(self.lines + self.output))) and time.time() < deadline and any(thread.is_alive() for thread in self.threads):
            time.sleep(0.003)
        return match

    def stop(self, signal_number=signal.SIGKILL):
        self.process.send_signal(signal_number)
        return self.wait()

    def wait(self):
        try:
            self.process.wait(self.timeout)
        except subprocess.TimeoutExpired:
            self.process.kill(), self.process.wait()
        [thread.join(3) for thread in self.threads]
        stderr = "".join(line for line in self.lines if "\x1b[30" not in line)
        return self.network.record_reply(self.name, "cli", self.arguments, self.start, self.process.returncode, "".join(self.output), stderr)


class Wallet:
    def __init__(self, network, name):
        self.network, self.name, self.directory = network, name, network.root_directory / name

    def start(self, *arguments, **options):
        return Command(self.network, self.name, ["--json", "wallet", "--dir", self.name, *split_arguments(arguments)], **options)

    def __call__(self, *arguments, **options):
        return self.start(*arguments, **options).wait()

    def send(self, to, amount, *arguments, **options):
        return self("send --to", getattr(to, "address", to), "--amount", amount, *arguments, **options)

    def get_balance(self):
        return self("balance").require()["private"]

    def list_payments(self, direction=None, **fields):
        fields |= {"direction": direction} if direction else {}
        return [entry for entry in self("history").require()["payments"] if all(entry[key] == value for key, value in fields.items())]

    def issue_request(self, *arguments):
        return self("request", *arguments).require()["uri"]

    def import_key(self, name, command, key, *arguments):
        copy = Wallet(self.network, f"{self.name}-{name}")
        copy.reply = copy(command, "--network", self.network.network_file, *arguments, stdin=key).require()
        copy.address, copy.mnemonic = getattr(self, "address", None), getattr(self, "mnemonic", None)
        return copy

    def restore(self, name, *arguments):
        return self.import_key(name, "restore", self.mnemonic, *arguments)

    def add_till(self, name, *arguments):
        return self.import_key(name, "import-till-key", self("till add", name, *arguments).require()["till_key"])

    def run_payroll(self, text, *arguments, **options):
        self.last_file = self.network.write_file(f"wages-{next(self.network.counter)}.csv", text)
        return self("payroll", self.last_file, *arguments, **options)

    def serve(self, *arguments):
        self.port = 23000 + next(self.network.counter) % 900
        self.server = self.start("serve --listen", f"127.0.0.1:{self.port}", *arguments)
        require_condition(wait_until(lambda: self.call("GET /health", None).status == 200, 60), f"{self.name} does not serve: {self.server.lines[-3:]}")

    def call(self, route, token="", body=None, key=None):
        """Calls `serve`. The token "" stands for the wallet's own."""
        token = (self.directory / "api-token").read_text().strip() if token == "" else token
        headers = {"Content-Type": "application/json"} | ({"Authorization": f"Bearer {token}"} if token else {}) | ({"Idempotency-Key": key} if key else {})
        start, status, text, connection = time.time(), -1, "", http.client.HTTPConnection("127.0.0.1", self.port, timeout=90)
        with contextlib.suppress(OSError, http.client.HTTPException), contextlib.closing(connection):
            with contextlib.suppress(BrokenPipeError, ConnectionResetError):
                connection.request(*route.split(), None if body is None else json.dumps(body), headers)
            response = connection.getresponse()
            status, text = response.status, response.read().decode()
        return self.network.record_reply(self.name, "http", [route, key, json.dumps(body)[:2000]], start, status, text, "")


class Network(Cluster):
    def __init__(self, root_directory):
        super().__init__(root_directory)
        self.file, self.file_lock, self.line_count, self.counter, self.is_benchmark = (root_directory / "record.jsonl").open("w"), threading.Lock(), 0, itertools.count(1), False

    def write_event(self, event, **fields):
        with self.file_lock:
            self.line_count += 1
            print(json.dumps({"event": event, "time": time.time(), "scenario": getattr(thread_state, "scenario", None), **fields}, default=str), file=self.file, flush=True)
            return self.line_count

    def record_reply(self, name, interface, arguments, start, status, text, stderr):
        reply = Reply()
        with contextlib.suppress(ValueError, TypeError):
            reply.update(json.loads(text))
        reply.status, reply.text, reply.stderr, reply.start, reply.end = status, text, stderr, start, time.time()
        thread_state.line = self.write_event("call", device=name, interface=interface, arguments=arguments, start=start, status=status, reply=reply, text="" if reply else text[-3000:], stderr=stderr[-1500:])
        return reply

    def expect(self, promises, claim, observed, expected=True):
        observed, expected = json.loads(json.dumps([observed, expected], default=str))
        line = self.write_event("case", promises=promises.split(), claim=claim, observed=observed, expected=expected, call_line=getattr(thread_state, "line", None))
        if observed != expected:
            log_step(f"VIOLATION line={line} call_line={getattr(thread_state, 'line', None)} {promises}: {claim}: observed={str(observed)[:500]} expected={str(expected)[:300]}")

    def expect_range(self, promises, claim, value, low, high):
        self.expect(promises, f"{claim} (measured {value if value is None else round(value, 2)})", value, value if value is not None and low <= value <= high else f"{low} to {high}")

    def record_fault(self, text):
        self.write_event("fault", text=text)

    def start_command(self, *arguments, name="operator", **options):
        return Command(self, name, ["--json", *split_arguments(arguments)], **options)

    def __call__(self, *arguments, **options):
        return self.start_command(*arguments, **options).wait()

    def inspect(self, command, *arguments, **options):
        return self(command, "--network", self.network_file, *arguments, **options)

    def run_tool(self, executable, *arguments, **options):
        return Command(self, "operator", list(map(str, arguments)), executable=executable, **options).wait()

    def write_file(self, name, contents):
        (self.root_directory / name).write_bytes(contents.encode() if isinstance(contents, str) else contents)
        return name

    def add_wallet(self, name, shard, amount=None, is_light=False):
        wallet = Wallet(self, name)
        wallet.address, wallet.mnemonic = wallet("create --network", self.network_file, "--shard", shard, *["--light"] * is_light).require().select("address mnemonic")
        if amount:
            self("devnet fund --dir", self.directory, "--to", wallet.address, "--amount", amount).require()
        return wallet

    def start_network(self, *options):
        self.start_cluster(False, "--epoch-ms", 1000, *options)
        self.network_id = self.inspect("status")["network_id"]

    def kill(self, names, signal_number=signal.SIGKILL):
        self.record_fault(f"{signal_number.name} {' '.join(names)}")
        servers = [self.servers.pop(name) for name in names if name in self.servers]
        [server.send_signal(signal_number) for server in servers], [server.wait() for server in servers]

    def restart(self, names, waits=True):
        [self.start_server(name) for name in names if name not in self.servers]
        return not waits or self.is_ready(names)

    def is_ready(self, names, timeout=90):
        is_ready = wait_until(lambda: all(self.get_page(name, "/ready")[0] == 200 for name in names), timeout)
        self.write_event("probe", names=list(names), failures={name: page for name in names if (page := self.get_page(name, "/ready"))[0] != 200})
        return is_ready

    def get_page(self, name, path):
        return fetch_url(f"http://127.0.0.1:{self.ports[name]}{path}")

    def wait_for_problem(self, name, code, timeout=30):
        is_shown = wait_until(lambda: code in self.get_page(name, "/ready")[1], timeout)
        self.write_event("probe", names=[name], page=self.get_page(name, "/ready"))
        return is_shown

    def wipe(self, names, logs=False):
        self.record_fault(f"wipe {'data and vote logs' if logs else 'data'} of {' '.join(names)}")
        for name in names:
            shutil.rmtree(self.get_data_directory(name), ignore_errors=True)
            for path in self.get_process_directory(name).glob("node.key.*") if logs else []:
                shutil.rmtree(path) if path.is_dir() else path.unlink()

    @contextlib.contextmanager
    def isolate(self, names, peers=None):
        self.record_fault(f"partition {' '.join(names)} from {'all other servers' if peers is None else ' '.join(peers)}")
        with self.drop_packets(names, [name for name in self.ports if name not in names] if peers is None else peers):
            yield
        self.write_event("fault_end")

    def wait_until_healthy(self, timeout=90):
        return wait_until(lambda: (reply := self.inspect("status")).status == 0 and not reply["problems"] or time.sleep(1), timeout)

    def run_scenarios(self, *scenarios, thread_count=6):
        """Runs `scenarios` concurrently. The environment variable ONLY selects some by name."""
        def run_scenario(scenario):
            thread_state.scenario = scenario.__name__
            try:
                self.write_event("scenario_start")
                scenario(self)
                self.write_event("scenario_end")
                log_step(f"{scenario.__name__} ended")
            except Exception:
                self.write_event("scenario_error", text=traceback.format_exc())
                log_step(f"ERROR in {scenario.__name__}: {traceback.format_exc()[-1500:]}")
        with ThreadPoolExecutor(thread_count) as executor:
            list(executor.map(run_scenario, [scenario for scenario in scenarios if scenario.__name__ in os.environ.get("ONLY", scenario.__name__).split(",")]))


class Payments:
    """A payer on the first shard and a payee on the last. Each payment must settle, and the payee must have all of them."""

    def __init__(self, net, shard_count=1):
        self.net, self.count = net, 0
        self.payer, self.payee = net.add_wallet("payer", 0, 1000), net.add_wallet("payee", shard_count - 1)

    def expect_payment(self, promises, claim, *options):
        self.count += 1
        reply = self.payer.send(self.payee, 1, "--allow-delay --timeout 45 --id", f"p{self.count}", *options)
        self.net.expect(promises, claim, [reply["status"] or reply.result, self.payee.get_balance()], ["settled", f"{self.count}.00"])


def run_part(function):
    """Calls `function` with a `Network` in the directory that the first argument names."""
    enter_network_namespace()
    (directory := Path(sys.argv[1]).resolve()).mkdir(parents=True)
    network = Network(directory)
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        signal.signal(signal_number, lambda *_: (network.stop_all(), os._exit(2)))
    try:
        function(network)
    except BaseException:
        network.write_event("scenario_error", text=traceback.format_exc())
        traceback.print_exc()
    finally:
        network.stop_all()
        log_step("stopped")
        os._exit(0)
