"""The wallets, and the payments that they intend to make."""

import random
from dataclasses import dataclass, field
from pathlib import Path

from .devnet import NETWORK_FILE
from .recorder import Call, Json, Recorder, format_amount

# Amounts have 4 significant bytes, so that a search of the nodes' files can identify them.
AMOUNT_RANGE = (2**28, 2**31)
SEND_TIMEOUT_EPOCH_COUNT = 8
NETWORK_ARGUMENTS = ["--network", NETWORK_FILE, "--allow-benchmark-network"]


@dataclass
class Wallet:
    recorder: Recorder
    name: str
    shard: int
    is_light: bool = False
    address: str = ""
    mnemonic: str = ""
    history_calls: list[Call] = field(default_factory=list)
    # None selects the recorder's executable.
    executable: Path | None = None

    def run_action(self, *arguments: str, kill_prefix: str | None = None) -> Call:
        command = ["wallet", "--dir", self.name, *arguments]
        return self.recorder.run_command(command, "", kill_prefix, self.executable)

    def create_keys(self) -> None:
        reply = self.run_action("create", *self._list_setup_arguments()).require_reply()
        self.address, self.mnemonic = reply["address"], reply["mnemonic"]

    def restore_copy(self, name: str, is_light: bool = False) -> "Wallet":
        copy = Wallet(self.recorder, name, self.shard, is_light, self.address, self.mnemonic)
        command = ["wallet", "--dir", name, "restore", *copy._list_setup_arguments()]
        self.recorder.run_command(command, self.mnemonic + "\n").require_reply()
        return copy

    def fetch_history(self) -> Call:
        call = self.run_action("history")
        self.history_calls.append(call)
        return call

    def _list_setup_arguments(self) -> list[str]:
        return [*NETWORK_ARGUMENTS, "--shard", str(self.shard)] + ["--light"] * self.is_light


@dataclass
class Attempt:
    """One `send`, and the payee's history right after it was settled."""

    call: Call
    payee_history: Call | None = None


@dataclass
class Payment:
    """What a client wants paid. `memo` is unique, and identifies it in every history."""

    payer: Wallet
    payee: Wallet
    destination: str
    amount: int
    memo: str
    id: str
    # If true, the client does not pay again after a refund.
    is_refund_final: bool = False
    attempts: list[Attempt] = field(default_factory=list)

    def send_once(self, *arguments: str, kill_prefix: str | None = None) -> str | None:
        """Runs `send` and returns the status, or None after a refusal or a kill."""
        timeout_seconds = round(SEND_TIMEOUT_EPOCH_COUNT * self.payer.recorder.epoch_seconds)
        call = self.payer.run_action(
            *("send", "--to", self.destination, "--amount", format_amount(self.amount)),
            *("--memo", self.memo, "--id", self.id, "--timeout", str(timeout_seconds)),
            *arguments,
            kill_prefix=kill_prefix,
        )
        attempt = Attempt(call)
        self.attempts.append(attempt)
        status: str | None = call.reply.get("status")
        if status in ("saved", "settled"):
            self.payer.fetch_history()
        if status == "settled" and "saved" not in arguments:
            attempt.payee_history = self.payee.fetch_history()
        return status

    def select_entries(self, entries: list[Json], direction: str) -> list[Json]:
        return [
            entry
            for entry in entries
            if (entry["memo"], entry["direction"]) == (self.memo, direction)
        ]


def draw_payment(generator: random.Random, payer: Wallet, payee: Wallet) -> Payment:
    return Payment(
        payer,
        payee,
        payee.address,
        generator.randrange(*AMOUNT_RANGE),
        memo=generator.randbytes(10).hex() + "-memo",
        id=generator.randbytes(10).hex() + "-id",
    )
