"""Sales of light servers while one or two operators are silent, before and after another copy's move."""
import functools
from support import *
def run_probe(client):
    def prepare_shop(name):
        client.create_funded_wallet(name, "20", "--light"); client.require_wallet(name, "sync")
        client.require_wallet(name, "backup", "--to", client.root_directory / f"{name}-copy")
        return name, WalletServer(client, name), client.create_wallet(f"{name}-new", 0)
    shops = run_parallel(*[functools.partial(prepare_shop, f"shop{index}") for index in range(3)])
    def run_shop(name, server, successor):
        def create_sale(key):
            start = time.time(); status, reply = server.send_request("POST", "/v1/requests", key, {"amount": "1.00", "new_sale": True})
            return f"{status}/{time.time() - start:.1f}s"
        log_step(f"{name} before: {[create_sale(f'a{index}') for index in range(3)]}")
        client.log_wallet(f"{name}-copy", "send", "--to", successor["address"], "--amount", 1, keys=["status"])
        log_step(f"{name} paid: {[create_sale(f'b{index}') for index in range(3)]}")
        client.log_wallet(f"{name}-copy", "move", "--to-dir", f"{name}-new", stdin=successor["mnemonic"], keys=["has_moved"])
        log_step(f"{name} moved: {[create_sale(f'c{index}') for index in range(2)]}")
    with client.pause_processes(sys.argv[1:]):
        run_parallel(*[functools.partial(run_shop, *shop) for shop in shops])
    return True
run_scenario(run_probe)
