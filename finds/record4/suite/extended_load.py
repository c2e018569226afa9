"""Runs the load of load.py together with waits, approvals and moves."""

import json
import random
import re
import subprocess
import sys
import threading
import time
from pathlib import Path

from load import LAST_SHARD, MEMBERS, Device, Load, draw_boolean, format_amount, main, run_in_parallel

MOVER_COUNT = 4


class ExtendedLoad(Load):
    def start_proxies(self):
        """Puts lying_proxy.py between each operator and all its clients."""
        cluster, text = self.cluster, self.cluster.network_file.read_text()
        self.proxy_ports = {22100 + index: port for index, port in enumerate(sorted(map(int, set(re.findall(r'urls = \["http://127.0.0.1:(\d+)', text)))))}
        cluster.children.append(subprocess.Popen([sys.executable, Path(__file__).with_name("lying_proxy.py"), self.root, *(f"{port}:{target}" for port, target in self.proxy_ports.items())]))
        with cluster.kill_servers(cluster.list_names("gateway")):
            for port, target in self.proxy_ports.items():
                text = text.replace(f':{target}"', f':{port}"')
            cluster.network_file.write_text(text)
        cluster.wait_until_ready(cluster.ports)

    def inject_fault(self, scope):
        """The scope "liar" makes one operator lie, and "liars" 2 to 4, which exceeds some promises."""
        if not scope.startswith("liar"):
            return super().inject_fault(scope)
        ports = random.sample(list(self.proxy_ports), 1 if scope == "liar" else random.randint(2, 4))
        mode = random.choice(["flip", "rare_flip", "rare_flip", "replay", "replay", "empty", "withhold", "false_rejection", "six_signers"])
        fault = self.write_event("fault", scope="gateway" if scope == "liar" else "gateways", action=f"lie ({mode})", names=list(map(str, ports)), sides=[], is_one_way=False)
        (self.root / "modes.json").write_text(json.dumps(dict.fromkeys(self.proxy_ports, "honest") | dict.fromkeys(ports, mode)))
        self.stop_event.wait(random.uniform(5, self.options.max_fault_seconds))
        (self.root / "modes.json").write_text(json.dumps(dict.fromkeys(self.proxy_ports, "honest")))
        self.write_event("fault_end", start=fault["time"], scope=scope, names=fault["names"])

    def create_clients(self):
        if "liar" in self.options.faults:
            self.start_proxies()
        super().create_clients()
        self.corporation = self.devices["corporation"][0]
        self.tokens = {name: self.require_cli(self.corporation, "token", "create", name, "--scope", scope)["token"]
                       for name, scope in (("clerk", "spend"), ("treasurer", "approve,read"))}
        self.idle_movers, self.movers = run_in_parallel(self.create_mover, range(MOVER_COUNT)), []

    def create_mover(self, index):
        owner, options = f"mover{index}", ["--network", self.cluster.network_file]
        old, copy, new = Device(f"{owner}-old", owner), Device(f"{owner}-copy", owner), Device(f"{owner}-new", f"{owner}new")
        kind, shard = ["--light"] * (index % 2), random.randint(0, LAST_SHARD)
        reply = self.require_cli(old, "create", *options, "--shard", shard, *kind)
        self.cluster.fund_address(reply["address"], "1000")
        self.require_cli(copy, "restore", *options, stdin=reply["mnemonic"])
        mover, new_shard = {"old": old, "copy": copy, "new": new, "items": [], "stdin": "", "target": ["--to-dir", self.root / new.name]}, (shard + 1) % (LAST_SHARD + 1)
        if index < 2:
            mover["stdin"] = self.require_cli(new, "create", *options, "--shard", new_shard, *kind)["mnemonic"]
        else:
            mover["target"] += ["--to-shard", new_shard]
        self.write_event("mover", shards={old.owner: shard, new.owner: new_shard})
        return mover

    def pay_from_mover(self, device, item, operation="mover_send"):
        return self.send_payment(device, item, self.payees[item["payee"], "scan0"], item["key"], operation, amount=format_amount(item["cents"]), memo=item["memo"])

    def move_wallet(self, mover, operation="move"):
        return self.run_cli(mover["old"], operation, "move", *mover["target"], stdin=mover["stdin"])

    def run_move(self):
        """Pays ids from two copies before and during a move, and repeats each in the new wallet."""
        if not self.idle_movers:
            return
        self.movers.append(mover := self.idle_movers.pop())

        def pay_item(device):
            mover["items"].append(item := self.define_item("mover_transfer", payer=device.owner, payee=random.choice(["scan0", "scan1"])))
            self.pay_from_mover(device, item)

        pay_item(mover["old"])
        rival = threading.Thread(target=lambda: [pay_item(mover["copy"]) for _ in range(2)])
        rival.start()
        time.sleep(random.uniform(0, 4))
        for _ in range(4):
            if self.move_wallet(mover)["is_ok"] or self.stop_event.wait(3):
                break
        rival.join()
        if (self.root / mover["new"].name / "wallet.sqlite").exists():
            for item in mover["items"]:
                self.pay_from_mover(mover["new"], item)

    def finish_tasks(self):
        def finish_move(mover):
            self.move_wallet(mover, "final_move")
            for item in mover["items"]:
                self.run_cli(mover["new"], "final_mover_send", "send", "--to", self.payees[item["payee"], "scan0"], "--id", item["key"],
                             "--amount", format_amount(item["cents"]), "--memo", item["memo"], key_name=item["key"])
            for role in "old", "copy", "new":
                for operation in "balance", "history":
                    self.run_cli(mover[role], f"mover_{operation}", operation)
        run_in_parallel(finish_move, self.movers)

    def run_wait(self):
        """Pays an invoice during its `request --wait`."""
        seller, payer = random.choice(["lightkiosk", "lightkiosk", "tagtill", "light1"]), random.choice(["scan0", "scan1", "shop", "light0"])
        payer = "scan1" if (seller, payer) == ("tagtill", "shop") else payer
        item = self.define_item("sale", payer=payer, payee="shop" if seller == "tagtill" else seller, seller=seller)
        threads = []

        def pay_invoice(line):
            if not threads and (match := re.search(r"shardnote:[a-z0-9]+", line)):
                threads.append(threading.Timer(random.uniform(0, 6), lambda: self.run_cli(
                    self.choose_device(payer), "send", "send", "--to", match[0], "--allow-delay", "--timeout", 40, interruption_factor=0, key_name=item["key"])))
                threads[0].start()

        arguments = ["--id", item["key"], *["--new-sale"] * draw_boolean(0.8), "--amount", format_amount(item["cents"]), "--memo", item["memo"]]
        self.run_cli(self.choose_device(seller), "wait", "request", *arguments, "--wait", round(random.choice([20, 28, 45]) * self.options.epoch_ms / 1000),
                     interruption_factor=0, on_line=pay_invoice, key_name=item["key"])
        for thread in threads:
            thread.join()

    def run_approval(self):
        item = self.define_item("approval", payer="corporation", payee=random.choice(MEMBERS))
        body = {"to": self.payees[item["payee"], "employer"], "amount": format_amount(item["cents"]), "memo": item["memo"]}

        def pay(_=None):
            return self.run_http(self.corporation, "clerk_send", "POST", f"/v1/payments{self.draw_wait()[1]}", item["key"], body, token=self.tokens["clerk"], key_name=item["key"])

        def decide(decision, approval_id, token="treasurer"):
            self.run_http(self.corporation, f"{token}_{decision}", "POST", f"/v1/approvals/{approval_id}/{decision}", token=self.tokens[token], key_name=item["key"])

        for call in run_in_parallel(pay, range(2)):
            if approval_id := call["reply"].get("approval_id"):
                decide("approve", approval_id, "clerk")
                for decision in random.choice([["approve"], ["approve"], ["reject"], ["approve", "reject"], []]):
                    decide(decision, approval_id)
                run_in_parallel(pay, range(2))
                break
        self.stop_event.wait(5)


if __name__ == "__main__":
    main(ExtendedLoad)
