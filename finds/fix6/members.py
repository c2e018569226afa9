"""Wallets that pay each other in the background, and a checker of their histories."""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

from harness import Devnet, log_step


class Members:
    def __init__(self, devnet: Devnet, specifications: list[tuple[str, int, bool]]) -> None:
        self.devnet, self.members, self.payments, self.threads = devnet, {}, [], []
        self.stop_event = threading.Event()
        for name, shard, is_light in specifications:
            self.add_member(name, shard, is_light)

    def add_member(self, name: str, shard: int, is_light: bool) -> None:
        reply = self.devnet.create_wallet(name, shard, *(["--light"] if is_light else []))
        address = self.devnet.require_wallet(name, "address")["address"]
        self.members[name] = dict(shard=shard, is_light=is_light, mnemonic=reply["mnemonic"], address=address, directory=name)
        self.devnet.fund_address(address, "1000")

    def send_payment(self, payer: str, payee: str, *options: object) -> dict:
        payment = dict(payer=payer, payee=payee, start_time=time.time())
        self.payments.append(payment)
        payment["id"] = f"p{len(self.payments)}-{payer}"
        result = self.devnet.run_wallet(self.members[payer]["directory"], "send", "--to", self.members[payee]["address"], "--amount", "1",
                                        "--id", payment["id"], "--memo", payment["id"], "--timeout", 30, *options)
        payment.update(end_time=time.time(), status=result.reply.get("status"), error=result.reply.get("error"))
        log_step(f"{payment['id']} -> {payee}: {payment['status']} {str(payment['error'] or '')[:200]}")
        return payment

    def start_payers(self, names: list[str], pause_seconds: float = 1, *options: object) -> None:
        self.stop_event.clear()

        def run_payer(name: str) -> None:
            while not self.stop_event.wait(pause_seconds):
                self.send_payment(name, random.choice([other for other in self.members if other != name]), *options)

        self.threads = [threading.Thread(target=run_payer, args=(name,), daemon=True) for name in names]
        for thread in self.threads:
            thread.start()

    def stop_payers(self) -> None:
        self.stop_event.set()
        for thread in self.threads:
            thread.join()

    def restore_member(self, name: str) -> None:
        member = self.members[name]
        member["directory"] += "r"
        options = [] if member["is_light"] else ["--shard", member["shard"]]
        self.devnet.require_wallet(member["directory"], "restore", "--network", self.devnet.network_file, *options, stdin=member["mnemonic"])

    def check_histories(self, undone_periods: list[tuple[float, float]] = [], restores_all: bool = False) -> bool:
        def read_member(name: str):
            result = self.devnet.run_wallet(self.members[name]["directory"], "balance")
            if restores_all or result.reply.get("error_code") == "history_conflict":
                log_step(f"restoring {name}: {result.reply.get('error_code')}")
                self.restore_member(name)
                result = self.devnet.run_wallet(self.members[name]["directory"], "balance")
            history = self.devnet.run_wallet(self.members[name]["directory"], "history").reply
            return result.reply, history.get("payments", [])

        with ThreadPoolExecutor(2) as executor:
            views = dict(zip(self.members, executor.map(read_member, self.members)))
        problems = []
        for name, (balance, history) in views.items():
            if "private" not in balance or balance.get("stale"):
                problems.append(f"{name}: balance={balance}")
                continue
            total = sum(Decimal(entry["amount"]) if entry["direction"] == "incoming" else
                        -(Decimal(entry["fee"]) + (Decimal(entry["amount"]) if entry["status"] in ("settled", "saved") and entry["direction"] == "outgoing" else 0))
                        for entry in history if entry["status"] not in ("failed", "pending"))
            if total != Decimal(balance["private"]):
                problems.append(f"{name}: history total={total}, balance={balance}")
        for payment in self.payments:
            select_entries = lambda name: [entry["status"] for entry in views[payment[name]][1] if entry.get("memo") == payment["id"]]
            outgoing, incoming = select_entries("payer"), select_entries("payee")
            may_be_undone = any(start <= payment.get("end_time", 0) and payment["start_time"] <= end for start, end in undone_periods)
            if (outgoing.count("settled") != len(incoming) or len(incoming) > 1 or "saved" in outgoing
                    or payment.get("status") == "settled" and not incoming and (outgoing or not may_be_undone)):
                problems.append(f"{payment}: outgoing={outgoing} incoming={incoming}")
        log_step(f"checked payment_count={len(self.payments)}: problems={problems}")
        return not problems
