"""L101, L97: if all gateways start with empty data directories while one zone is down, they serve wallets but answer 503 on /serving."""

import shutil
import signal
import time

from harness import Devnet, list_nodes, log_step, require_condition, run_scenario

GATEWAYS = [f"gateway-{index}" for index in range(5)]


def run_test(devnet: Devnet) -> bool:
    devnet.start_all("--base-port", 20600, "--zones", 2)
    devnet.fund_address(devnet.create_wallet("payer", 0)["address"], "100")
    address = devnet.create_wallet("phone", 0, "--light")["address"]

    def restart_gateways(is_wiped: bool) -> bool:
        devnet.stop_processes(GATEWAYS)
        for name in GATEWAYS * is_wiped:
            shutil.rmtree(devnet.get_data_directory(name))
        devnet.start_processes(GATEWAYS)
        time.sleep(15)
        devnet.require_wallet("payer", "send", "--to", address, "--amount", "1", "--wait", "saved")
        balance, status = devnet.require_wallet("phone", "balance"), devnet.inspect_network("status").reply
        require_condition(not balance["stale"], f"balance={balance}")
        pages = [devnet.fetch_page(name, "/serving") for name in GATEWAYS]
        log_step(f"is_wiped={is_wiped} phone={balance['private']} serving={pages} status={status['summary']['text']!r}")
        return all(code == 200 for code, _ in pages) and "phones cannot" not in status["summary"]["text"]

    devnet.stop_processes(list_nodes("zone-1"), signal.SIGKILL)
    require_condition(restart_gateways(False), "the control has failed")
    return restart_gateways(True)


run_scenario(run_test)
