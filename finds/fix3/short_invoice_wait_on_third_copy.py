#!/usr/bin/env python3
"""`request --expires-in 600 --wait` on the third copy of a light wallet ends with `open` although its invoice is paid.

One customer pays one invoice of each of 3 copies, one after the other. With `--control` the invoices have the default expiry.
"""

import re
import subprocess
import sys
import time

from support import log_step, require_condition, run_scenario


def check_waits(client):
    client.create_funded_wallet("customer", "100")
    client.create_wallet("original", 0, "--light")
    names, options = ("first", "second", "third"), () if "--control" in sys.argv else ("--expires-in", "600")
    for name in names:
        client.require_wallet("original", "backup", "--to", client.root_directory / name)
    for name in names:
        command = [client.executable, "wallet", "--dir", name, "request", "--amount", "1", "--wait", "30", *options]
        wait = subprocess.Popen(command, cwd=client.root_directory, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        client.children.append(wait)
        uri = next(match[0] for line in wait.stdout if (match := re.search(r"shardnote:\S+", line)))
        status = client.require_wallet("customer", "send", "--to", uri)["status"]
        require_condition(status == "settled" and wait.poll() is None, f"status={status}, or the wait has ended first")
        settled_at = time.time()
        line = next((line.strip() for line in wait.stdout if re.search(r": (paid|open)|rror", line)), "")
        delay_seconds = time.time() - settled_at
        is_shown = ": paid" in line and delay_seconds < 10
        log_step(f"copy={name} delay_seconds={delay_seconds:.1f} line={line[:150]!r}")
        wait.kill()
        require_condition(is_shown or name == "third", f"the wait of copy={name} has missed its payment")
    return is_shown


run_scenario(check_waits)
