"""gRPC proxies in front of a devnet's gateways, of which one can change its responses. It needs `pip install grpcio`."""

import collections
import itertools
import random
import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import grpc
from support import find_free_port

OPTIONS = [("grpc.enable_http_proxy", 0), ("grpc.max_receive_message_length", -1), ("grpc.max_send_message_length", -1), ("grpc.so_reuseport", 0)]
VERSION_HEADER = "shardnote-protocol-version"


class GatewayProxies:
    """`fault` is (method, mode) or None. It applies to the proxy `faulty_index`, or else to the first that is called."""

    def __init__(self, client):
        text = client.network_file.read_text()
        self.fault, self.faulty_index, self.fault_count = None, None, 0
        self.calls, self.recordings, self.servers, self.urls = [], {}, [], []
        self.version = [(VERSION_HEADER, "3")]
        for index, url in enumerate(re.findall(r'^urls = \["(.*)"\]', text, re.MULTILINE)):
            server, port = grpc.server(ThreadPoolExecutor(64), [self.create_handler(index, url)], options=OPTIONS), find_free_port()
            server.add_insecure_port(f"127.0.0.1:{port}")
            server.start()
            self.servers.append(server)
            self.urls.append(f"http://127.0.0.1:{port}")
            text = text.replace(url, self.urls[-1])
        self.network_file = client.root_directory / "network.toml"
        self.network_file.write_text(text)
        (client.root_directory / "parameters").symlink_to(client.directory / "parameters")

    def set_fault(self, fault, faulty_index=None):
        self.fault, self.faulty_index, self.fault_count, self.calls = fault, faulty_index, 0, []

    def create_handler(self, index, url):
        channel = grpc.insecure_channel(url.removeprefix("http://"), OPTIONS)

        class Handler(grpc.GenericRpcHandler):
            def service(_, details):
                return grpc.unary_stream_rpc_method_handler(lambda request, context: self.forward_call(index, channel, details.method, request, context))

        return Handler()

    def forward_call(self, index, channel, path, request, context):
        method = path.rsplit("/", 1)[1]
        self.calls.append((index, method))
        if self.faulty_index is None:
            self.faulty_index = index
        mode = self.fault[1] if self.fault and self.faulty_index == index and self.fault[0] in (method, "*") else None
        self.fault_count += mode is not None
        context.send_initial_metadata(self.version)

        def wait_for_cancellation():
            while context.is_active():
                time.sleep(0.2)

        if mode and mode.isupper():
            context.abort(grpc.StatusCode[mode], "injected")
        if mode == "silent":
            return wait_for_cancellation()
        if mode == "empty":
            yield b""
            return
        if mode == "replay" and path in self.recordings:
            yield from self.recordings[path]
            return
        metadata = [(key, value) for key, value in context.invocation_metadata() if key.startswith("shardnote")]
        call, messages = channel.unary_stream(path)(request, metadata=metadata, timeout=300), []
        context.add_callback(call.cancel)
        try:
            for message_index, message in enumerate(call):
                messages.append(message)
                if not mode:
                    self.recordings.setdefault(path, messages)
                if callable(getattr(self, "change_message", None)) and mode == "custom":
                    message = self.change_message(message)
                if mode and mode.startswith("flip") and len(message) > 4:
                    offset = {"flip": random.randrange(3, len(message)), "flip_start": random.randrange(3, min(len(message), 40)), "flip_end": random.randrange(max(3, len(message) - 40), len(message))}[mode]
                    self.last_flip = (offset, len(message))
                    message = message[:offset] + bytes([message[offset] ^ 1 << random.randrange(8)]) + message[offset + 1 :]
                if mode and mode.startswith("stop") and message_index == int(mode[4:]):
                    return wait_for_cancellation()
                if mode and mode.startswith("end") and message_index == int(mode[3:]):
                    return
                if mode and mode.startswith("repeat") and message_index == int(mode[6:]):
                    while context.is_active():
                        yield message
                        time.sleep(0.3)
                if mode == "skip" and message_index % 3 == 2:
                    continue
                if mode == "slow":
                    time.sleep(2.5)
                yield message
        except grpc.RpcError as error:
            if context.is_active():
                context.set_trailing_metadata([(key, value) for key, value in error.trailing_metadata() or [] if not key.startswith("grpc-") or key.endswith("-bin")])
                context.abort(error.code(), error.details())
