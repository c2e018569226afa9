#!/usr/bin/env python3
"""LIGHT-8: a wait that ends within 10 epochs after its periodic sync returns `open`, although that sync had no fence.

4 gateways are down while the fifth relays the payments. Then the shard and the fifth gateway stop, and the
4 return without the last blocks. Expected: every wait shows its settled payment or fails.
Controls: the waits of 27 s and 46 s, which end before that sync and over 10 epochs after it.
"""

import sys

sys.dont_write_bytecode = True
import time  # noqa: E402

from harness import Devnet, run_scenario  # noqa: E402
from support import Wait, create_wallet, kill_processes, list_gateways, list_nodes, log_step, require_condition, start_network  # noqa: E402

WAIT_SECONDS = [27, 35, 39, 46]


def run_test(devnet: Devnet) -> bool:
    start_network(devnet, "--shards", 1)
    devnet.fund_address(create_wallet(devnet, "p0", 0)["address"], "50")
    for index in range(len(WAIT_SECONDS)):
        create_wallet(devnet, f"w{index}", 0, "--light")
    gateways = list_gateways(devnet)
    url = f"http://127.0.0.1:{devnet.read_manifest()[gateways[4]]['port']}"
    waits = [Wait(devnet, f"w{index}", seconds) for index, seconds in enumerate(WAIT_SECONDS)]
    uris = [wait.read_uri() for wait in waits]
    time.sleep(1)
    kill_processes(devnet, gateways[:4])
    for uri in uris:
        status = devnet.require_wallet("p0", "send", "--to", uri, "--gateway", url)["status"]
        require_condition(status == "settled", f"the payment has status={status}")
    kill_processes(devnet, [gateways[4], *list_nodes("shard-0")])
    devnet.start_processes(gateways[:4])
    require_condition(time.time() - waits[0].started_at < 22, "the payments and the restart took over 22 s")
    log_step("all payments are settled")
    replies = [wait.read_result() for wait in waits]
    results = {seconds: reply.get("error_code") or reply["status"] for seconds, reply in zip(WAIT_SECONDS, replies)}
    log_step(f"results by wait_seconds: {results}")
    require_condition("open" not in (results[27], results[46]), "a control says open")
    return "open" not in results.values()


run_scenario(run_test)
