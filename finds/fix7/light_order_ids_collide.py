#!/usr/bin/env python3
"""W58: a light wallet identifies an order by 32 bits of its id, so one payment can make another order `paid`. It needs `pip install blake3`.

The script computes the first two of the ids order-1, order-2, ... that collide, instead of issuing all of them. `--control` uses two others.
"""

import http.server
import itertools
import json
import sys
import threading
import time

from blake3 import blake3
from support import WalletServer, find_free_port, log_step, require_condition, run_scenario

ALPHABET = "qpzry9x8gf2tvdw0s3jn54khce6mua7l"


def decode_text(text):
    bits = "".join(f"{ALPHABET.index(character):05b}" for character in text.rsplit("1", 1)[1])
    return bytes(int(bits[index : index + 8], 2) for index in range(0, len(bits) - 7, 8))


def derive_id_bytes(key, network_id, order_id):
    data = key + network_id + order_id.encode().ljust(48, b"\0")
    return blake3(data, derive_key_context="shardnote 2 request diversifier").digest(16)[10:14]


def find_colliding_ids(client):
    network_id = bytes.fromhex(client.require_command("devnet", "up", "--dir", client.directory)["network_id"])
    viewing_key = decode_text(client.require_wallet("store", "viewing-key")["viewing_key"])
    request = decode_text(client.require_wallet("store", "request", "--id", "probe", "--amount", 1)["uri"])
    keys = [viewing_key[offset : offset + 32] for offset in range(len(viewing_key) - 31)]
    keys = [key for key in keys if derive_id_bytes(key, network_id, "probe") in request]
    require_condition(len(keys) == 1, "the viewing key has no diversifier key")
    order_ids = {}
    for order_id in (f"order-{index}" for index in itertools.count(1)):
        if (earlier_id := order_ids.setdefault(derive_id_bytes(keys[0], network_id, order_id), order_id)) != order_id:
            return earlier_id, order_id


def check_orders(client):
    client.create_funded_wallet("customer", "100")
    client.create_wallet("store", 1, "--light")
    abandoned_id, paid_id = ("order-1", "order-2") if "--control" in sys.argv else find_colliding_ids(client)
    events = []

    class Receiver(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            events.append(json.loads(self.rfile.read(int(self.headers["content-length"])))["data"]["id"])
            self.send_response(204)
            self.end_headers()

        def log_message(self, *_):
            pass

    receiver = http.server.HTTPServer(("127.0.0.1", find_free_port()), Receiver)
    threading.Thread(target=receiver.serve_forever, daemon=True).start()
    client.require_wallet("store", "webhook", "create", "shop", "--url", f"http://127.0.0.1:{receiver.server_port}/")
    server = WalletServer(client, "store")
    invoices = [server.require_call("POST", "/v1/requests", order_id, {"amount": "9.00"}) for order_id in (abandoned_id, paid_id)]
    client.require_wallet("customer", "send", "--to", invoices[1]["uri"])
    time.sleep(6)
    client.require_wallet("store", "sync")
    outcomes = {order_id: server.require_call("GET", f"/v1/requests/{order_id}")["outcome"] for order_id in (abandoned_id, paid_id)}
    log_step(f"paid_id={paid_id} outcomes={outcomes} events={events} balance={client.require_wallet('store', 'balance')['private']}")
    return outcomes[abandoned_id] != "paid"


run_scenario(check_orders)
