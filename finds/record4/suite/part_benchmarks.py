"""Runs of `shardnote-bench` on real processes. The project's own history checker judges them, so the report counts them apart."""

from recorder import run_part

SLOW_SCHEDULE = """format_version = 1
faults = [
  { kind = "delay_links", targets = ["shard-0"], start_epoch = 2, epoch_count = 8, delay_epoch_count = 0.5 },
  { kind = "slow_disk", targets = ["shard-1"], start_epoch = 2, epoch_count = 8, delay_epoch_count = 0.2 },
  { kind = "fail_sync", targets = ["root"], start_epoch = 13, epoch_count = 1 },
  { kind = "kill", targets = ["*:leader"], start_epoch = 22, epoch_count = 2 },
]
"""


def run_benchmark(net, promises, claim, *arguments):
    reply = net.run_tool(net.executable.with_name("shardnote-bench"), "--json", *arguments, timeout=500)
    net.expect(promises, claim, [reply.status, reply["violations"] or []], [0, []])


def run_fault_benchmark(net):
    net.record_fault("slow links of a shard, slow disks of a shard, failed syncs of the root, and kills of every leader")
    run_benchmark(net, "L33* L12~ L45~", "`faults` passes at 15 transfers/s and an epoch of 2 s, with slow links, slow disks, failed syncs and leader kills",
                  "faults", "--schedule", net.write_file("slow.toml", SLOW_SCHEDULE), "--shards", 2, "--zones", 1, "--rate", 15, "--epoch-ms", 2000)


def run_flood_benchmark(net):
    run_benchmark(net, "L38* L113*", "`flood` passes: honest payments settle during 11 floods", "flood", "--epoch-ms", 1000)


def run_privacy_benchmark(net):
    run_benchmark(net, "W132* W139* L126*", "`privacy` passes with its controls", "privacy", "--quick", "--epoch-ms", 1000)


run_part(lambda net: net.run_scenarios(run_fault_benchmark, run_flood_benchmark, run_privacy_benchmark, thread_count=1))
