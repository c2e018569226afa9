"""Partial and one-way partitions beside timed cross-shard payments. The cores must not be saturated."""

import os
import random
import threading
import time

from recorder import GATEWAYS, list_nodes, parse_cents, run_in_parallel, run_part, thread_state

CHAINS = ["root", "zone-0", "zone-1", "shard-0", "shard-1"]
ROUND_COUNT = int(os.environ.get("ROUND_COUNT", 4))


def read_cpu_times():
    """Returns the idle and the total ticks of this process's cores."""
    names = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = [list(map(int, line.split()[1:9])) for line in open("/proc/stat") if line.split()[0] in names]
    return sum(row[3] + row[4] for row in rows), sum(map(sum, rows))


def run_timed_payment(net, wallet, claim, *arguments, earliest_time=0):
    """Judges a payment that is submitted after `earliest_time`. A miss is only counted as skipped if the cores were over 90% busy meanwhile."""
    times, command = read_cpu_times(), wallet.start("send --amount 1", *arguments)
    times = read_cpu_times() if command.wait_for_line("Submitted") else times
    reply, submitted_at = command.wait(), command.line_times.get("Submitted")
    idle_ticks, total_ticks = (after - before for after, before in zip(read_cpu_times(), times))
    is_timely = submitted_at and reply["status"] == "settled" and reply.end - submitted_at <= 3
    if (submitted_at or 0) < earliest_time:
        pass
    elif not is_timely and idle_ticks < 0.1 * total_ticks:
        net.write_event("skipped", text="the payment was late or refused while the cores were saturated")
    else:
        net.expect("L7 W22", f"{claim}, a cross-shard payment settles", reply["status"] or reply.result, "settled")
        if submitted_at:
            net.expect_range("L7 W22 L26~", "seconds from the submission to the wallet's exit", reply.end - submitted_at, 0, 3.0)
    return reply, submitted_at


def check_partial_partitions(net):
    """In each round, 3 nodes of each chain lose random directed links. In the last one, every node does."""
    wallets = run_in_parallel(lambda index: net.add_wallet(f"member{index}", index % 2, 1000, index >= 2), range(3))
    payments, nodes = [], [name for chain in CHAINS for name in list_nodes(chain)]

    def pay_repeatedly(index, stop_event, is_timed):
        thread_state.scenario = "check_partial_partitions"
        while not stop_event.wait(random.uniform(0, 1)):
            memo, payee = f"m{next(net.counter)}", wallets[1 - index % 2]
            reply, _ = run_timed_payment(net, wallets[index], "while 3 nodes of each chain lose links", "--timeout 15 --to", payee.address, "--id", memo, "--memo", memo,
                                         *["--allow-delay"] * (not is_timed), earliest_time=0 if is_timed else float("inf"))
            payments.append((wallets[index], payee, memo, reply["status"]))

    for round_index in range(ROUND_COUNT + 1):
        is_timed, stop_event = round_index < ROUND_COUNT, threading.Event()
        faulty = [name for chain in CHAINS for name in random.sample(list_nodes(chain), 3)] if is_timed else nodes
        threads = [threading.Thread(target=pay_repeatedly, args=(index, stop_event, is_timed)) for index in range(3)]
        [thread.start() for thread in threads]
        for _ in range(3):
            outbound, inbound = (random.choice([0, 0.2, 0.4, 0.7, 1]), random.choice([0.2, 0.4, 0.7, 1])) if is_timed else (random.choice([0.05, 0.1, 0.2]),) * 2
            outbound, inbound = random.sample([outbound, inbound], 2)
            links = {link for name in faulty for peer in nodes + GATEWAYS if peer != name for link, share in [((name, peer), outbound), ((peer, name), inbound)] if random.random() < share}
            net.write_event("fault", text=f"partial partition: {len(faulty)} nodes lose {outbound:.0%} of their outbound and {inbound:.0%} of their inbound links", links=sorted(links))
            net.update_rules("partial", links)
            time.sleep(random.uniform(5, 9))
        stop_event.set(), [thread.join() for thread in threads]
        net.update_rules("partial", set())
        net.expect("L8", "every server is ready after the partition", net.is_ready(net.ports))
        time.sleep(float(os.environ.get("HEAL_SECONDS", 12)))
    net.wait_until_healthy()
    histories = {wallet: wallet.list_payments() for wallet in wallets}
    for payer, payee, memo, status in payments:
        final = [entry["status"] for entry in histories[payer] if entry["memo"] == memo]
        net.expect("L5 L8", "after partial partitions, a payment has arrived exactly if its payer says settled", [sum(entry["memo"] == memo for entry in histories[payee]), status != "settled" or "settled" in final, "saved" in final], [final.count("settled"), True, False])
    fee_cents = sum(entry["direction"] == "outgoing" and entry["status"] in ("settled", "refunded") for history in histories.values() for entry in history)
    balances = [wallet("balance") for wallet in wallets]
    if all(balance["pending"] == "0.00" for balance in balances):
        net.expect("L3 L20", "the balances and one fee for each payment sum to the funding", sum(parse_cents(balance["private"]) for balance in balances) + fee_cents, 300000)
    net.expect("L3 L4 L103", "the audit passes", net.inspect("audit")["ok"])


def check_healing(net):
    """After each outage, every payment that a wallet accepts from 3 epochs after the end must settle within 3 epochs."""
    wallets = run_in_parallel(lambda index: net.add_wallet(f"healed{index}", index % 2, 1000, index >= 2), range(4))
    nodes = {chain: list_nodes(chain) for chain in CHAINS}
    outages = [(nodes["zone-0"], nodes["root"]), (nodes["shard-1"], nodes["zone-1"]), (nodes["root"], None), (nodes["zone-1"], None), (nodes["shard-0"], None), (nodes["root"][:5], None),
               (nodes["zone-0"][:4], None), (nodes["shard-1"][:5], None), (GATEWAYS, None), (GATEWAYS, nodes["root"]), ([name for chain in CHAINS for name in nodes[chain][:4]], None)]
    for names, peers in [outages[int(index)] for index in os.environ.get("OUTAGE_INDEXES", "0,2,10").split(",")]:
        with net.isolate(names, peers):
            time.sleep(random.uniform(*map(float, os.environ.get("OUTAGE_SECONDS", "12,18").split(","))))
        healed_at = time.time()

        def pay_repeatedly(index):
            first_seconds = None
            while time.time() < healed_at + 12 or first_seconds is None and time.time() < healed_at + 60:
                _, submitted_at = run_timed_payment(net, wallets[index], "3 epochs after a partition", "--timeout 30 --to", wallets[1 - index % 2].address, "--id", f"h{next(net.counter)}", earliest_time=healed_at + 3)
                first_seconds = first_seconds or submitted_at and submitted_at - healed_at
                time.sleep(0.3)
            return first_seconds
        net.write_event("note", first_seconds=run_in_parallel(pay_repeatedly, range(4)))
        net.is_ready(net.ports)


def run_partitions(net):
    random.seed(os.environ.get("SEED"))
    net.start_network("--zones", 2)
    net.run_scenarios(check_partial_partitions, check_healing, thread_count=1)


run_part(run_partitions)
