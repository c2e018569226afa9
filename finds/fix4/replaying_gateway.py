"""A mock gateway that replays public responses: old chain tips, and two of `GetNetworkStatus` in turn. It needs `pip install grpcio`."""

import collections
from concurrent.futures import ThreadPoolExecutor

import grpc
from harness import Devnet

SERVICE, METHOD = "shardnote.v1.Gateway", "GetNetworkStatus"
VERSION_HEADER = ("shardnote-protocol-version", "3")


def fetch_response(devnet: Devnet, name: str, network_id: str, method: str = METHOD) -> bytes:
    metadata = [("shardnote-network-id", network_id), VERSION_HEADER]
    with grpc.insecure_channel(f"127.0.0.1:{devnet.read_manifest()[name]['port']}", [("grpc.enable_http_proxy", 0)]) as channel:
        return channel.unary_unary(f"/{SERVICE}/{method}")(b"", metadata=metadata, timeout=20)


def start_replay(port: int, responses: list[bytes], tips: bytes) -> tuple[grpc.Server, collections.Counter[str]]:
    """Returns the server, and the number of requests of each connection."""
    request_counts: collections.Counter[str] = collections.Counter()

    def answer_request(_: bytes, context: grpc.ServicerContext) -> bytes:
        context.send_initial_metadata([VERSION_HEADER])
        request_counts[context.peer()] += 1
        return responses[(request_counts[context.peer()] - 1) % len(responses)]

    def answer_tips(_: bytes, context: grpc.ServicerContext) -> bytes:
        context.send_initial_metadata([VERSION_HEADER])
        return tips

    methods = {METHOD: answer_request, "ListChainTips": answer_tips}
    handler = grpc.method_handlers_generic_handler(SERVICE, {name: grpc.unary_unary_rpc_method_handler(answer) for name, answer in methods.items()})
    server = grpc.server(ThreadPoolExecutor(4), [handler])
    server.add_insecure_port(f"127.0.0.1:{port}")
    server.start()
    return server, request_counts
