"""W32, W71: after an interrupted `recover`, the device's balance has money that its history, its statement and other devices lack.

The script reads the wallet's database only to time the SIGINT. The control repeats `recover` to its end.
"""

import contextlib
import signal
import sqlite3
import subprocess
import time

from request_uri import replace_tag_key
from support import *


def check_interrupted_recovery(devnet: Devnet) -> bool:
    start_devnet(devnet, "--shards", 1, "--gateways", 4)
    wallet, first_day = devnet.create_wallet("phone", 0, "--light"), time.strftime("%Y-%m-%d", time.gmtime())
    devnet.fund_address(wallet["address"], "100")
    restore_wallet(devnet, "tablet", wallet["mnemonic"])
    devnet.fund_address(replace_tag_key(devnet.require_wallet("phone", "request", "--standing", "--id", "payer")["uri"]), "7")
    time.sleep(3 * EPOCH_SECONDS)
    recover = ["recover", "--from", first_day, "--to", time.strftime("%Y-%m-%d", time.gmtime())]

    def compare_totals(label: str) -> bool:
        totals = {"balance": devnet.require_wallet("phone", "balance")["private"], "statement": devnet.require_wallet("phone", "statement")["closing_balance"],
                  "other device": devnet.require_wallet("tablet", "balance")["private"]}
        log_step(f"{label}: {totals}")
        return len(set(totals.values())) == 1

    process = subprocess.Popen([devnet.executable, "wallet", "--dir", devnet.root_directory / "phone", *recover], stdout=subprocess.DEVNULL)
    devnet.children.append(process)
    with contextlib.closing(sqlite3.connect(f"file:{devnet.root_directory}/phone/wallet.sqlite?mode=ro", uri=True)) as database:
        while process.poll() is None and not database.execute("SELECT COUNT(*) FROM light_untagged_notes").fetchone()[0]:
            time.sleep(0.005)
    process.send_signal(signal.SIGINT)
    require_condition(process.wait() != 0, "`recover` has ended before the signal")
    time.sleep(3 * EPOCH_SECONDS)
    is_fixed = compare_totals("interrupted")
    devnet.require_wallet("phone", *recover)
    require_condition(compare_totals("control"), "the totals differ after a complete `recover`")
    return is_fixed


run_scenario(check_interrupted_recovery)
