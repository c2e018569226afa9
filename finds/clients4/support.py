"""Shared functions. SHARDNOTE_BIN names the programs under test, and SHARDNOTE_OLD_BIN those of 0.4.0.

If SHARDNOTE_DEVNET names a running devnet, the scripts use it. Otherwise each starts its own, on the ports
from SHARDNOTE_BASE_PORT (default 24000).
"""

import contextlib
import http.client
import json
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import Devnet, get_executable, list_nodes, log_step, require_condition, wait_until  # noqa: F401

TOKEN = "t" * 40
BASE_PORT = int(os.environ.get("SHARDNOTE_BASE_PORT", "24000"))
EPOCH_SECONDS = float(os.environ.get("SHARDNOTE_EPOCH_SECONDS", "2"))


def find_free_port():
    while True:
        with contextlib.suppress(OSError), socket.create_server(("127.0.0.1", port := BASE_PORT + random.randrange(500, 1000))):
            return port


def run_parallel(*functions):
    with ThreadPoolExecutor(len(functions)) as executor:
        return [future.result() for future in [executor.submit(function) for function in functions]]


class Client(Devnet):
    def start_network(self, *options):
        self.start_all("--epoch-ms", int(EPOCH_SECONDS * 1000), "--gateways", 5, "--base-port", BASE_PORT, *options)

    def create_funded_wallet(self, name, amount, *options, shard=0):
        wallet = self.create_wallet(name, shard, *options)
        self.fund_address(wallet["address"], amount)
        return wallet

    def log_wallet(self, name, *arguments, limit=300, keys=None, **options):
        result = self.run_wallet(name, *arguments, **options)
        selected_keys = [*(keys or ("id", "status")), "error_code", "error"] if keys or "error" in result.reply else result.reply
        text = json.dumps({key: result.reply[key] for key in selected_keys if key in result.reply})
        log_step(f"{name} {' '.join(str(argument)[:22] for argument in arguments)} -> {result.exit_status} {text[:limit]}")
        return result

    def write_file(self, name, header, rows):
        (self.root_directory / name).write_text("\n".join([header, *(",".join(map(str, row)) for row in rows)]) + "\n")
        return name

    @contextlib.contextmanager
    def pause_processes(self, names):
        pids = [self.find_pid(name) for name in names]
        require_condition(all(pids), f"one of names={names} is not running")
        try:
            for pid in pids:
                os.kill(pid, signal.SIGSTOP)
            yield
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)

    def pause_chain(self, chain):
        return self.pause_processes(list_nodes(chain))

    def wait_for_health(self, name):
        def is_healthy():
            reply = self.run_wallet(name, "sync").reply
            return reply.get("stale") is False and not reply["lagging_chains"]

        require_condition(wait_until(is_healthy, 120), "the network has not recovered")


class WalletServer:
    def __init__(self, client, name, *options):
        self.port = find_free_port()
        command = [client.executable, "wallet", "--dir", client.root_directory / name, "serve", "--listen", f"127.0.0.1:{self.port}", *options]
        with (client.root_directory / f"{name}.log").open("ab") as log:
            self.process = subprocess.Popen(command, stdout=log, stderr=log, env=os.environ | {"SHARDNOTE_API_TOKEN": TOKEN})
        client.children.append(self.process)
        require_condition(wait_until(lambda: self.send_request("GET", "/health")[0] == 200, 90), "the server is not healthy")

    def stop_process(self):
        self.process.kill()
        self.process.wait()

    def send_request(self, method, path, key=None, body=None, token=TOKEN, timeout_seconds=400):
        """Returns the HTTP status and the reply; the status is 0 without a response."""
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"} | ({"Idempotency-Key": key} if key else {})
        with contextlib.suppress(OSError), contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.port, timeout=timeout_seconds)) as connection:
            connection.request(method, path, None if body is None else json.dumps(body), headers)
            response = connection.getresponse()
            return response.status, json.loads(response.read())
        return 0, {}

    def log_request(self, method, path, key=None, body=None, limit=260, **options):
        status, reply = self.send_request(method, path, key, body, **options)
        log_step(f"{method} {path} key={key} -> {status} {json.dumps(reply)[:limit]}")
        return status, reply

    def require_call(self, *arguments, **options):
        status, reply = self.send_request(*arguments, **options)
        require_condition(status == 200, f"arguments={arguments[:3]} failed with status={status}: {reply}")
        return reply


def run_scenario(scenario):
    """Exits with 0 if `scenario` returns True, with 1 if it returns False, and with 2 if it raises."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    root_directory, client = Path(tempfile.mkdtemp(prefix=Path(sys.argv[0]).stem + "-")).resolve(), None
    shared_directory = os.environ.get("SHARDNOTE_DEVNET")
    try:
        client = Client(root_directory)
        if shared_directory:
            client.directory = Path(shared_directory)
            client.network_file = client.directory / "network.toml"
        else:
            client.start_network()
        exit_status = 0 if scenario(client) else 1
    except Exception:
        traceback.print_exc()
        exit_status = 2
    finally:
        for child in client.children if client else []:
            child.kill()
        if client and not shared_directory:
            client.stop_all()
        if not os.environ.get("KEEP_DIRECTORY"):
            shutil.rmtree(root_directory, ignore_errors=True)
    log_step(f"exit_status={exit_status}")
    sys.exit(exit_status)


@contextlib.contextmanager
def disconnect_gateway(client, name):
    """Runs the gateway with a network file whose endpoints refuse connections, so that it answers from old data. Yields its URL."""
    sockets = {}

    def replace_endpoint(match):
        if match[0] not in sockets:
            sockets[match[0]] = socket.socket()
            sockets[match[0]].bind(("127.0.0.1", find_free_port()))
        return f"127.0.0.1:{sockets[match[0]].getsockname()[1]}"

    (client.directory / "disconnected.toml").write_text(re.sub(r"127\.0\.0\.1:\d+", replace_endpoint, client.network_file.read_text()))
    config = client.get_process_directory(name) / "config.toml"
    original_text = config.read_text()
    client.stop_processes([name])
    config.write_text(original_text.replace("network.toml", "disconnected.toml"))
    process = client.spawn_server("gateway", name)
    try:
        require_condition(wait_until(lambda: client.fetch_page(name, "/health")[0] == 200, 30), f"{name} has not started")
        yield f"http://127.0.0.1:{client.read_manifest()[name]['port']}"
    finally:
        process.kill()
        process.wait()
        config.write_text(original_text)
        client.start_processes([name])
