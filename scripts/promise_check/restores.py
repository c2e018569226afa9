"""A seeded sequence of the events of docs/backup.md, while two wallets pay each other."""

import random
import shutil
import signal
import sys
import threading
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from .clients import Payment, Wallet, draw_payment
from .devnet import (
    CHAINS,
    LOST_DIRECTORY,
    NETWORK_DIRECTORY,
    NETWORK_FILE,
    Devnet,
    list_nodes,
    map_concurrently,
)
from .recorder import Json, ScenarioError, format_amount

EVENT_WEIGHTS = {"backup": 2, "copy": 1, "damage": 2, "key change": 2, "growth": 1, "restore": 4}
MAX_SHARD_COUNT = 3
ORIGINAL_NETWORK_FILE = "original-network.toml"
PAYMENT_TIMEOUT_EPOCH_COUNT = 200
# A restored root decides the saved payments of a restore point within this time.
DECISION_EPOCH_COUNT = 10

# By memo, the height of each payment that was seen to be settled on one branch of the ledger.
Branch = dict[str, int]


@dataclass
class Increment:
    number: int
    branch: Branch


def require_condition(is_met: object, message: str) -> None:
    if not is_met:
        raise ScenarioError(message)


class RestoreSequence:
    """No restore undoes a key change or a growth, because a devnet cannot follow that."""

    def __init__(self, devnet: Devnet, seed: int, event_count: int) -> None:
        self.devnet, self.recorder = devnet, devnet.recorder
        self.generator = random.Random(seed)
        # The payments have their own generator, so that their number does not change the events.
        self.payment_generator = random.Random(seed)
        self.event_count = event_count
        self.wallets = [Wallet(self.recorder, f"member-{shard}", shard) for shard in range(2)]
        self.payments: list[Payment] = []
        self.branch: Branch = {}
        self.backup = "backup"
        # Those since the last key change or growth.
        self.increments: list[Increment] = []
        # Whether the backup is damaged, or lacks a key change or a growth.
        self.needs_survivors = False
        self.has_later_key_change = False
        self.chains = list(CHAINS)
        # By node, the key of its last change.
        self.public_keys: dict[str, str] = {}
        self.events: list[str] = []
        self.outcome_counts: Counter[str] = Counter()

    def run_phases(self) -> None:
        self.devnet.wait_until_recovered()
        shutil.copy(self._get_path(NETWORK_FILE), self._get_path(ORIGINAL_NETWORK_FILE))
        for wallet in self.wallets:
            wallet.create_keys()
            amount = format_amount(wallet.opening_balance)
            self.devnet.run_action("fund", "--to", wallet.address, "--amount", amount)
        self._run_backup()
        handlers = {
            "backup": self._run_backup,
            "copy": self._copy_backup,
            "damage": self._damage_backup,
            "key change": self._replace_key,
            "growth": self._add_shard,
            "restore": self._lose_disks,
        }
        weights = list(EVENT_WEIGHTS.values())
        events = self.generator.choices(list(EVENT_WEIGHTS), weights, k=self.event_count - 1)
        for event in [*events, "restore"]:
            self._log_event(event)
            with self._run_payments():
                handlers[event]()
            if event == "restore":
                self._restore_network()

    def build_report(self) -> Json:
        """Each violation has raised ScenarioError."""
        return {"ok": True, "events": self.events, "payment_outcomes": self.outcome_counts}

    def _log_event(self, event: str) -> None:
        self.events.append(event)
        self.recorder.record_event({"event": event})
        print(event, file=sys.stderr)

    @contextmanager
    def _run_payments(self) -> Iterator[None]:
        """Enters once a payment of each wallet has settled."""
        stop_event = threading.Event()

        def pay_repeatedly(payer: Wallet, settled_event: threading.Event) -> None:
            while not stop_event.is_set():
                payee = self.wallets[1 - payer.shard]
                payment = draw_payment(self.payment_generator, payer, payee)
                payment.amount //= 1000
                self.payments.append(payment)
                if payment.send_once("--allow-delay") == "settled":
                    entries = payer.fetch_history().reply.get("payments", [])
                    for entry in payment.select_entries(entries, "outgoing"):
                        self.branch[payment.memo] = entry["height"]
                        settled_event.set()

        settled_events = [threading.Event() for _ in self.wallets]
        with ThreadPoolExecutor() as executor:
            results = executor.map(pay_repeatedly, self.wallets, settled_events)
            try:
                timeout = PAYMENT_TIMEOUT_EPOCH_COUNT * self.recorder.epoch_seconds
                has_settled = all(event.wait(timeout) for event in settled_events)
                require_condition(has_settled, f"no payment has settled within timeout={timeout}")
                yield
            finally:
                stop_event.set()
            list(results)

    def _get_path(self, name: str) -> Path:
        return self.recorder.directory / name

    def _verify_backup(self, *options: str) -> Json:
        arguments = ["backup", "verify", "--from", self.backup, *options]
        return self.recorder.run_command(arguments).require_reply()

    def _run_backup(self) -> None:
        settled_heights = dict(self.branch)
        self.devnet.inspect_network(f"backup --to {self.backup}").require_reply()
        report = self._verify_backup()
        for payment in self.payments:
            require_condition(
                settled_heights.get(payment.memo, 0) <= get_cut_height(report, payment),
                f"increment={report['increment']} lacks the settled payment memo={payment.memo}",
            )
        self.increments.append(Increment(report["increment"], self.branch))
        self.needs_survivors = self.has_later_key_change = False

    def _copy_backup(self) -> None:
        original, self.backup = self.backup, f"backup-{len(self.events)}"
        ignore = shutil.ignore_patterns("tmp", "backup.lock")
        shutil.copytree(self._get_path(original), self._get_path(self.backup), ignore=ignore)
        shutil.rmtree(self._get_path(original))

    def _damage_backup(self) -> None:
        """Deletes the increment before the newest backup, or flips a bit in it."""
        self._run_backup()
        number = self.increments[-1].number
        # Without its newest increment, a backup is an intact older one.
        while self.increments[-1].number == number:
            self._run_backup()
        self.increments = [row for row in self.increments if row.number != number]
        path = self._get_path(f"{self.backup}/increments/000000/{number:010}")
        contents = bytearray(path.read_bytes())
        path.unlink()
        fraction = self.generator.choice([None, 0.0, self.generator.random()])
        if fraction is not None:
            contents[int(fraction * len(contents))] ^= 1
            path.write_bytes(contents)
        call = self.recorder.run_command(["backup", "verify", "--from", self.backup])
        require_condition(call.exit_status == 1, f"verify accepts the damaged increment={number}")
        self.needs_survivors = True

    def _replace_key(self) -> None:
        """The steps of docs/node.md, but the committee restarts at once."""
        chain, directory = self.generator.choice(self.chains), f"node-{len(self.events)}"
        names = self.generator.sample(list_nodes(chain), 10)
        command = f"genesis init-node --dir {directory} --chain {chain} --operator new"
        call = self.recorder.run_command([*command.split(), "--host", "127.0.0.1"])
        new_key = call.require_reply()["public_key"]
        key_file = Path(self.devnet.get_key_file(names[0]))
        old_key = self.public_keys.get(names[0]) or self.devnet.read_public_key(names[0])
        self.public_keys[names[0]] = new_key
        commands = [f"propose --old-key {old_key} --new-key {new_key}"]
        commands += [f"approve --key-file {self.devnet.get_key_file(name)}" for name in names[3:]]
        for command in [*commands, "apply"]:
            call = self.devnet.inspect_network(f"committee {command} {directory}/change.toml")
            call.require_reply()
        self.devnet.send_signal(names, signal.SIGKILL)
        shutil.copy(self._get_path(f"{directory}/node.key"), self.recorder.directory / key_file)
        self.devnet.restart_processes(names)
        self.devnet.wait_until_recovered()
        self.increments, self.needs_survivors, self.has_later_key_change = [], True, True

    def _add_shard(self) -> None:
        shard_count = sum(chain.startswith("shard") for chain in self.chains)
        if shard_count < MAX_SHARD_COUNT:
            self.devnet.run_action("grow", "--shards", str(shard_count + 1))
            self.devnet.wait_until_recovered()
            self.chains.append(f"shard-{shard_count}")
            self.increments, self.needs_survivors = [], True

    def _lose_disks(self) -> None:
        self.devnet.send_signal(self.devnet.list_processes(), signal.SIGKILL)
        self.devnet.replace_disks()

    def _add_survivors(self) -> Increment:
        """The survivors are a gateway, or one node of each chain."""
        names = [self.generator.choice(list_nodes(chain)) for chain in self.chains]
        names = self.generator.choice([names, self.devnet.list_gateways()[:1]])
        self._log_event(f"survivors={names}")
        network_file = NETWORK_FILE if self.has_later_key_change else f"{self.backup}/network.toml"
        arguments = ["backup", "--network", network_file, "--to", self.backup]
        for name in names:
            arguments += ["--from", f"{NETWORK_DIRECTORY}/{LOST_DIRECTORY}/{name}/{name}"]
        reply = self.recorder.run_command(arguments).require_reply()
        self.increments.append(Increment(reply["increment"], self.branch))
        return self.increments[-1]

    def _restore_network(self) -> None:
        if self.needs_survivors or self.generator.random() < 0.3:
            increment = self._add_survivors()
        else:
            increment = self.generator.choice(self.increments)
        shutil.rmtree(self._get_path(f"{NETWORK_DIRECTORY}/{LOST_DIRECTORY}"))
        self._log_event(f"increment={increment.number}")
        options = ["--increment", str(increment.number)]
        report = self._verify_backup(*options)
        shutil.copy(self._get_path(f"{self.backup}/network.toml"), self._get_path(NETWORK_FILE))
        proposals = f"proposals-{len(self.events)}"
        network_file = self.generator.choice([NETWORK_FILE, ORIGINAL_NETWORK_FILE])
        self._log_event(f"recovery with network_file={network_file}")
        call = self.devnet.restore_network(
            self.backup, proposals, *options, network_file=network_file
        )
        require_condition(call.require_reply()["is_complete"], f"reply={call.reply}")
        self.devnet.start_restored_gateways()
        self.recorder.sleep_epochs(DECISION_EPOCH_COUNT)
        self.wallets = [wallet.restore_copy("restored") for wallet in self.wallets]
        self.branch = self._check_payments(increment.branch, report)
        self._run_backup()
        self.devnet.inspect_network("audit --state-dir audit").require_reply()

    def _check_payments(self, branch: Branch, report: Json) -> Branch:
        """Compares both histories with the cut in `report`, and returns the restored branch."""
        histories = map_concurrently(
            lambda wallet: wallet.fetch_history().require_reply()["payments"], self.wallets
        )
        restored_branch = {}
        for payment in self.payments:
            outgoing = payment.select_entries(histories[payment.payer.shard], "outgoing")
            incoming = payment.select_entries(histories[payment.payee.shard], "incoming")
            settled = [entry for entry in outgoing if entry["status"] == "settled"]
            context = f"memo={payment.memo} outgoing={outgoing} incoming={incoming} cut={report}"
            require_condition(len(settled) == len(incoming) <= 1, f"the sides differ: {context}")
            if settled:
                restored_branch[payment.memo] = settled[0]["height"]
            if (height := branch.get(payment.memo)) is None:
                continue
            if height > get_cut_height(report, payment):
                require_condition(not outgoing, f"height={height} is after the cut: {context}")
                self.outcome_counts["undone"] += 1
            else:
                require_condition(settled, f"height={height} is within the cut: {context}")
                self.outcome_counts["standing"] += 1
        return restored_branch


def get_cut_height(report: Json, payment: Payment) -> int:
    """Returns the restore point of the payer's shard in the reply of `backup verify`."""
    chain = f"shard-{payment.payer.shard}"
    return next(int(row["height"]) for row in report["chains"] if row["chain"] == chain)
