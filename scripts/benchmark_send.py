#!/usr/bin/env python3
"""Times a light wallet's `request` and `send` on a running devnet. See docs/wallet.md.

The wallets connect through a local SOCKS5 proxy that delays every byte, and each new connection by
two round trips, as TCP and TLS would. The result is one JSON object with the median and the maximum
of each figure. Times are in milliseconds since the start of the process.
"""

import argparse
import asyncio
import json
import os
import random
import statistics
import tempfile
import time
from collections import defaultdict
from contextlib import closing, suppress
from dataclasses import dataclass
from decimal import Decimal
from pathlib import Path

from benchmark_serve import TIMEOUT_SECONDS, JsonObject, Wallet, run_command

# The first words of the progress lines of `send`.
STEP_NAMES = ("proving", "submitted", "saved", "certified")
SOCKS_IPV4_TYPE = 1


@dataclass
class Proxy:
    """Forwards to ports of this machine, and counts the bytes of both directions."""

    round_trip_seconds: float
    byte_count: int = 0
    port: int = 0

    async def forward_bytes(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        delay_seconds = self.round_trip_seconds / 2
        with closing(writer), suppress(ConnectionError):
            while chunk := await reader.read(1 << 20):
                self.byte_count += len(chunk)
                asyncio.get_running_loop().call_later(delay_seconds, writer.write, chunk)
            await asyncio.sleep(delay_seconds)

    async def serve_client(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        _, method_count = await reader.readexactly(2)
        await reader.readexactly(method_count)
        writer.write(bytes([5, 0]))
        *_, address_type, first_byte = await reader.readexactly(5)
        await reader.readexactly(3 if address_type == SOCKS_IPV4_TYPE else first_byte)
        port = int.from_bytes(await reader.readexactly(2), "big")
        server_reader, server_writer = await asyncio.open_connection("127.0.0.1", port)
        await asyncio.sleep(2 * self.round_trip_seconds)
        writer.write(bytes([5, 0, 0, SOCKS_IPV4_TYPE]) + bytes(6))
        await asyncio.gather(
            self.forward_bytes(reader, server_writer), self.forward_bytes(server_reader, writer)
        )

    async def measure_command(
        self, wallet: Wallet, *arguments: str
    ) -> tuple[JsonObject, dict[str, float]]:
        """Returns the command's result and its figures."""
        command = ["wallet", "--json", "--dir", str(wallet.directory), *arguments]
        command += ["--proxy", f"127.0.0.1:{self.port}"]
        figures, self.byte_count, start_time = {}, 0, time.monotonic()
        pipe = asyncio.subprocess.PIPE
        process = await asyncio.create_subprocess_exec(
            wallet.executable, *command, stdout=pipe, stderr=pipe
        )
        assert process.stderr is not None
        async with asyncio.timeout(TIMEOUT_SECONDS):
            async for line in process.stderr:
                step_name = line.decode().strip().lower().partition(" ")[0]
                if step_name in STEP_NAMES:
                    figures[f"{step_name}_ms"] = 1000 * (time.monotonic() - start_time)
            output, _ = await process.communicate()
        figures["exit_ms"] = 1000 * (time.monotonic() - start_time)
        if process.returncode != 0:
            raise RuntimeError(f"{arguments[0]} failed: {output.decode()}")
        return json.loads(output), figures | {"bytes": self.byte_count}


async def run_benchmark(arguments: argparse.Namespace, work_directory: Path) -> JsonObject:
    payer, payee = (Wallet(arguments.executable, work_directory / name) for name in "01")
    for wallet in (payer, payee):
        options = ["--network", arguments.dir / "network.toml", "--shard", wallet.directory.name]
        wallet.run_command("create", "--light", *options)
    options = ["--to", payer.run_command("address")["address"]]
    options += ["--amount", str(2 * arguments.payments)]
    run_command(arguments.executable, "devnet", "fund", "--dir", arguments.dir, *options)
    payer.check_balance(Decimal(2 * arguments.payments))

    proxy, samples = Proxy(arguments.round_trip_ms / 1000), defaultdict(list)
    server = await asyncio.start_server(proxy.serve_client, "127.0.0.1", 0)
    proxy.port = server.sockets[0].getsockname()[1]
    for _ in range(arguments.payments):
        invoice, request_figures = await proxy.measure_command(payee, "request", "--amount", "1")
        _, send_figures = await proxy.measure_command(payer, "send", "--to", invoice["uri"])
        for command_name, figures in (("request", request_figures), ("send", send_figures)):
            for name, value in figures.items():
                samples[f"{command_name}_{name}"].append(value)
        # Otherwise every payment would start at the same phase of an epoch.
        await asyncio.sleep(random.uniform(0.2, 1.2))
    payee.check_balance(Decimal(arguments.payments))
    return {
        name: [round(statistics.median(values)), round(max(values))]
        for name, values in samples.items()
    }


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("executable", type=Path, help="the path of `shardnote`")
    parser.add_argument("--dir", type=Path, required=True, help="a running devnet with 2 shards")
    parser.add_argument("--payments", type=int, default=20, help="how many invoices to pay")
    parser.add_argument("--round-trip-ms", type=int, default=50, help="the delay of the proxy")
    return parser.parse_args()


if __name__ == "__main__":
    os.environ["SHARDNOTE_PASSPHRASE"] = "benchmark passphrase"
    with tempfile.TemporaryDirectory() as temporary_directory:
        print(json.dumps(asyncio.run(run_benchmark(parse_arguments(), Path(temporary_directory)))))
