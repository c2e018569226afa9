"""After losing unsynced blocks, a node answers from a lower height than it has already reported.

A power loss is modelled by restoring an image of `data_directory` from 3 epochs earlier, while the
log stays intact. One node signs normally. The other has a clock that is 3 s behind, so it refuses
to vote for proposals.
"""

import contextlib
import shutil
import signal
import socket
import struct
import time

from harness import (
    Check,
    Devnet,
    log_step,
    map_in_parallel,
    require_condition,
    require_success,
    run_command,
    run_test,
    sleep_epochs,
    wait_until,
)

ROUND_COUNT = 5
HEIGHT_OFFSET = 3
VOTING_MODE = 0


def call_node(url: str, network_id: str, method: str) -> bytes:
    """Returns the payload of a gRPC method without arguments, or no bytes if the node is down or
    refuses.
    """

    def encode_frame(kind: int, flags: int, stream_id: int, body: bytes) -> bytes:
        return len(body).to_bytes(3, "big") + struct.pack(">BBI", kind, flags, stream_id) + body

    headers = {
        ":method": "POST",
        ":scheme": "http",
        ":path": f"/shardnote.v1.Node/{method}",
        ":authority": "node",
        "content-type": "application/grpc",
        "te": "trailers",
        "shardnote-network-id": network_id,
        "shardnote-protocol-version": "2",
    }
    block = b"".join(
        bytes([0, len(name)]) + name.encode() + bytes([len(value)]) + value.encode()
        for name, value in headers.items()
    )
    with (
        contextlib.suppress(OSError),
        socket.create_connection(("127.0.0.1", int(url.rsplit(":", 1)[1])), 2) as connection,
    ):
        frames = (
            encode_frame(4, 0, 0, b"")
            + encode_frame(1, 4, 1, block)
            + encode_frame(0, 1, 1, bytes(5))
        )
        connection.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frames)
        stream = connection.makefile("rb")
        while len(header := stream.read(9)) == 9:
            body = stream.read(int.from_bytes(header[:3], "big"))
            if header[3] == 0 and len(body) > 7:
                # The gRPC prefix and the field's tag precede a length of 1 or 2 bytes.
                return body[8 if body[6] & 128 else 7 :]
            if header[3] == 1 and header[4] & 1:
                break
    return b""


def check_heads(devnet: Devnet) -> list[Check]:
    devnet.enable_clock_offsets()
    devnet.start_processes("--shards", 1, "--gateways", 1)
    network_id = require_success(run_command("devnet", "up", "--dir", devnet.directory))[
        "network_id"
    ]
    devnet.reboot_nodes(["shard-0-5"], -3)
    processes = devnet.list_processes()

    def read_voting_height(name: str) -> int | None:
        status = call_node(processes[name]["url"], network_id, "GetStatus")[HEIGHT_OFFSET:]
        return struct.unpack_from("<Q", status)[0] if status and status[25] == VOTING_MODE else None

    def read_head_height(name: str) -> int | None:
        head = call_node(processes[name]["url"], network_id, "GetHead")[HEIGHT_OFFSET:]
        return struct.unpack_from("<Q", head)[0] if head else None

    def count_regressions(name: str, has_data_loss: bool) -> dict[str, int]:
        counts = {"GetStatus as voting": 0, "GetHead": 0}
        directory, image = devnet.directory / "data" / name, devnet.root_directory / f"{name}-image"
        for _ in range(ROUND_COUNT if has_data_loss else 2):
            wait_until(lambda: read_voting_height(name), 30, f"name={name} does not vote")
            devnet.signal_processes(name, signal.SIGSTOP)
            time.sleep(0.1)
            shutil.copytree(directory, image)
            devnet.signal_processes(name, signal.SIGCONT)
            sleep_epochs(3)
            reported_height = read_voting_height(name) or 0
            require_condition(reported_height, f"name={name} does not vote")
            devnet.kill_processes([name])
            shutil.rmtree(directory if has_data_loss else image)
            if has_data_loss:
                image.rename(directory)

            def poll_heights(reported_height: int = reported_height) -> list[int | None]:
                samples, deadline = [], time.monotonic() + 20
                while time.monotonic() < deadline and not (
                    samples and (samples[-1][0] or 0) > reported_height
                ):
                    samples.append((read_voting_height(name), read_head_height(name)))
                    time.sleep(0.004)
                return [
                    min(filter(None, column), default=None)
                    for column in zip(*samples, strict=False)
                ]

            steps = [
                poll_heights,
                lambda: run_command("devnet", "start-node", "--dir", devnet.directory, name),
            ]
            min_heights = dict(
                zip(counts, map_in_parallel(lambda step: step(), steps)[0], strict=False)
            )
            log_step(
                f"name={name} has_data_loss={has_data_loss} reported_height={reported_height} min_heights={min_heights}"
            )
            for method, height in min_heights.items():
                counts[method] += height is not None and height < reported_height
        return counts

    expected = {"GetStatus as voting": 0, "GetHead": 0}
    signer, non_signer = map_in_parallel(
        lambda name: count_regressions(name, True), ["shard-0-0", "shard-0-5"]
    )
    return [
        Check(
            "restarts with a lower height, without a loss",
            expected,
            count_regressions("shard-0-5", False),
            True,
        ),
        Check(f"restarts of {ROUND_COUNT} with a lower height, on a signer", expected, signer),
        Check(
            f"restarts of {ROUND_COUNT} with a lower height, on a node with a wrong clock",
            expected,
            non_signer,
        ),
    ]


run_test(check_heads)
