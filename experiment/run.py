"""Runs 4 shards at their peak under each variant of the timeouts."""
import json, os, re, shutil, subprocess, pathlib, statistics, sys
variants = [{}]
if os.path.exists("crates/node/src/timing/seals.rs"):
    variants += [dict(proposal_window=160, idle_view=310), dict(seal_wait=260, seal_collection=265)]
for variant in variants:
    directory = pathlib.Path("/var/tmp/rounds-network")
    shutil.rmtree(directory, ignore_errors=True)
    command = f"target/release/shardnote-bench load --json --shards 4 --zones 1 --rate 1250 --seconds 15 --epoch-ms 1000 --node-threads 1 --wallets 0 --proving-delay-ms 160 --keep-directory {directory}"
    result = subprocess.run(command.split(), capture_output=True, text=True, env=os.environ | {f"X_{k}": str(v) for k, v in variant.items()})
    try:
        report = json.loads(result.stdout)
        latencies = report["latencies"]
        print(list(variant.values()), "cross", [latencies["cross_shard"][k] for k in ("p50_ms", "p99_ms")], "saved", latencies["until_saved"]["p50_ms"], "unsettled", report["unsettled_count"], "violations", len(report["violations"]), {k: round(v, 2) for k, v in report["cpu_cores"].items()})
        for name, tier in report["tiers"].items():
            stored = tier["stages"]["stored"]
            print(" ", name, stored["count"], round(stored["mean_ms"]), {k[:9]: v for k, v in tier["counters"].items() if "views" in k}, end="")
        seals = sorted({(int(a), int(b)) for path in directory.rglob("*.log") for a, b in re.findall(r"SEAL (\d+) (\d+)", path.read_text(errors="ignore")) if int(b)})
        counts = [count for time_ms, count in seals if seals[-1][0] - 14000 < time_ms < seals[-1][0] - 1500]
        print("\n  seals", len(counts), min(counts), statistics.median(counts))
    except Exception as error:
        print(repr(error), result.stdout[-200:], result.stderr[-200:])
    subprocess.run(["target/release/shardnote", "devnet", "down", "--dir", directory], capture_output=True)
