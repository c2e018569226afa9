"""L97, L98: `status` says "Payments work" while the sync processes of 2 operators have lost their ingest, and no light wallet can sync."""

import contextlib
import re
import socket
import threading
import time

from harness import Devnet, log_step, require_condition, run_scenario

SYNC_NAMES, PROXY_PORT = ["gateway-0-sync-0", "gateway-1-sync-0"], 21490


class Proxy:
    """Forwards TCP connections until `close_connections`, and refuses them afterwards."""

    def __init__(self, port: int, target_port: int) -> None:
        self.sockets, self.target_port = [socket.create_server(("127.0.0.1", port))], target_port
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                pair = [self.sockets[0].accept()[0], socket.create_connection(("127.0.0.1", self.target_port))]
                self.sockets += pair
                for ends in pair, pair[::-1]:
                    threading.Thread(target=self.copy_bytes, args=ends, daemon=True).start()

    @staticmethod
    def copy_bytes(source: socket.socket, destination: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                destination.sendall(data)
            destination.shutdown(socket.SHUT_WR)

    def close_connections(self) -> None:
        for connection in self.sockets:
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


def run_test(devnet: Devnet) -> bool:
    devnet.start_all("--base-port", 21300, "--epoch-ms", 1000, "--serving-processes", 1, "--ingest-copies", 1)
    devnet.stop_processes(SYNC_NAMES)
    proxies = []
    for index, name in enumerate(SYNC_NAMES):
        path = devnet.get_process_directory(name) / "config.toml"
        port = devnet.read_manifest()[name.replace("sync", "ingest")]["port"]
        proxies.append(Proxy(PROXY_PORT + index, port))
        path.write_text(re.sub(rf":{port}\b", f":{PROXY_PORT + index}", path.read_text()))
    devnet.start_processes(SYNC_NAMES)
    devnet.wait_until_ready(SYNC_NAMES)
    address = devnet.create_wallet("phone", 0, "--light")["address"]

    def observe_network(label: str) -> tuple[bool, bool]:
        """Returns whether the light wallet syncs, and whether `status` reports `too_few_operators`."""
        devnet.fund_address(address, "1")
        balance, status = devnet.run_wallet("phone", "balance"), devnet.inspect_network("status")
        codes = [problem["code"] for problem in status.reply["problems"]]
        log_step(f"{label}: balance={balance.reply.get('error_code') or balance.reply['private']} status_exit={status.exit_status} "
                 f"summary={status.reply['summary']['text']!r} problems={codes}")
        for name in "gateway-0-serving-0", "gateway-0-sync-0":
            log_step(f"    {name} /ready={devnet.fetch_page(name, '/ready')}")
        return balance.exit_status == 0, "too_few_operators" in codes

    require_condition(observe_network("control with the proxies open") == (True, False), "the first control has failed")
    for proxy in proxies:
        proxy.close_connections()
    time.sleep(10)
    can_sync, is_reported = observe_network("sync processes without ingest")
    devnet.stop_processes(SYNC_NAMES)
    time.sleep(6)
    require_condition(observe_network("control with stopped sync processes") == (False, True), "the second control has failed")
    return can_sync or is_reported


run_scenario(run_test)
