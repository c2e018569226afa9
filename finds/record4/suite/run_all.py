"""Runs every part of the promise check, and writes RUN_DIRECTORY/PROMISE-CHECK.md. See README.md."""

import argparse
import os
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
LOADS = {
    "load-default": ("2", "--seconds 200 --seed 41 --faults nodes,nodes,outage,gateways,clients --actions kill,pause,partition,partition,wipe,damage,rollback".split()),
    "load-roles": ("2", [*"--seconds 200 --seed 42 --faults nodes,outage,parent,gateway,clients --actions partition,partition,partition,kill,pause".split(), "--devnet-options", "--zones 2 --serving-processes 1"]),
    "load-liar": ("2", "--seconds 150 --seed 43 --faults nodes,liar --actions kill,pause,partition --max-fault-seconds 12".split()),
}
# Each lane has its share of the cores, and runs its parts in turn.
LANES = [(4, ["partitions", "outages", "benchmarks"]), (4, ["load-roles", "load-default"]), (3, ["wallets", "gateways", "load-liar", "setup"]), (3, ["nodes", "recovery", "guides", "upgrade"])]


def run_lane(cores, names):
    for name in names:
        directory, start = options.run_directory.resolve() / name, time.time()
        shard_count, arguments = LOADS.get(name, ("2", []))
        script = "extended_load.py" if name in LOADS else f"part_{name}.py"
        shutil.rmtree(directory, ignore_errors=True)
        with directory.with_suffix(".log").open("w") as log:
            subprocess.run(["timeout", "720", "taskset", "-c", ",".join(map(str, cores)), sys.executable, "-B", DIRECTORY / script, directory, *arguments], stdout=log, stderr=log, env=os.environ | {"SHARD_COUNT": shard_count})
        if not options.keep:
            subprocess.run(["find", directory, "-type", "f", "-not", "-name", "record.jsonl", "-not", "-name", "*log", "-delete", "-o", "-path", "*/history/*", "-delete"], stderr=subprocess.DEVNULL)
        print(f"{name} ended after {time.time() - start:.0f} s on {len(cores)} cores", flush=True)


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("run_directory", type=Path)
parser.add_argument("--parts", nargs="*", help="run only these parts, in turn and on all cores, and keep the records of the others")
parser.add_argument("--keep", action="store_true", help="keep the networks and wallets")
options = parser.parse_args()
options.run_directory.mkdir(exist_ok=True)
all_cores, lanes, first_share = sorted(os.sched_getaffinity(0)), [], 0
for share, names in LANES:
    total = sum(lane[0] for lane in LANES)
    lanes.append((all_cores[round(first_share * len(all_cores) / total):round((first_share + share) * len(all_cores) / total)], names))
    first_share += share
if options.parts is not None or len(all_cores) < 10:
    lanes = [(all_cores, options.parts if options.parts is not None else [name for _, names in LANES for name in names])]
with ThreadPoolExecutor(len(lanes)) as executor:
    list(executor.map(lambda lane: run_lane(*lane), lanes))
with (options.run_directory / "PROMISE-CHECK.md").open("w") as file:
    sys.exit(subprocess.run([sys.executable, "-B", DIRECTORY / "report.py", options.run_directory], stdout=file).returncode)
