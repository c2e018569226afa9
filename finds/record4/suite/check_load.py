"""Checks RUN_DIRECTORY/record.jsonl. The reference of each wallet is a scanning copy that was restored after the faults."""

import base64
import collections
import hashlib
import hmac
import json
import os
import re
import sys
from pathlib import Path

LIVE, TILLS, FEE = ("saved", "settled"), ("tagtill", "scantill"), 1
CHECKS = []


def register_check(promises):
    """A check yields (is_held, event, message) for each case that it judges."""
    return lambda function: CHECKS.append((promises, function)) or function


def parse_cents(text):
    return int(text.replace(".", ""))


def get_invoice(call):
    return call["reply"].get("requests", [call["reply"]])[0]


def get_entry_key(entry):
    return entry["id"], entry["part_index"], entry["direction"], entry["kind"], entry["amount"], entry["status"], entry["memo"], entry["fee"], entry["return_of"]


def compute_change(entry):
    """Returns the effect of `entry` on the sum of both balances."""
    if entry["direction"] == "incoming":
        return parse_cents(entry["amount"])
    is_paid = entry["direction"] == "outgoing" and entry["status"] != "refunded"
    return 0 if entry["status"] == "failed" else -parse_cents(entry["fee"]) - is_paid * parse_cents(entry["amount"])


class Record:
    def __init__(self, events):
        self.events, self.calls_by_key = collections.defaultdict(list), collections.defaultdict(list)
        for line_number, event in enumerate(events, 1):
            self.events[event["event"]].append(event | {"line": line_number})
        self.calls, self.items = self.events["call"], {item["key"]: item for item in self.events["item"]}
        self.finals = {(call["device"], call["operation"]): call for call in self.calls if call.get("is_final")}
        self.epoch_seconds = self.events["owners"][0]["epoch_ms"] / 1000
        self.shards = {owner: shard for event in self.events["owners"] + self.events["mover"] for owner, shard in event["shards"].items()}
        self.references = self.events["references"][0]["devices"]
        self.histories = {owner: self.finals[device, "history"]["reply"]["payments"] for owner, device in self.references.items()}
        self.incoming = {owner: [entry for entry in history if entry["direction"] == "incoming"] for owner, history in self.histories.items()}
        self.arrivals = collections.Counter(entry["memo"] for owner in self.incoming if owner not in TILLS for entry in self.incoming[owner])
        for call in self.calls:
            self.calls_by_key[call.get("key_name")].append(call)

    def list_calls(self, key, *operations):
        return [call for call in self.calls_by_key[key] if call["operation"] in operations]

    def list_items(self, *kinds):
        return [item for item in self.items.values() if item["kind"] in kinds]

    def list_faults(self, call):
        """Returns the faults that overlap `call` or ended at most 15 epochs before it."""
        ends = {event["start"]: event["time"] + 15 * self.epoch_seconds for event in self.events["fault_end"]}
        return [fault for fault in self.events["fault"] if fault["time"] < call["time"] and ends[fault["time"]] > call["start"]]

    def find_settlement_time(self, key):
        calls = self.list_calls(key, "send", "payment")
        return min((call["time"] for call in calls if call["reply"].get("status") == "settled"), default=float("inf"))


def is_fenced(call):
    """Tells whether W14 applies to `call`."""
    is_light_server = call["interface"] == "http" and call["owner"] in ("light0", "light1", "tagtill") and call["operation"] in ("balance", "invoice", "request")
    return call["is_ok"] and not call["reply"].get("stale") and not is_light_server


@register_check("L2 L5 L8 L28 W1 W3 W5 W6 W11 W12")
def check_payments_arrive_once(record):
    for item in record.list_items("transfer", "sale"):
        paid_count = sum(entry["memo"] == item["memo"] and entry["direction"] == "outgoing" and entry["status"] == "settled" for entry in record.histories[item["payer"]])
        arrival_count = record.arrivals[item["memo"]]
        yield paid_count == arrival_count <= 1, item, f"paid_count={paid_count} arrival_count={arrival_count}"
        for call in record.list_calls(item["key"], "send", "payment", "cancel"):
            status, code = call["reply"].get("status"), call["reply"].get("error_code")
            if status == "settled" or code in ("already_paid", "invoice_already_paid"):
                yield arrival_count == 1, call, f"status={status} code={code}, but it did not arrive"
            if status in ("saved", "refunded"):
                statuses = {entry["status"] for entry in record.histories[item["payer"]] if entry["memo"] == item["memo"]}
                yield bool(statuses & ({"settled", "refunded"} if status == "saved" else {"refunded"})), call, f"the reference has statuses={statuses}"


@register_check("W4 W29")
def check_errors_without_id(record):
    for item in record.list_items("transfer", "sale"):
        if all("error" in call["reply"] and "id" not in call["reply"] for call in record.list_calls(item["key"], "send")):
            yield not record.arrivals[item["memo"]], item, "arrived although every call failed without an id"


@register_check("W2 W80")
def check_other_terms(record):
    for call in record.calls:
        if call["operation"] == "send_other_terms":
            yield not call["is_ok"], call, "an id was accepted with other terms"


@register_check("W8 W9 W15")
def check_cancellations(record):
    for item in record.list_items("transfer"):
        for call in record.list_calls(item["key"], "cancel", "payment", "send"):
            if call["reply"].get("status") == "cancelled" or call["reply"].get("error_code") == "payment_cancelled":
                yield not record.arrivals[item["memo"]], call, "a cancelled id arrived"


@register_check("L9 L24 W14 W15 W16")
def check_lookups(record):
    for item in record.list_items("transfer"):
        calls = record.list_calls(item["key"], "send", "payment", "cancel")
        for call in calls:
            earlier = {other["reply"].get("status") for other in calls if other["time"] < call["start"]}
            status, code = call["reply"].get("status"), call["reply"].get("error_code")
            if earlier & {"settled", "cancelled"} and (code in ("unknown_payment", "payment_failed", "payment_refunded") or call["reply"].get("outcome") == "unpaid"):
                yield status == "cancelled", call, f"status={status} code={code} after {earlier}"
            elif call["operation"] == "payment" and (is_fenced(call) and call["interface"] == "cli" or code == "unknown_payment"):
                is_held = status == "settled" if "settled" in earlier else status == "cancelled" if "cancelled" in earlier else "saved" not in earlier or code is None
                yield is_held, call, f"status={status} code={code} after {earlier}"


@register_check("L9 L24 W13 W14")
def check_reads_cover_confirmations(record):
    settled = [(record.find_settlement_time(item["key"]), item) for item in record.list_items("transfer", "sale")]
    for call in record.calls:
        if call["operation"] == "history" and call["is_ok"] and not call["reply"].get("stale"):
            statuses = {(entry["memo"], entry["status"]) for entry in call["reply"]["payments"]}
            for time, item in settled:
                if time < call["start"] and call["owner"] in (item["payer"], item["payee"], item.get("seller")):
                    yield (item["memo"], "settled") in statuses, call, f"lacks the settled {item['key']}"
        if call["operation"] in ("history", "page") and "payments" in call["reply"]:
            keys = set(map(get_entry_key, record.histories[call["owner"]]))
            entries = [entry for entry in call["reply"]["payments"] if entry["status"] in ("settled", "refunded")]
            yield all(get_entry_key(entry) in keys for entry in entries), call, f"not in the reference: {[entry for entry in entries if get_entry_key(entry) not in keys][:1]}"


@register_check("L24 W14")
def check_read_heights(record):
    """A fenced answer has an `as_of` of at least every height that any wallet of its shard had shown before."""
    shards, reports = record.shards, collections.defaultdict(list)
    for call in record.calls:
        if call["reply"].get("as_of"):
            reports[shards.get(call["owner"], shards["shop"])].append((call["time"], call["reply"]["as_of"]))
            if is_fenced(call) and "stale" in call["reply"] and call["operation"] in ("history", "balance", "statement", "payment", "invoice") and not get_invoice(call).get("final"):
                height = max((height for time, height in reports[shards.get(call["owner"], shards["shop"])] if time < call["start"]), default=0)
                yield call["reply"]["as_of"] >= height, call, f"as_of={call['reply']['as_of']} is below height={height}"


@register_check("W58 W59 W60 W62 W14 W15")
def check_invoices(record):
    for item in record.list_items("sale"):
        receipts = [entry["receipt"] for entry in record.histories[item["payer"]] if entry["memo"] == item["memo"] and entry["status"] == "settled"]
        for call in record.list_calls(item["key"], "invoice", "request", "cancel_request"):
            invoice = get_invoice(call)
            if invoice.get("outcome") in ("paid", "unpaid"):
                yield invoice["receipts"] == receipts and bool(receipts) == (invoice["outcome"] == "paid"), call, f"outcome={invoice['outcome']}, but receipts={receipts}"
            if is_fenced(call) and not invoice["stale"] and record.find_settlement_time(item["key"]) < call["start"]:
                yield invoice["outcome"] == "paid", call, "not paid after the payer's settled"
            if call["operation"] == "cancel_request" and call["is_ok"]:
                yield record.find_settlement_time(item["key"]) > call["start"], call, "a paid invoice was cancelled"
            if invoice.get("cancelled") and invoice["payment_count"]:
                yield invoice["status"] == "paid_late", call, "a cancelled invoice is not paid_late"


@register_check("W67 W68 W69 W70")
def check_refunds(record):
    for item in record.list_items("sale"):
        calls = record.list_calls(item["key"], "refund")
        confirmations = [call for call in record.list_calls(item["key"], "confirm") if call["is_ok"]]
        for call in confirmations:
            is_refunded = any(other["reply"].get("status") == "settled" and other["time"] < call["start"] for other in calls)
            yield not is_refunded and sum(other["device"] == call["device"] for other in confirmations) == 1, call, f"confirmed twice, or is_refunded={is_refunded}"
        if calls:
            amounts = [entry["amount"] for entry in record.incoming[item["payer"]] if entry["return_of"] == calls[0]["receipt"]]
            yield sum(map(parse_cents, amounts)) <= item["cents"] and len(set(amounts)) == len(amounts), item, f"refunds={amounts}"
            for call in calls:
                if call["reply"].get("status") == "settled":
                    yield call["amount"] in amounts, call, "a settled refund did not arrive"
                    first_calls = [other for other in calls if other["amount"] == call["amount"] and other["reply"].get("status") == "settled" and not other["reply"].get("repeated", True)]
                    yield call not in first_calls[1:], call, "two calls report one refund without `repeated`"


@register_check("W39 W50 W51 W52 W55")
def check_payrolls(record):
    for item in record.list_items("payroll"):
        paid = {memo for version in item["versions"] for memo in version if record.arrivals[memo]}
        yield all(record.arrivals[memo] == 1 for memo in paid), item, "a wage arrived twice"
        entries = [entry for entry in record.histories[item["payer"]] if entry["id"] == item["key"]]
        marked_indexes = {entry["part_index"] for entry in entries if entry["amount"] == "0.00"}
        marked = {entry["memo"] for entry in entries if entry["part_index"] in marked_indexes and entry["amount"] != "0.00"}
        reported_indexes = {call["reply"]["part_index"] for call in record.list_calls(item["key"], "mark") if call["is_ok"]}
        yield not marked & paid and reported_indexes <= marked_indexes, item, "a marked wage arrived, or its mark is lost"
        paid |= marked
        calls = record.list_calls(item["key"], "payroll", "payment", "cancel")
        has_conflict = any(call["reply"].get("status") == "conflict" for call in calls)
        yield has_conflict or any(paid <= set(version) for version in item["versions"]), item, "wages of both versions arrived without a conflict"
        for call in calls:
            reply = call["reply"]
            yield all(wage["memo"] in paid for wage in reply.get("payments", []) if wage["status"] == "settled"), call, "a settled wage did not arrive"
            if call["operation"] == "payroll" and call["is_ok"] and all(wage["status"] == "settled" or wage["paid_otherwise"] for wage in reply["payments"]):
                yield paid == set(item["versions"][call["version"]]), call, "a complete run differs from the arrivals"
            if call["operation"] != "payroll" and reply.get("status") == "settled":
                yield paid in map(set, item["versions"]), call, "settled, but wages are missing"
            if reply.get("status") == "cancelled" and "parts" in reply:
                yield len(paid - marked) == sum(part["status"] == "settled" and part["amount"] != "0.00" for part in reply["parts"]), call, f"cancelled, but paid_count={len(paid)} differs from its parts"


@register_check("W89 W91 W92 W93")
def check_claims(record):
    for item in record.list_items("claims"):
        for row in item["rows"]:
            cents = parse_cents(row["amount"])
            calls = [call for call in record.list_calls(item["key"], "redeem", "reclaim") if call["amount"] == row["amount"]]
            # Each refunded redemption costs one fee, and the amounts of two codes differ by at least 10.
            owners = [owner for owner, entries in record.incoming.items() for entry in entries if entry["memo"].startswith("Claim code") and 0 <= cents - parse_cents(entry["amount"]) < 10]
            fundings = [entry for entry in record.histories["employer"] if entry["id"].startswith(f"claims:{item['key']}:") and parse_cents(entry["amount"]) == cents + FEE and entry["status"] == "settled"]
            yield len(owners) <= len(fundings) <= 1, item, f"owners={owners} funding_count={len(fundings)}"
            for call in calls:
                if call["operation"] == "redeem" and call["is_ok"]:
                    yield call["reply"]["amount"] in [entry["amount"] for entry in record.incoming[call["owner"]]], call, "redeemed, but did not arrive"
                if call["reply"].get("error_code") == "claim_spent":
                    yield call["owner"] not in owners, call, "claim_spent, but this wallet got the money"
        for call in record.list_calls(item["key"], "report"):
            if call["is_ok"]:
                reply = call["reply"]
                total = sum(parse_cents(reply[name]["amount"]) for name in ("open", "in_transit", "redeemed", "reclaimed")) + parse_cents(reply["refund_fees"])
                yield total == parse_cents(reply["funded"]["amount"]), call, "the report does not add up"


@register_check("L3 L4 L20 W7 W10 W13 W31 W32 W34 W71 W73 W111")
def check_final_state(record):
    for (device, operation), call in record.finals.items():
        reference = record.finals[record.references[call["owner"]], operation]["reply"]
        yield call["is_ok"] and not call["reply"]["stale"], call, "a final read failed"
        if call["is_ok"] and operation == "history":
            keys, expected = (collections.Counter(get_entry_key(entry) for entry in reply["payments"] if entry["status"] != "failed") for reply in (call["reply"], reference))
            yield keys == expected, call, f"extra={list(keys - expected)[:2]} missing={list(expected - keys)[:2]}"
        elif call["is_ok"] and operation == "statement":
            total = None if call["owner"] in TILLS else sum(map(compute_change, record.histories[call["owner"]]))
            yield call["reply"]["rows"] == reference["rows"] and (total is None or total == parse_cents(call["reply"]["closing_balance"])), call, "the statement differs"
        elif call["is_ok"]:
            balances = [[reply[name] for name in ("private", "clear", "pending")] for reply in (call["reply"], reference)]
            total = sum(map(compute_change, record.histories[call["owner"]]))
            yield balances[0] == balances[1] and sum(map(parse_cents, balances[0])) == total, call, f"balances={balances} history_total={total}"
    for item in record.list_items("shield", "unshield", "send-clear"):
        count = sum(parse_cents(entry["amount"]) == item["cents"] and entry["kind"] == item["kind"].removeprefix("send-") for entry in record.histories[item["payee"]])
        yield any(call["is_ok"] for call in record.list_calls(item["key"], "send")) <= count <= 1, item, f"count={count}"


@register_check("W71")
def check_statements(record):
    for call in record.calls:
        if call["operation"] == "statement" and call["is_ok"] and call["owner"] not in TILLS:
            reply, signs = call["reply"], {"sales": 1, "returned": -1, "other_income": 1, "payments": -1, "fees": -1}
            total = parse_cents(reply["opening_balance"]) + sum(sign * parse_cents(reply["totals"][name]) for name, sign in signs.items())
            yield total == parse_cents(reply["closing_balance"]), call, "the statement does not add up"


@register_check("W83 W84")
def check_webhooks(record):
    for webhook in record.events["webhook_created"]:
        messages = [event | json.loads(event["body"]) for event in record.events["webhook"] if event["device"] == webhook["device"]]
        ids, key = collections.defaultdict(set), base64.b64decode(webhook["secret"].removeprefix("whsec_"))
        for message in messages:
            headers = message["headers"]
            digest = hmac.digest(key, f"{headers['webhook-id']}.{headers['webhook-timestamp']}.{message['body']}".encode(), hashlib.sha256)
            yield headers["webhook-signature"] == "v1," + base64.b64encode(digest).decode(), message, "wrong signature"
            ids[message["type"], message["data"]["id"]].add(headers["webhook-id"])
            if message["type"] == "invoice.paid":
                yield record.arrivals[message["data"]["memo"]] == 1 and not message["data"]["cancelled"], message, "invoice.paid without a payment"
        yield all(len(values) == 1 for values in ids.values()), webhook, "a webhook-id changed"
        for entry in record.incoming[webhook["owner"]][webhook["owner"] not in TILLS:]:
            yield ("payment.received", entry["id"]) in ids, webhook, f"no payment.received for {entry}"
        for item in record.list_items("sale"):
            calls = [call for call in record.calls_by_key[item["key"]] if call["device"] == webhook["device"]]
            if record.arrivals[item["memo"]] and any(call["operation"] == "request" and call["is_ok"] for call in calls) and not any(call["operation"] == "cancel_request" for call in calls):
                yield ("invoice.paid", item["key"]) in ids, item, f"no invoice.paid from {webhook['device']}"


@register_check("W86 W87")
def check_feeds(record):
    for webhook in record.events["webhook_created"]:
        segments = [[]]
        for event in sorted(record.events["stream"] + record.events["stream_reset"], key=lambda event: event["line"]):
            if event["owner"] == webhook["owner"]:
                segments.append([]) if event["event"] == "stream_reset" else segments[-1].append(event["entry"]["id"])
        expected, last_ids = [entry["id"] for entry in record.incoming[webhook["owner"]]], [ids for ids in segments if ids][-1:]
        yield sorted(sum(last_ids, [])) == sorted(expected) and all(len(ids) == len(set(ids)) for ids in segments), webhook, "the stream has a gap or a repetition"
        pages = [call for call in record.calls if call["operation"] == "page" and call["device"] == webhook["device"]]
        get_key = lambda entry: (entry["id"], entry["part_index"], entry["direction"] != "incoming" and entry["height"], entry.get("is_refund", False))  # noqa: E731
        keys = collections.Counter()
        for call in pages:
            yield call["reply"].get("error_code") != "unknown_cursor", call, "a server refused its own cursor"
            keys.update(get_key(entry) for entry in call["reply"].get("payments", []) if entry["status"] not in ("pending", "failed"))
        history = [entry for entry in record.finals[webhook["device"], "history"]["reply"]["payments"] if entry["status"] != "failed"]
        expected = collections.Counter(map(get_key, history + [entry | {"is_refund": True} for entry in history if entry["status"] == "refunded"]))
        yield keys == expected, webhook, f"pages: extra={list(keys - expected)[:2]} missing={list(expected - keys)[:2]}"


@register_check("W26 W27 W28")
def check_errors(record):
    for call in record.calls:
        reply, is_cli = call["reply"], call["interface"] == "cli"
        if not call["is_ok"] and call["status"] > 0 and not (call["operation"] == "wait" and "outcome" in reply):
            is_internal = reply.get("error_code") in (None, "internal", "corrupt", "database", "prover_failed", "history_conflict", "io") or call["status"] == 500
            yield not is_internal and (not is_cli or call["status"] == 1), call, f"status={call['status']} reply={str(reply)[:300]}"
        if is_cli and call["operation"] == "send" and reply.get("status") in ("refunded", "failed"):
            yield not call["is_ok"], call, "exit status 0"
        if is_cli and call["status"] < 0:
            yield call["interruption"] in ("SIGKILL", "SIGINT"), call, "the command crashed or hung"


@register_check("W28")
def check_http_statuses(record):
    documented = {code: (int(status), name) for code, status, name in re.findall(r"^\| `(\w+)` \| (\d+) `(\w+)`", (Path(os.environ["SHARDNOTE_SOURCE"]) / "docs/errors.md").read_text(), re.M)}
    for call in record.calls:
        # /openapi.json specifies 200 with `error` for a payroll that has started.
        if call["interface"] == "http" and "payments" not in call["reply"] and (code := call["reply"].get("error_code")) in documented.keys() - {"payment_incomplete"}:
            yield (call["status"], call["reply"]["code"]) == documented[code], call, f"status={call['status']} for code={code}"


@register_check("L32 L108 W20 W21 W115")
def check_availability(record):
    """At most 3 nodes of each chain and one gateway cause no error and no stale answer. A parent's outage affects only other shards."""
    shards = record.shards
    for call in record.calls:
        faults, reply, item = record.list_faults(call), call["reply"], record.items.get(call.get("key_name"), {})
        is_local = call["operation"] not in ("send", "refund", "cancel", "payroll", "mark", "redeem", "move", "mover_send", "clerk_send") or "payee" in item and shards[item["payer"]] == shards[item["payee"]]
        if all(fault["scope"] in ("nodes", "gateway", *["parent"] * is_local) for fault in faults) and not call.get("interruption"):
            is_unavailable = reply.get("error_code") in ("gateways_failed", "stale", "chain_behind", "not_synced", "payment_refunded", "unavailable")
            yield not is_unavailable and (not reply.get("stale") or "--new-sale" in call["arguments"]), call, f"{reply.get('error', 'stale')} faults={[fault['line'] for fault in faults]}"


@register_check("L7 L26 W22")
def check_settlement_times(record):
    """It allows the wallet half an epoch to notice, and needs cores that are not saturated."""
    for call in record.calls:
        times = [time for time, line in call.get("stderr", []) if line == "Submitted"]
        if call["operation"] == "send" and times and "settled" in call["arguments"] and not call["interruption"] and call["reply"].get("status") in LIVE:
            if all(fault["scope"] == "nodes" for fault in record.list_faults(call)):
                epoch_count = (call["time"] - times[-1]) / record.epoch_seconds
                yield epoch_count <= 3.5, call, f"epoch_count={epoch_count:.1f} faults={[fault['line'] for fault in record.list_faults(call)]}"


@register_check("L10 L39 L42 L103")
def check_servers(record):
    yield record.events["audit"][0]["status"] == 0, record.events["audit"][0], "the audit failed"
    for event in record.events["unexpected_exit"] + record.events["not_ready"] + record.events["harness_error"]:
        yield False, event, str(event)[-400:]


@register_check("W118 W119 W133")
def check_waits(record):
    """A wait shows a payment that the payer saw settled 4 epochs before its end, unless the faults exceed the promises."""
    for call in record.calls:
        if call["operation"] == "wait" and call["reply"].get("outcome"):
            settled_at, outcome = record.find_settlement_time(call["key_name"]), call["reply"]["outcome"]
            yield outcome != "paid" or record.arrivals[record.items[call["key_name"]]["memo"]] == 1, call, "paid, but it did not arrive"
            yield call["time"] - call["start"] >= int(call["arguments"][-1]) or call["reply"]["final"], call, "the wait ended early"
            if settled_at + 4 * record.epoch_seconds < call["time"]:
                faults = record.list_faults(call)
                is_tolerated = all(fault["scope"] in ("nodes", "gateway", "parent") for fault in faults)
                # W118 lets a corrupted record delay the payment for 30 epochs.
                if any("flip" in fault["action"] for fault in faults) and call["time"] < settled_at + 30 * record.epoch_seconds:
                    is_tolerated = False
                if is_tolerated or not call["reply"]["stale"]:
                    yield outcome == "paid", call, f"outcome={outcome} stale={call['reply']['stale']} {call['time'] - settled_at:.1f} s after settled; faults={[(fault['line'], fault['scope']) for fault in faults]}"


@register_check("W81 W82")
def check_approvals(record):
    unapproved_cents = 0
    for item in record.list_items("approval"):
        is_approved, is_rejected = (any(call["status"] in statuses for call in record.list_calls(item["key"], operation))
                                    for operation, statuses in (("treasurer_approve", (0, 200)), ("treasurer_reject", (200,))))
        arrival_count = record.arrivals[item["memo"]]
        unapproved_cents += item["cents"] * arrival_count * (not is_approved)
        yield arrival_count <= 1 and unapproved_cents <= 8000, item, f"arrival_count={arrival_count} unapproved_cents={unapproved_cents}"
        yield not (is_rejected and arrival_count), item, "a rejected request arrived"
        yield not any(call["is_ok"] for call in record.list_calls(item["key"], "clerk_approve")), item, "a token approved its own request"
        for call in record.list_calls(item["key"], "clerk_send"):
            yield call["reply"].get("status") != "settled" or arrival_count == 1, call, "settled, but it did not arrive"


@register_check("W1 W98 W100 W101")
def check_moves(record):
    for item in record.list_items("mover_transfer"):
        yield record.arrivals[item["memo"]] == 1, item, f"arrival_count={record.arrivals[item['memo']]} after the new wallet has repeated the id"
    for move in (call for call in record.calls if call["operation"] == "final_move"):
        reads = {(call["device"].split("-")[1], call["operation"]): call["reply"] for call in record.calls if call["owner"].startswith(move["owner"])}
        yield move["is_ok"], move, str(move["reply"])[:300]
        for role in "old", "copy", "new":
            balance, history = reads.get((role, "mover_balance"), {}), reads.get((role, "mover_history"), {})
            cents = parse_cents(balance.get("private", "-1"))
            yield cents == sum(map(compute_change, history.get("payments", []))) and (role == "new" or cents <= FEE), move, f"role={role} cents={cents}"
        moved_at = min((call["time"] for call in record.calls if call["operation"] == "move" and call["owner"] == move["owner"] and call["is_ok"]), default=float("inf"))
        for call in record.calls:
            if call["operation"] == "mover_send" and call["owner"] == move["owner"] and call["start"] > moved_at:
                yield not call["is_ok"], call, "a moved wallet has paid"


def run_checks(events, check_name=None):
    record = Record(events)
    return {(function.__name__, promises): list(function(record)) for promises, function in CHECKS if check_name in (None, function.__name__)}


def read_events(directory):
    return [json.loads(line) for line in (Path(directory) / "record.jsonl").read_text().splitlines()]


if __name__ == "__main__":
    violation_count = 0
    for (name, promises), cases in run_checks(read_events(sys.argv[1])).items():
        violations = [(event, message) for is_held, event, message in cases if not is_held]
        violation_count += len(violations)
        print(f"{name} ({promises}): {len(cases)} cases, {len(violations)} violations")
        for event, message in violations[:8]:
            print("    line", event["line"], *(event.get(name, "") for name in ("device", "operation", "interface", "key_name", "key")), message[:600])
    sys.exit(1 if violation_count else 0)
