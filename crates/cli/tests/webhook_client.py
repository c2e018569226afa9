"""Checks that the webhooks of a light shop announce each later sale once, also after a restore.

The customer is on another shard, so the shop's entries have no height.
"""

import contextlib
import http.server
import json
import pathlib
import shutil
import sqlite3
import subprocess
import threading

from client_support import create_wallet, run_wallet, wait_until
from http_client import serve_wallet


class ReceiverHandler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        event = json.loads(self.rfile.read(int(self.headers["content-length"])))
        # Each order has its id as its memo.
        if self.server.is_available:
            self.server.messages.append((event["type"], event["data"]["memo"], self.headers["webhook-id"]))
        self.send_response(204 if self.server.is_available else 500)
        self.end_headers()

    def log_message(self, *_):
        pass


def issue_invoice(directory, order_id, options=""):
    return run_wallet(directory, f"request --id {order_id} --amount 1 --memo {order_id} {options}")["uri"]


def sell(directory, order_id):
    run_wallet("customer", f"send --to {issue_invoice(directory, order_id)} --allow-delay")


def assert_messages(receiver, directory, paid_ids, received_ids):
    """Serves `directory` until the receiver has the messages of these orders. Returns them, and fails on any other."""
    expected = sorted([("invoice.paid", id) for id in paid_ids] + [("payment.received", id) for id in received_ids])
    run_wallet(directory, "sync")
    with serve_wallet("shardnote", directory):
        wait_until(lambda: len(receiver.messages) >= len(expected))
        wait_until(lambda: run_wallet(directory, "webhook list")["webhooks"][0]["pending_count"] == 0)
    messages, receiver.messages = sorted(receiver.messages), []
    assert [message[:2] for message in messages] == expected, messages
    return set(messages)


def check_upgraded_backlog(receiver, creation):
    """A backup that is made while messages of release 0.4.0 are undelivered gives them again."""
    create_wallet("upgraded", "--shard 0")
    run_wallet("upgraded", creation.replace("create shop", "create first"))
    sell("upgraded", "backlog")
    receiver.is_available = False
    with serve_wallet("shardnote", "upgraded"):
        wait_until(lambda: run_wallet("upgraded", "webhook list")["webhooks"][0]["pending_count"] == 2)
    run_wallet("upgraded", creation.replace("create shop", "create later"))
    with contextlib.closing(sqlite3.connect("upgraded/api.sqlite", timeout=60, isolation_level=None)) as database:
        # As after the migration: the cursor follows the stored messages, and the wallet has no position for the name.
        database.execute(
            """UPDATE webhooks SET name = 'shop', is_started = 0, start_request_id = NULL,
                   start_cursor = (SELECT start_cursor FROM webhooks WHERE name = 'later') WHERE name = 'first'"""
        )
        run_wallet("upgraded", "webhook delete later")
        with serve_wallet("shardnote", "upgraded"):
            wait_until(lambda: database.execute("SELECT is_started FROM webhooks").fetchall() == [(1,)])
    run_wallet("upgraded", "backup --to upgraded-backup")
    receiver.is_available = True
    run_wallet("upgraded-backup", creation)
    assert_messages(receiver, "upgraded-backup", ["backlog"], ["backlog"])


def check_undone_backlog(receiver, creation):
    """The queued messages wait for a sync, and those of a payment that the wallet then lacks are not sent."""
    create_wallet("undone", "--shard 0")
    run_wallet("undone", creation)
    sell("undone", "undone")
    receiver.is_available = False
    with serve_wallet("shardnote", "undone"):
        wait_until(lambda: run_wallet("undone", "webhook list")["webhooks"][0]["pending_count"] == 2)
    # This wallet stands for the restored one, which lacks that sale.
    create_wallet("replacement", "--shard 0")
    for path in pathlib.Path("undone").glob("api.sqlite*"):
        shutil.copy(path, "replacement")
    for directory in ["undone", "replacement"]:
        run_wallet(directory, "webhook retry shop")
    receiver.is_available = True
    sell("replacement", "later")
    assert_messages(receiver, "replacement", ["later"], ["later"])
    assert_messages(receiver, "undone", ["undone"], ["undone"])


def main():
    receiver = http.server.ThreadingHTTPServer(("127.0.0.1", 0), ReceiverHandler)
    receiver.messages, receiver.is_available = [], True
    threading.Thread(target=receiver.serve_forever, daemon=True).start()
    creation = f"webhook create shop --url http://127.0.0.1:{receiver.server_port}/ --event invoice.paid,payment.received"
    create_wallet("customer", "--shard 0", 100)
    create_wallet("shop", "--shard 1 --light")
    sell("shop", "old")
    wait_until(lambda: run_wallet("shop", "balance")["private"] == "1.00")
    run_wallet("shop", "backup --to before-webhook")
    run_wallet("shop", creation)
    open_invoice = issue_invoice("shop", "open")
    run_wallet("shop", "backup --to restored")
    sell("shop", "new")
    wait_until(lambda: run_wallet("shop", "balance")["private"] == "2.00")
    first_messages = assert_messages(receiver, "shop", ["new"], ["new"])

    # These are paid while no server runs. The restored wallet has one, and syncs before it has a webhook.
    run_wallet("customer", f"send --to {open_invoice} --allow-delay")
    sell("shop", "lost")
    wait_until(lambda: run_wallet("restored", "balance")["private"] == "4.00")
    # A refused deletion keeps the backup's position.
    deletion = subprocess.run("shardnote --json wallet --dir restored webhook delete shop".split(), capture_output=True)
    assert json.loads(deletion.stdout)["error_code"] == "not_found", deletion
    run_wallet("restored", creation)
    messages = assert_messages(receiver, "restored", ["open"], ["new", "open", "lost"])
    assert [message[1] for message in messages & first_messages] == ["new"], "a repeated message keeps its id"
    issue_invoice("restored", "lost", "--recover")
    assert_messages(receiver, "restored", ["lost"], [])

    # Only the wallet's database is replaced, by one that never had the webhook.
    for path in pathlib.Path("shop").glob("api.sqlite*"):
        shutil.copy(path, "before-webhook")
    for order_id in ["new", "lost"]:
        issue_invoice("before-webhook", order_id, "--recover")
    assert_messages(receiver, "before-webhook", ["lost"], ["open", "lost"])

    check_upgraded_backlog(receiver, creation)
    check_undone_backlog(receiver, creation)


if __name__ == "__main__":
    main()
