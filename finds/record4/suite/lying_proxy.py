"""A gRPC proxy in front of own gateways and nodes, which changes their responses. It needs `pip install grpcio`.

Usage: lying_proxy.py DIRECTORY LISTEN_PORT:TARGET_PORT...
It reads the mode of each listening port from DIRECTORY/modes.json, and appends each call to DIRECTORY/calls.jsonl.
"""

import asyncio
import collections
import contextlib
import json
import random
import re
import struct
import sys
import time
from pathlib import Path

import grpc

DIRECTORY, OPTIONS = Path(sys.argv[1]), [("grpc.enable_http_proxy", 0), ("grpc.max_receive_message_length", -1), ("grpc.initial_reconnect_backoff_ms", 100), ("grpc.max_reconnect_backoff_ms", 300)]
LOG, modes, responses = (DIRECTORY / "calls.jsonl").open("a", buffering=1), {}, collections.defaultdict(lambda: collections.deque(maxlen=300))


def wrap_payload(data):
    size, prefix = len(data), b"\n"
    while size > 127:
        prefix, size = prefix + bytes([size & 127 | 128]), size >> 7
    return prefix + bytes([size]) + data


def unwrap_payload(message):
    return message[next(index for index in range(1, 7) if message[index] < 128) + 1:]


def edit_certificates(message, mode):
    """Rewrites each list of 7 to 10 pairs of an increasing signer index and a signature."""
    if message[:1] != b"\n":
        return message
    data = unwrap_payload(message)
    for match in reversed(list(re.finditer(rb"[\x07-\x0a]\0\0\0[\0-\3]", data))):
        start, count = match.start(), data[match.start()]
        votes = [data[start + 4 + 65 * index:start + 69 + 65 * index] for index in range(count)]
        if all(len(vote) == 65 and vote[0] < 10 and len(set(vote)) > 30 for vote in votes) and all(a[0] < b[0] for a, b in zip(votes, votes[1:])):
            kept = {"seven_signers": votes[:7], "six_signers": votes[:6], "repeated_signer": votes[:6] + votes[5:6], "wrong_signature": votes[:6] + [votes[6][:1] + votes[5][1:]]}[mode]
            data = data[:start] + struct.pack("<I", len(kept)) + b"".join(kept) + data[start + 4 + 65 * count:]
    return wrap_payload(data)


def edit_response(mode, key, message):
    history = responses[key]
    if mode.endswith(("signers", "signer", "signature")):
        return edit_certificates(message, mode)
    if mode in ("flip", "rare_flip") and len(message) > 8 and random.random() < (1 if mode == "flip" else 0.2):
        index = random.randrange(4, len(message))
        return message[:index] + bytes([message[index] ^ 1 << random.randrange(8)]) + message[index + 1:]
    if mode == "replay" and history:
        return random.choice(history)
    if mode == "empty":
        return b""
    if len(message) < 200_000:
        history.append(message)
    return message


class Handler(grpc.GenericRpcHandler):
    def __init__(self, port, target_port):
        self.port, self.channel = port, grpc.aio.insecure_channel(f"127.0.0.1:{target_port}", OPTIONS)

    def service(self, details):
        method = details.method.rsplit("/", 1)[1]

        async def relay_call(request, context):
            get_mode = lambda: modes.get(str(self.port), "honest")  # noqa: E731
            entry = {"time": time.time(), "port": self.port, "method": method, "mode": get_mode(), "request_size": len(request), "sizes": [], "edit_count": 0}
            if method.startswith("Submit"):
                entry["request"] = unwrap_payload(request).hex()
            call = None
            try:
                if method.startswith("Submit") and get_mode() in ("withhold", "false_rejection"):
                    await context.send_initial_metadata([("shardnote-protocol-version", "3")])
                    entry["edit_count"] = 1
                    if method == "Submit":
                        yield wrap_payload(b"\1\1\0\0\0" + (b"\1" if get_mode() == "withhold" else b"\0" + bytes([random.randrange(6)]) + b"\0\0\0\0"))
                    return
                metadata = [(name, value) for name, value in details.invocation_metadata if name.startswith("shardnote")]
                call = self.channel.unary_stream(details.method)(request, metadata=metadata)
                await context.send_initial_metadata([pair for pair in await call.initial_metadata() if pair[0].startswith("shardnote")] or [("shardnote-protocol-version", "3")])
                async for message in call:
                    if get_mode() == "slow":
                        await asyncio.sleep(len(message) / 2e6)
                    edited = edit_response(get_mode(), (self.port, method, request if method == "GetSegment" else b""), message)
                    entry["sizes"].append(len(message))
                    entry["edit_count"] += edited != message
                    yield edited
            except grpc.aio.AioRpcError as error:
                await context.abort(error.code(), error.details())
            finally:
                call and call.cancel()
                print(json.dumps(entry), file=LOG)
        return grpc.unary_stream_rpc_method_handler(relay_call)


async def serve_forever():
    servers = []
    for pair in sys.argv[2:]:
        port, target_port = map(int, pair.split(":"))
        servers.append(grpc.aio.server(handlers=[Handler(port, target_port)], options=[("grpc.max_receive_message_length", -1), ("grpc.http2.max_ping_strikes", 0)]))
        servers[-1].add_insecure_port(f"127.0.0.1:{port}")
        await servers[-1].start()
    while True:
        with contextlib.suppress(OSError, ValueError):
            modes.update(json.loads((DIRECTORY / "modes.json").read_text()))
        await asyncio.sleep(0.05)


if __name__ == "__main__":
    asyncio.run(serve_forever())
