"""Prints the faults, the error codes and the delays of the waits in RUN_DIRECTORY/record.jsonl."""

import collections
import sys

from check_load import Record, read_events

record = Record(read_events(sys.argv[1]))
start = record.events["owners"][0]["time"]
ends = {event["start"]: event["time"] for event in record.events["fault_end"]}
for fault in record.events["fault"]:
    if fault["scope"] not in ("nodes", "clients"):
        print(f"{fault['time'] - start:.0f}-{ends[fault['time']] - start:.0f}", fault["line"], fault["scope"], fault["action"], len(fault["names"]), fault["names"][:3], [len(side) for side in fault["sides"]])
calls = [call for call in record.calls if call["operation"] != "page"]
print("fault_count", len(ends), "call_count", len(calls), "arrival_count", sum(record.arrivals.values()),
      "refund_count", sum(entry["status"] == "refunded" for history in record.histories.values() for entry in history))
errors = collections.defaultdict(list)
for call in calls:
    if "error" in call["reply"]:
        errors[call["reply"].get("error_code")].append(call)
for code, failed in errors.items():
    print(code, len(failed), dict(collections.Counter(call["operation"] for call in failed)), failed[0]["line"], failed[0]["reply"]["error"][:130])
for call in calls:
    if call["operation"] == "wait":
        paid_at = next((time - start for time, line in call["stderr"] if ": paid" in line), None)
        print("wait", call["line"], call["device"], f"{call['start'] - start:.0f}-{call['time'] - start:.0f} settled={record.find_settlement_time(call['key_name']) - start:.1f} paid={paid_at and round(paid_at, 1)}", call["reply"].get("error_code") or call["reply"].get("stale"))
print("slowest", [(call["line"], call["operation"], round(call["time"] - call["start"])) for call in sorted(calls, key=lambda call: call["start"] - call["time"])[:8]])
