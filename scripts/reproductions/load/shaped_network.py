"""A benchmark network whose selected links pass through a proxy with a delay and shared rate limits.

Run as a program, this file is that proxy. BASE_PORT selects the network's ports.
"""

import asyncio
import collections
import contextlib
import json
import os
import re
import resource
import shutil
import socket
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request
from pathlib import Path

from harness import CONTROL_FIELDS, Network, get_program

CHUNK_SIZE = 4096


class ShapedNetwork(Network):
    """`is_proxied(first, second)` selects links by process names. Clients use only gateway-0."""

    def __init__(
        self, directory, shard_count, zone_count, epoch_ms, is_proxied, gateway_count=1, options=()
    ):
        self.directory, self.network_directory = directory, directory / "net"
        self.epoch_seconds, self.load_process, self.proxy = epoch_ms / 1000, None, None
        library = directory / "faults.so"
        subprocess.run(
            [
                "cc",
                "-O2",
                "-shared",
                "-fPIC",
                "-o",
                library,
                Path(__file__).with_name("faults.c"),
                "-ldl",
            ],
            check=True,
        )
        arguments = f"--shards {shard_count} --zones {zone_count} --epoch-ms {epoch_ms} --gateways {gateway_count}".split()
        subprocess.run(
            [
                get_program("shardnote-bench"),
                "network",
                "generate",
                "--dir",
                self.network_directory,
                *arguments,
                *options,
            ],
            check=True,
            capture_output=True,
        )
        network_path = self.network_directory / "network.toml"
        if base_port := int(os.environ.get("BASE_PORT", "0")):
            new_ports = {
                str(port + offset): str(base_port + 2 * index + offset)
                for index, port in enumerate(self.read_ports().values())
                for offset in (0, 1)
            }
            for path in [
                *self.network_directory.glob("*.toml"),
                *self.network_directory.glob("processes/*/config.toml"),
            ]:
                text = re.sub(
                    r"(127\.0\.0\.1:|port = )(\d+)",
                    lambda match: match[1] + new_ports[match[2]],
                    path.read_text(),
                )
                path.write_text(text.replace("has_fixed_ports = false", "has_fixed_ports = true"))
        self.ports = self.read_ports()
        self.node_names = [name for name in self.ports if not name.startswith("gateway")]
        (directory / "control").mkdir()
        self.environment = os.environ | {
            "LD_PRELOAD": str(library),
            "FAULT_DIRECTORY": str(directory / "control"),
        }
        for name in self.ports:
            (directory / "control" / name).write_bytes(bytes(8 * len(CONTROL_FIELDS)))
        self.set_control(self.ports, "skips_sync", int(bool(os.environ.get("SKIP_SYNC"))))

        text, routes = network_path.read_text(), set()
        names = {port + offset: name for name, port in self.ports.items() for offset in (0, 1)}
        for source_index, source in enumerate(self.ports):

            def replace_address(match, source=source, source_index=source_index):
                port, destination = int(match[2]), names[int(match[2])]
                is_used = bool(match[1]) == (
                    source.startswith("gateway") or destination.startswith("gateway")
                )
                if (
                    destination == source
                    or not is_used
                    or not (is_proxied(source, destination) or is_proxied(destination, source))
                ):
                    return match[0]
                routes.add((f"127.23.{source_index}.1", port, source, destination))
                return f"{match[1] or ''}127.23.{source_index}.1:{port}"

            network_path.with_name(f"network.{source}.toml").write_text(
                re.sub(r"(http://)?127\.0\.0\.1:(\d+)", replace_address, text)
            )
            config = self.network_directory / "processes" / source / "config.toml"
            config.write_text(config.read_text().replace("network.toml", f"network.{source}.toml"))
        text = re.sub(
            r"(?ms)^gateways = \[.*?\]",
            f'gateways = ["http://127.0.0.1:{self.ports["gateway-0"]}"]',
            text,
        )
        network_path.write_text(
            re.sub(r'(?s)\[\[operators\]\]\nname = "gateway-[1-9].*?\n\n', "", text)
        )
        self.proxy = subprocess.Popen(
            [sys.executable, "-B", __file__],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        self.send_proxy_command(routes=sorted(routes))

    def send_proxy_command(self, **command):
        """Returns the number of bytes that each queue has carried."""
        print(json.dumps(command), file=self.proxy.stdin, flush=True)
        return json.loads(self.proxy.stdout.readline())

    def set_links(self, senders, receivers, queue=None, delay_seconds=0.0, is_closed=False):
        """The connections of one `queue` share its rate equally."""
        links = [
            [sender, receiver, queue, delay_seconds, is_closed]
            for sender in senders
            for receiver in receivers
        ]
        self.send_proxy_command(links=links)

    def read_probe(self, name, path="/serving"):
        try:
            with urllib.request.urlopen(
                f"http://127.0.0.1:{self.ports[name]}{path}", timeout=3
            ) as response:
                return response.status, response.read().decode().strip()
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode().strip()
        except OSError as error:
            return 0, str(error)

    def stop(self):
        super().stop()
        if self.proxy:
            self.proxy.kill()
            self.proxy.wait()


@contextlib.contextmanager
def create_shaped_network(*arguments, **options):
    directory, network = Path(tempfile.mkdtemp(prefix="shardnote-")), None
    try:
        network = ShapedNetwork(directory, *arguments, **options)
        yield network
    finally:
        if network:
            network.stop()
        if os.environ.get("KEEP_DIRECTORY"):
            print(f"kept directory={directory}")
        else:
            shutil.rmtree(directory)


async def serve_proxy():
    loop = asyncio.get_running_loop()
    links, rates = collections.defaultdict(lambda: (None, 0, False)), {}
    idle_times, byte_counts, tasks = collections.defaultdict(float), collections.Counter(), set()

    async def read_chunks(source, link, chunks):
        while (
            chunk := await loop.sock_recv(
                source, CHUNK_SIZE if rates.get(links[link][0]) else 1 << 16
            )
        ) and not links[link][2]:
            queue, delay_seconds, _ = links[link]
            if rate := rates.get(queue):
                # The allowance of 20 ms compensates for late timers.
                idle_times[queue] = (
                    max(idle_times[queue], time.monotonic() - 0.02) + len(chunk) / rate
                )
                await asyncio.sleep(max(0, idle_times[queue] - time.monotonic()))
            byte_counts[queue or ""] += len(chunk)
            await chunks.put((time.monotonic() + delay_seconds, chunk))
        await chunks.join()

    async def write_chunks(destination, chunks):
        while True:
            due_time, chunk = await chunks.get()
            if due_time > time.monotonic():
                await asyncio.sleep(due_time - time.monotonic())
            await loop.sock_sendall(destination, chunk)
            chunks.task_done()

    def create_socket():
        """Ethernet's segment size and a small window keep the kernel from buffering megabytes."""
        result = socket.socket()
        result.setblocking(False)
        result.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        result.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32 << 10)
        result.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)
        result.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        return result

    async def forward_connection(client, port, link):
        with client, create_socket() as server, contextlib.suppress(OSError):
            if links[link][2]:
                return
            await loop.sock_connect(server, ("127.0.0.1", port))
            requests, responses = asyncio.Queue(4096), asyncio.Queue(4096)
            parts = [
                read_chunks(client, link, requests),
                write_chunks(server, requests),
                read_chunks(server, link[::-1], responses),
                write_chunks(client, responses),
            ]
            parts = list(map(asyncio.ensure_future, parts))
            await asyncio.wait(parts, return_when=asyncio.FIRST_COMPLETED)
            for part in parts:
                part.cancel()
            await asyncio.gather(*parts, return_exceptions=True)

    def start_task(coroutine):
        tasks.add(task := asyncio.ensure_future(coroutine))
        task.add_done_callback(tasks.discard)

    async def accept_connections(listener, port, link):
        while True:
            start_task(forward_connection((await loop.sock_accept(listener))[0], port, link))

    while line := await loop.run_in_executor(None, sys.stdin.readline):
        command = json.loads(line)
        for host, port, *link in command.get("routes", []):
            listener = create_socket()
            listener.bind((host, port))
            listener.listen()
            start_task(accept_connections(listener, port, tuple(link)))
        for sender, receiver, *settings in command.get("links", []):
            links[sender, receiver] = settings
        rates.update(command.get("rates", {}))
        print(json.dumps(byte_counts), flush=True)


if __name__ == "__main__":
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    asyncio.run(serve_proxy())
