"""Prints latency and lifetime of invoices of each kind of issuer, with a wrong clock and in outages."""
import functools
from support import *
def run_probe(client):
    library = client.root_directory / "clock_offset.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, "clock_offset.c"], check=True)
    client.create_funded_wallet("shop", "50"); client.create_wallet("light", 0, "--light")
    for name, options in (("tags", []), ("scan", ["--scan"])):
        client.require_wallet(name, "import-till-key", "--network", client.network_file, stdin=client.require_wallet("shop", "till", "add", name, *options)["till_key"])
    names = ["shop", "light", "tags", "scan"]
    def build_environment(offset): return {"LD_PRELOAD": str(library), "CLOCK_OFFSET_SECONDS": str(offset)}
    def log_result(label, start, reply):
        log_step(f"{label}: {time.time() - start:.1f} s lifetime={reply.get('expires_at_ms', 0) / 1000 - time.time() if 'uri' in reply else None} stale={reply.get('stale')} {str(reply.get('error'))[:130]}")
    def run_request(label, name, offset):
        start = time.time()
        log_result(f"{label} command {name} offset={offset}", start, client.run_wallet(name, "request", "--amount", 1, "--expires-in", 120, environment=build_environment(offset)).reply)
    servers = {}
    for name in names:
        for offset in (0, 60):
            client.require_wallet(name, "backup", "--to", client.root_directory / f"{name}{offset}")
            os.environ.update(build_environment(offset)); servers[name, offset] = WalletServer(client, f"{name}{offset}"); del os.environ["LD_PRELOAD"]
    def run_sale(label, name, offset):
        start = time.time()
        log_result(f"{label} server {name} offset={offset}", start, servers[name, offset].send_request("POST", "/v1/requests", f"{label}-{offset}", {"amount": "1.00", "new_sale": True, EXPIRY_KEY: 120})[1])
    def run_all(label, functions=(run_request, run_sale)):
        run_parallel(*[functools.partial(function, label, name, offset) for function in functions for name in names for offset in (0, 60)])
    run_all("healthy")
    if "--faults" in sys.argv:
        gateways = [f"gateway-{index}" for index in range(5)]
        client.stop_processes(gateways)
        try: run_all("no-gateway", [run_sale])
        finally: client.start_processes(gateways); client.wait_until_ready(gateways)
    return True
EXPIRY_KEY = "expires_in_seconds"
run_scenario(run_probe)
