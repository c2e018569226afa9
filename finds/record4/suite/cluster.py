"""A devnet in a private network namespace, in which packets between any two processes can be dropped.

Each process runs under its own group id, which nftables copies to the mark of each connection that it opens.
"""

import contextlib
import itertools
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
from collections.abc import Iterable, Iterator
from pathlib import Path

from harness import Devnet

GROUP_IDS = range(61000, 61900)
RULES = """table inet faults {
 set original_drops { type mark . inet_service; }
 set reply_drops { type mark . inet_service; }
 chain mark_connections { type filter hook output priority 0; ct state new ct mark 0 ct mark set meta skgid map { %s }
 }
 chain drop_packets { type filter hook input priority 0;
  ct direction original ct mark . tcp dport @original_drops drop
  ct direction reply ct mark . tcp sport @reply_drops drop
 }
}
""" % ", ".join(f"{group_id} : {group_id}" for group_id in GROUP_IDS)


def enter_network_namespace() -> None:
    """Runs the script again in a new network namespace. It needs root, `unshare`, `ip` and `nft`."""
    if os.environ.get("RECORD_NAMESPACE_PID") != str(os.getpid()):
        os.environ["RECORD_NAMESPACE_PID"] = str(os.getpid())
        os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    subprocess.run(["nft", "-f", "-"], input=RULES, text=True, check=True)


class Cluster(Devnet):
    def __init__(self, root_directory: Path) -> None:
        super().__init__(root_directory)
        self.lock, self.group_ids, self.links = threading.Lock(), {}, {}
        self.servers: dict[str, subprocess.Popen] = {}
        self.ports: dict[str, int] = {}

    def get_group_id(self, name: str) -> int:
        with self.lock:
            return self.group_ids.setdefault(name, GROUP_IDS[len(self.group_ids)])

    def start_background_load(self, rate: int, seconds: int) -> None:
        """Fills the tables' pages and the tails with transfers that have simulated proofs."""
        arguments = ["--json", "load", "--network-directory", self.directory, "--wallets", 0, "--rate", rate, "--seconds", seconds, "--outage", f"all:0:{10 * seconds}"]
        with (self.root_directory / "background.txt").open("w") as log:
            self.children.append(subprocess.Popen([self.executable.with_name("shardnote-bench"), *map(str, arguments)], stdout=log, stderr=log))

    def start_cluster(self, is_benchmark: bool, *options: object) -> None:
        self.is_benchmark = is_benchmark
        if is_benchmark:
            arguments = ["network", "generate", "--dir", self.directory, "--gateways", 5, "--base-port", 20000, *options]
            subprocess.run([self.executable.with_name("shardnote-bench"), *map(str, arguments)], check=True)
            self.start_all()
        else:
            self.start_all("--base-port", 20000, *options)
        self.require_command("devnet", "down", "--dir", self.directory)
        self.ports = {name: entry["port"] for name, entry in self.read_manifest().items()}
        for name in self.ports:
            self.start_server(name)
        self.wait_until_ready(self.ports)

    def list_names(self, prefix: str) -> list[str]:
        return [name for name in self.ports if name.startswith(prefix + "-")]

    def spawn_process(self, name: str, *arguments: object, **options) -> subprocess.Popen:
        arguments += ("--allow-benchmark-network",) * (self.is_benchmark and "--network" in arguments)
        process = subprocess.Popen([str(self.executable), *map(str, arguments)], group=self.get_group_id(name),
                                   start_new_session=True, **options)
        self.children.append(process)
        return process

    def start_server(self, name: str, environment: dict[str, str] | None = None) -> None:
        directory = self.get_process_directory(name)
        with (directory / "log").open("ab") as log:
            role = "gateway" if name.startswith("gateway") else "node"
            self.servers[name] = self.spawn_process(name, role, "--config", directory / "config.toml", stdout=log, stderr=log, env=os.environ | (environment or {}))

    def save_images(self) -> None:
        """Copies the files of each server while it is paused, as a machine snapshot does."""
        for name in self.ports:
            (image := self.root_directory / "images" / name).mkdir(parents=True)
            with self.pause_servers([name]):
                if self.get_data_directory(name).exists():
                    subprocess.run(["cp", "-a", self.get_data_directory(name), image / "data"], check=True)
                for path in self.get_process_directory(name).glob("node.key.*"):
                    subprocess.run(["cp", "-a", path, image], check=True)

    def damage_files(self, name: str) -> None:
        """Inverts 64 bytes within the written part of up to 4 files of the data directory."""
        paths = [path for path in self.get_data_directory(name).rglob("*") if path.is_file() and path.stat().st_size > 256]
        for path in random.sample(paths, min(len(paths), random.randint(1, 4))):
            with path.open("r+b") as file:
                contents = file.read(8 << 20).rstrip(b"\0")
                file.seek(offset := random.randrange(max(1, len(contents))))
                file.write(bytes(byte ^ 255 for byte in contents[offset:offset + 64]))
            print(f"damaged path={path} offset={offset}", flush=True)

    @contextlib.contextmanager
    def kill_servers(self, names: list[str], action: str = "kill") -> Iterator[None]:
        for name in names:
            server = self.servers.pop(name)
            server.kill()
            server.wait()
            if action in ("wipe", "rollback", "image"):
                shutil.rmtree(self.get_data_directory(name), ignore_errors=True)
            image = self.root_directory / "images" / name
            if action in ("rollback", "image") and (image / "data").exists():
                subprocess.run(["cp", "-a", image / "data", self.get_data_directory(name)], check=True)
            if action == "image":
                for path in self.get_process_directory(name).glob("node.key.*"):
                    subprocess.run(["rm", "-r", path], check=True)
                for path in image.glob("node.key.*"):
                    subprocess.run(["cp", "-a", path, self.get_process_directory(name)], check=True)
            if action == "damage":
                self.damage_files(name)
        yield
        for name in names:
            self.start_server(name)

    @contextlib.contextmanager
    def pause_servers(self, names: list[str]) -> Iterator[None]:
        for name in names:
            self.servers[name].send_signal(signal.SIGSTOP)
        yield
        for name in names:
            self.servers[name].send_signal(signal.SIGCONT)

    @contextlib.contextmanager
    def drop_packets(self, senders: Iterable[str], receivers: Iterable[str], is_one_way: bool = False) -> Iterator[None]:
        links, key = {(a, b) for a, b in itertools.product(senders, receivers) if a != b}, object()
        self.update_rules(key, links if is_one_way else links | {(b, a) for a, b in links})
        yield
        self.update_rules(key, set())

    def update_rules(self, key: object, links: set[tuple[str, str]]) -> None:
        for name in set(itertools.chain(*links)):
            self.get_group_id(name)
        with self.lock:
            self.links[key] = links
            all_links, script = set().union(*self.links.values()), ""
            for set_name, pairs in ("original_drops", all_links), ("reply_drops", {(b, a) for a, b in all_links}):
                elements = [f"{self.group_ids[client]} . {self.ports[server] + offset}"
                            for client, server in pairs if server in self.ports for offset in (0, 1)]
                script += f"flush set inet faults {set_name}\n"
                script += f"add element inet faults {set_name} {{ {', '.join(elements)} }}\n" * bool(elements)
            subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)
