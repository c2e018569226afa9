"""Judges the records in RUN_DIRECTORY/*/record.jsonl, and prints the promise check as Markdown. Exits with 1 if a promise is broken or a part is incomplete."""

import collections
import copy
import os
import sys
from pathlib import Path

import check_load
from falsify import FALSIFICATIONS, count_violations
from named_tests import NAMED_TESTS, UNTESTED

# The promises whose main claim the random load exercises. Its checks touch others only in part.
LOAD_PROMISES = set("L2 L3 L5 L8 L9 L10 L20 L28 L32 L39 W1 W2 W4 W5 W6 W8 W10 W11 W12 W14 W15 W20 W21 W28 W31 W32 W39 W50 W52 W62 W67 W68 W69 W71 W73 W80 W81 W82 W83 W84 W86 W87 W89 W91 W93 W98 W100 W101 W111 W115 W118".split())
PROMISES = [f"L{number}" for number in range(1, 133)] + [f"W{number}" for number in range(1, 144)]
cases, runs, errors, caught_checks, falsification_results = collections.defaultdict(list), [], [], set(), {}


def add_case(promise, run, claim, is_held, count=1, detail=""):
    cases[promise.rstrip("~*")].append({"weight": promise[-1] if promise[-1] in "~*" else "", "run": run, "claim": claim, "is_held": is_held, "count": count, "detail": detail})


def judge_scripted_run(name, events):
    ended = {event["scenario"] for event in events if event["event"] == "scenario_end"}
    started = {event["scenario"] for event in events if event["event"] in ("scenario_start", "scenario_error")}
    errors.extend(f"{name}: {scenario} did not end" for scenario in started - ended)
    for event in events:
        for promise in event["promises"] if event["event"] == "case" else []:
            is_held = event["observed"] == event["expected"]
            add_case(promise if event["scenario"] in ended or not is_held else promise.rstrip("~*") + "~", name, event["claim"], is_held, detail=f"observed {event['observed']}, expected {event['expected']}")
    counts = collections.Counter(event["event"] for event in events)
    if counts["skipped"]:
        DESCRIPTIONS[name] += f". {counts['skipped']} late or refused payments were not judged, because the cores were over 90% busy"
    runs.append((name, events[-1]["time"] - events[0]["time"], counts["call"], counts["fault"], counts["case"]))


def judge_load_run(name, events):
    for check_name, description, falsify in FALSIFICATIONS:
        if not falsification_results.get(description):
            try:
                falsify(changed := copy.deepcopy(events))
                falsification_results[description] = count_violations(changed, check_name) > count_violations(events, check_name)
            except (StopIteration, IndexError):
                falsification_results[description] = False
    results = check_load.run_checks(events)
    for (check_name, promises), verdicts in results.items():
        is_falsifiable = any(falsification_results[description] for other, description, _ in FALSIFICATIONS if other == check_name)
        violations = [f"line {event['line']}: {message}" for is_held, event, message in verdicts if not is_held]
        for promise in promises.split() if verdicts else []:
            add_case(promise + "~" * (promise not in LOAD_PROMISES or not is_falsifiable), name, f"`{check_name}`", not violations, len(verdicts), "; ".join(violations[:2]))
    record = check_load.Record(events)
    runs.append((name, events[-1]["time"] - events[0]["time"], sum(call["operation"] != "page" for call in record.calls), len(record.events["fault"]), sum(map(len, results.values()))))
    refund_count = sum(entry["status"] == "refunded" for history in record.histories.values() for entry in history)
    actions = collections.Counter(fault["action"].split()[0] for fault in record.events["fault"] if fault["names"])
    DESCRIPTIONS[name] = f"{DESCRIPTIONS.get(name, '')}. It had {', '.join(f'{count} × {action}' for action, count in actions.most_common())}. {sum(record.arrivals.values())} payments arrived, and {refund_count} were refunded"


def classify_promise(promise):
    if any(not case["is_held"] for case in cases[promise]):
        return "Broken"
    weights = {case["weight"] for case in cases[promise]}
    return "Held" if "" in weights else "Held by a benchmark" if "*" in weights else "Named test" if promise in NAMED_TESTS else "Not covered"


def describe_evidence(promise):
    rows = [case for case in cases[promise] if not case["is_held"]] or sorted(cases[promise], key=lambda case: (case["weight"] == "~", case["claim"].startswith("`"), case["run"] != "outages"))
    if rows and not rows[0]["is_held"]:
        return "; ".join(f"{case['run']}: {case['claim']} ({case['detail'][:300]})" for case in rows[:2])
    claims_by_text = {}
    for case in (case for case in rows if case["weight"] != "~" or rows[0]["weight"] == "~"):
        claims_by_text.setdefault(case["claim"].split(" (measured")[0], []).append(case)
    claims = []
    for text, equal_cases in claims_by_text.items():
        values = sorted(float(case["claim"].split("(measured ")[1][:-1]) for case in equal_cases if "(measured" in case["claim"])
        measurement = "" if not values else f" = {values[0]:g}" + f" to {values[-1]:g}" * (len(values) > 1)
        claims.append(f"{', '.join(dict.fromkeys(case['run'] for case in equal_cases))}: {text}{measurement}")
    count = sum(case["count"] for case in rows)
    return f"{'; '.join(claims[:3])} ({count:,} case{'s' * (count > 1)})" if rows else ""


DESCRIPTIONS = {
    "load-default": "Random load with default settings, 2 shards and 5 operators. Overlapping faults of 3 nodes, whole chains, gateways and clients, with damaged, old and wiped disks",
    "load-roles": "Random load with 2 shards, 2 zones and separate roles. Mostly one-way and two-way partitions, also between the roles, beside approvals and moves",
    "load-liar": "Random load while one operator at a time lies to wallets and peers, and 3 nodes of a chain fail",
    "wallets": "Single commands, concurrent copies and killed commands. No server fault",
    "outages": "Partitions of 3 and 4 nodes, of the root, of a shard into halves for 126 epochs, and of each gateway; 12 lost disks",
    "partitions": "2 zones. 3 nodes of every chain lose random directed links, beside timed payments; then all nodes do",
    "gateways": "Changed, withheld and replayed transactions; changed certificates; lying operators and nodes; a packet capture",
    "nodes": "Kills of all processes, damaged and lost logs, images, damaged states and histories, full disks, packet loss, one key twice, wrong clocks, key changes",
    "recovery": "4 lost logs and a recovery record; then the loss of every disk and a restore from a copied backup",
    "guides": "The README, the guides, the reserve, a growth, the fleet, the devnet's commands and `demo`",
    "upgrade": "A restart from 0.4.0 during partitions, with a saved and a pending payment; the stored networks of formats 1, 4 and 5",
    "setup": "The operator's setup with a private certificate authority, without the ceremony",
    "benchmarks": "`shardnote-bench faults`, `flood` and `privacy`, with simulated proofs and the project's own checker",
}

for path in sorted(Path(sys.argv[1]).glob("*/record.jsonl")):
    try:
        (judge_load_run if path.parent.name.startswith("load") else judge_scripted_run)(path.parent.name, check_load.read_events(path.parent))
    except (IndexError, KeyError, ValueError) as error:
        errors.append(f"{path.parent.name}: the record is incomplete ({error!r})")
groups = collections.defaultdict(list)
for promise in PROMISES:
    groups[classify_promise(promise)].append(promise)
escape = lambda text: text.replace("|", "\\|").replace("\n", " ")  # noqa: E731
print(f"# Promise check at {os.environ.get('SHARDNOTE_COMMIT', 'an unknown commit')}\n")
print("| Promises | Held by a record | Broken | Only a named test | Not covered |\n|---|---|---|---|---|")
print(f"| {len(PROMISES)} | {len(groups['Held']) + len(groups['Held by a benchmark'])} | {len(groups['Broken'])} | {len(groups['Named test'])} | {len(groups['Not covered'])} |\n")
print(f"""A model that wrote none of the product made this check. *Held* means that a record of real commands and replies exercised the promise's main
claim without a violation. It does not mean that every clause was tried: the evidence says which were. {len(groups['Held by a benchmark'])} of the held promises rest on the
project's own benchmark checker, and are listed apart. The ids are those of the list for release 0.4.0; where the behavior has changed, the
current documents decide.

A scripted case compares a reply with a value that follows from the clients' intents. The checker of the random load caught
{sum(falsification_results.values())} of {len(falsification_results)} deliberate falsifications of its records.\n""")
print("""- The random load is about one payment a second, so nothing here shows the brief's rates.
- The README's open bugs are exceptions to promises that are listed as held, among them L74, L78, W1, W58, W111, W114 and W132. No run
  used their triggers, except that of L17.
- L50 counts private memory. With the program's shared pages, an idle node is above the documented 35 MiB.
- L10 held through the audit, because a node verifies only its own chain. L62, L63, W140 and W141 were checked for the upgrade from 0.4.0.\n""")
print(Path(notes).read_text() if (notes := os.environ.get("NOTES_FILE")) else "", end="")
print("## Runs\n\nEach run had its own network of real processes in a network namespace, with 1 s epochs and real proofs, except in `benchmarks`.\nPartitions dropped packets with nftables. No kill dropped an unsynced write.\n")
print("| Run | Seconds | Calls | Faults | Cases | Contents |\n|---|---|---|---|---|---|")
for name, seconds, call_count, fault_count, case_count in runs:
    print(f"| {name} | {seconds:.0f} | {call_count:,} | {fault_count} | {case_count:,} | {DESCRIPTIONS.get(name, '')} |")
print("".join(f"\nIncomplete: {error}." for error in errors))
for title, group in [("Broken", "Broken"), ("Held", "Held"), ("Held according to the project's benchmarks", "Held by a benchmark")]:
    print(f"## {title}\n\n| Promise | Evidence |\n|---|---|\n" + "".join(f"| {promise} | {escape(describe_evidence(promise))} |\n" for promise in groups[group]) if groups[group] else f"## {title}\n\nNone.\n")
print("## Covered only by a named test\n\nThe model read these tests, and did not run them.\n\n| Promise | Test |\n|---|---|\n" + "".join(f"| {promise} | {NAMED_TESTS[promise]} |\n" for promise in groups["Named test"]))
remarks = {promise: UNTESTED.get(promise) or f"In part: {escape(describe_evidence(promise))}" for promise in groups["Not covered"] if promise in UNTESTED or cases[promise]}
print("## Not covered\n\n| Promise | Remark |\n|---|---|\n" + "".join(f"| {promise} | {remark} |\n" for promise, remark in remarks.items()))
print(f"No record tried these, and no test was looked up for them: {', '.join(promise for promise in groups['Not covered'] if promise not in remarks)}.")
sys.exit(1 if groups["Broken"] or errors else 0)
