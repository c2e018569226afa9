"""Runs commands with a failing disk. Arguments: KIND SECONDS COMMANDS. It prints each result."""
import json, random, sys, time, os
from decimal import Decimal as D
from support import *
def run(c):
    kind, end, names = sys.argv[1], time.time() + int(sys.argv[2]), sys.argv[3].split(",")
    opts = ["--light"] * (kind == "light")
    w = c.create_funded_wallet("w", "5000", *opts); other = c.create_funded_wallet("other", "500", shard=1)
    n = 0; counts = {}
    def faulty(name, *args, **o):
        key = (f.__name__, mode); index = random.randrange(counts[key]) if key in counts else 10**9
        if key in counts and random.random() < .6: index = random.randrange(counts[key] // 2, counts[key])
        r = c.run_wallet(name, *args, environment=dict(LD_PRELOAD="/work/test/clients4/disk_fault.so", FAULT_DIRECTORY=str(c.root_directory), FAULT_MODE=mode, FAULT_INDEX=str(index)), **o)
        if key not in counts: counts[key] = int(re.search(r"operation_count=(\d+)", r.stderr)[1])
        r.summary = f"{index}/{counts[key]} exit={r.exit_status} " + json.dumps({k: v for k, v in r.reply.items() if k in ("id", "status", "error_code", "error", "stdout")})[:330]
        return r
    def received():
        c.require_wallet("w", "sync"); time.sleep(2); return D(c.require_wallet("other", "balance")["private"])
    def judge(r, delta):
        if r.exit_status == 0: return delta == 1
        return delta == 0 or (delta == 1 and "id" in r.reply and r.reply.get("status") != "failed" and "not submitted" not in r.reply["error"])
    def send():
        before = received(); r = faulty("w", "send", "--to", other["address"], "--amount", "1", "--memo", f"m{n}"); delta = received() - before
        if r.exit_status and delta:
            again = c.run_wallet("w", "send", "--to", other["address"], "--amount", "1", "--memo", f"m{n}"); r.summary += f" again={again.reply.get('error_code')}"
            if not again.exit_status: return False, r, delta
        return judge(r, delta), r, delta
    def sale():
        uri = c.require_wallet("w", "request", "--id", f"o{n}", "--amount", "1")["uri"]; c.require_wallet("other", "send", "--to", uri)
    def refund():
        sale(); before = received(); r = faulty("w", "refund", "--order", f"o{n}"); delta = received() - before
        c.require_wallet("w", "refund", "--order", f"o{n}")
        return judge(r, delta) and received() - before == 1, r, delta
    def confirm():
        sale(); r = faulty("w", "sale", "--order", f"o{n}", "--confirm"); again = c.run_wallet("w", "sale", "--order", f"o{n}", "--confirm")
        return (r.exit_status == 0) != (again.exit_status == 0), r, again.reply.get("error_code")
    def payroll():
        before = received(); args = ("payroll", c.write_file(f"p{n}.csv", "Name,Address,Amount,Memo", [("A", other["address"], "1.00", f"m{n}")]), "--id", f"p{n}", "--memo-column", "Memo", "--yes")
        r = faulty("w", *args); delta = received() - before
        result = c.root_directory / f"p{n}.csv.result.csv"; r.summary += " " + (result.read_text()[-60:].replace("\n", "|") if result.exists() else "no file")
        c.require_wallet("w", *args)
        return judge(r, delta) and received() - before == 1, r, delta
    def create():
        r = faulty(f"c{n}", "create", "--network", c.network_file, *opts)
        again = c.run_wallet(f"c{n}", "balance") if r.exit_status == 0 else c.run_wallet(f"c{n}", "create", "--network", c.network_file, *opts)
        return again.exit_status == 0, r, again.reply.get("error")
    def restore():
        r = faulty(f"r{n}", "restore", "--network", c.network_file, stdin=w["mnemonic"])
        again = c.run_wallet(f"r{n}", "balance")
        if again.exit_status: r.summary += again.reply["error"]; again = c.run_wallet(f"r{n}", "restore", "--network", c.network_file, stdin=w["mnemonic"])
        return again.reply.get("private") == c.require_wallet("w", "balance")["private"], r, again.reply.get("error")
    def backup():
        r = faulty("w", "backup", "--to", f"b{n}")
        if r.exit_status: r.summary += str(c.run_wallet("w", "backup", "--to", f"b{n}").reply.get("error"))
        again = c.run_wallet(f"b{n}", "balance")
        return again.reply.get("private") == c.require_wallet("w", "balance")["private"], r, again.reply.get("error")
    def move():
        c.create_funded_wallet(f"m{n}", "10", *opts); c.require_wallet(f"m{n}", "send", "--to", other["address"], "--amount", "1", "--id", "old")
        r = faulty(f"m{n}", "move", "--to-shard", 1); again = c.run_wallet(f"m{n}", "move", "--to-shard", 1)
        repeat = c.run_wallet(f"m{n}-shard-1", "send", "--to", other["address"], "--amount", "1", "--id", "old").reply.get("error_code")
        balance = c.run_wallet(f"m{n}-shard-1", "balance").reply.get("private")
        return again.exit_status == 0 and repeat == "inherited_id" and balance == "8.97", r, (again.reply.get("error"), repeat, balance)
    def upgrade():
        new = c.executable; c.executable = Path(os.environ["SHARDNOTE_OLD_BIN"]) / "shardnote"
        try:
            u = c.create_wallet(f"u{n}", 0); c.require_wallet("other", "send", "--to", u["address"], "--amount", "1", "--id", f"u{n}") if 0 else 0
        finally: c.executable = new
        c.fund_address(u["address"], "3"); r = faulty(f"u{n}", "balance"); again = c.run_wallet(f"u{n}", "balance")
        return again.reply.get("private") == "3.00", r, again.reply.get("error")
    while time.time() < end:
        f, mode = locals()[random.choice(names)], random.choice(["full", "full", "once"]); n += 1
        try: ok, r, detail = f(); log_step(f"{'ok ' if ok else 'BAD'} {f.__name__} {mode} {r.summary} {detail}")
        except Exception as error: log_step(f"ERR {f.__name__} {mode} {str(error)[-600:]}")
    return True
run_scenario(run)
