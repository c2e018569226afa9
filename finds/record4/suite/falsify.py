"""Changes one fact of RUN_DIRECTORY/record.jsonl at a time, and requires that the named check reports more violations."""

import copy
import sys

from check_load import Record, read_events, run_checks


def find_call(events, operation, predicate=lambda call: True):
    return next(event for event in events if event.get("operation") == operation and predicate(event))


def get_history(events, owner):
    device = next(event for event in events if event["event"] == "references")["devices"][owner]
    return find_call(events, "history", lambda call: call.get("is_final") and call["device"] == device)["reply"]["payments"]


def find_arrival(events, kind):
    items = Record(events).list_items(kind)
    return next((item, entry) for item in items for entry in get_history(events, item["payee"]) if entry["memo"] == item["memo"])


def duplicate_arrival(events):
    item, entry = find_arrival(events, "transfer")
    get_history(events, item["payee"]).append(entry)


def remove_arrival(events):
    item, entry = find_arrival(events, "transfer")
    get_history(events, item["payee"]).remove(entry)


def replace_replies(events, operation, reply):
    key = find_arrival(events, "transfer")[0]["key"]
    for call in [event for event in events if event.get("key_name") == key and event["operation"] == operation]:
        call["reply"] = reply


def repeat_late(events, call, **reply):
    events.append(call | {"start": events[-1]["time"], "time": events[-1]["time"], "reply": reply, "is_final": False})


def duplicate_entry(events, predicate):
    history = next(history for owner in ("scan0", "scan1", "light0", "light1") if any(map(predicate, history := get_history(events, owner))))
    history.append(next(filter(predicate, history)))


def remove_events(events, predicate):
    events[:] = [event for event in events if not predicate(event)]


def is_settled(call):
    return call["reply"].get("status") == "settled"


def list_wage_memos(events):
    return [memo for item in Record(events).list_items("payroll") for memo in item["versions"][0]]


def find_balance(events):
    return find_call(events, "balance", lambda call: call.get("is_final"))


FALSIFICATIONS = [
    ("check_payments_arrive_once", "a payment arrives twice", duplicate_arrival),
    ("check_payments_arrive_once", "a settled payment is lost", remove_arrival),
    ("check_errors_without_id", "an error without an id has paid", lambda events: replace_replies(events, "send", {"error": "x"})),
    ("check_other_terms", "other terms are accepted", lambda events: find_call(events, "send_other_terms").update(is_ok=True)),
    ("check_cancellations", "a cancelled id arrives", lambda events: replace_replies(events, "payment", {"status": "cancelled"})),
    ("check_lookups", "a settled id becomes unknown", lambda events: repeat_late(
        events, find_call(events, "payment", lambda call: is_settled(call) and "wage_count" not in call["reply"]), error_code="unknown_payment")),
    ("check_reads_cover_confirmations", "a history is empty", lambda events: repeat_late(
        events, find_call(events, "history", lambda call: call.get("is_final") and call["owner"] == "scan0"), payments=[], stale=False)),
    ("check_read_heights", "an answer is from an old block", lambda events: repeat_late(events, find_balance(events), as_of=1, stale=False)),
    ("check_invoices", "a paid invoice is unpaid", lambda events: find_call(events, "invoice", lambda call: call["reply"].get("outcome") == "paid")["reply"].update(outcome="unpaid")),
    ("check_refunds", "a refund arrives twice", lambda events: duplicate_entry(events, lambda entry: entry["return_of"] and entry["direction"] == "incoming")),
    ("check_refunds", "a sale is confirmed twice", lambda events: events.append(find_call(events, "confirm", lambda call: call["is_ok"]))),
    ("check_payrolls", "a wage arrives twice", lambda events: duplicate_entry(events, lambda entry, memos=list_wage_memos(events): entry["memo"] in memos)),
    ("check_claims", "a code pays twice", lambda events: duplicate_entry(events, lambda entry: entry["memo"].startswith("Claim code"))),
    ("check_final_state", "a copy has one more cent", lambda events: find_balance(events)["reply"].update(pending="0.01")),
    ("check_statements", "a statement does not add up", lambda events: find_call(events, "statement", lambda call: call["is_ok"])["reply"].update(opening_balance="0.01")),
    ("check_webhooks", "invoice.paid is never sent", lambda events: remove_events(events, lambda event: "invoice.paid" in event.get("body", ""))),
    ("check_webhooks", "a body is changed", lambda events: (event := next(event for event in events if "body" in event)).update(body=event["body"] + " ")),
    ("check_feeds", "the stream skips a payment", lambda events: remove_events(
        events, lambda event, id=find_arrival(events, "sale")[1]["id"]: event.get("entry", {}).get("id") == id)),
    ("check_feeds", "a page is repeated", lambda events: events.append(find_call(events, "page", lambda call: call["reply"].get("payments")))),
    ("check_errors", "a server answers 500", lambda events: find_call(events, "page").update(is_ok=False, status=500)),
    ("check_http_statuses", "a conflict is reported as 400", lambda events: next(event for event in events if event.get("status") == 409 and event["reply"]["error_code"] != "payment_incomplete").update(status=400)),
    ("check_availability", "a healthy network is stale", lambda events: find_balance(events)["reply"].update(stale=True)),
    ("check_settlement_times", "a payment takes 4 epochs", lambda events: events.append(
        find_call(events, "send", lambda call: is_settled(call) and "settled" in call["arguments"] and call["interface"] == "cli")
        | {"start": events[-1]["time"], "time": events[-1]["time"] + 60, "stderr": [[events[-1]["time"], "Submitted"]], "interruption": None})),
    ("check_waits", "a wait misses its payment", lambda events: find_call(events, "wait", lambda call: call["reply"].get("outcome") == "paid")["reply"].update(outcome="wait")),
    ("check_approvals", "approved payments lack their approval", lambda events: remove_events(events, lambda event: event.get("operation") == "treasurer_approve")),
    ("check_moves", "the new wallet pays an id again", lambda events: get_history(events, (found := find_arrival(events, "mover_transfer"))[0]["payee"]).append(found[1])),
    ("check_servers", "the audit fails", lambda events: next(event for event in events if event["event"] == "audit").update(status=1)),
]


def count_violations(events, check_name):
    return sum(not is_held for (name, _), cases in run_checks(events, check_name).items() for is_held, *_ in cases)


if __name__ == "__main__":
    original_events, missed_count = read_events(sys.argv[1]), 0
    for check_name, description, falsify in FALSIFICATIONS:
        events = copy.deepcopy(original_events)
        falsify(events)
        is_caught = count_violations(events, check_name) > count_violations(original_events, check_name)
        missed_count += not is_caught
        print("caught" if is_caught else "MISSED", description)
    sys.exit(1 if missed_count else 0)
