"""The wallets, and the payments that they intend to make."""

import random
from dataclasses import dataclass, field, replace
from pathlib import Path

from .devnet import NETWORK_FILE, map_concurrently
from .recorder import Call, Json, Recorder, format_amount

# Amounts have 4 significant bytes, so that a search of the nodes' files can identify them.
AMOUNT_RANGE = (2**28, 2**31)
OPENING_BALANCE = 10**11
SEND_TIMEOUT_EPOCH_COUNT = 8
NETWORK_ARGUMENTS = ["--network", NETWORK_FILE, "--allow-benchmark-network"]


@dataclass(eq=False)
class Wallet:
    """One wallet directory."""

    recorder: Recorder
    name: str
    shard: int
    is_light: bool = False
    opening_balance: int = OPENING_BALANCE
    address: str = ""
    mnemonic: str = ""
    history_calls: list[Call] = field(default_factory=list)
    # None selects the recorder's executable.
    executable: Path | None = None
    # The other directories with these keys that are in use during the faults.
    copies: list["Wallet"] = field(default_factory=list)
    network_file: str = NETWORK_FILE

    def list_devices(self) -> list["Wallet"]:
        return [self, *self.copies]

    def run_action(
        self, *arguments: str, kill_prefix: str | None = None, stdin_text: str = ""
    ) -> Call:
        command = ["wallet", "--dir", self.name, *arguments]
        return self.recorder.run_command(command, stdin_text, kill_prefix, self.executable)

    def format_timeout(self, epoch_count: int = SEND_TIMEOUT_EPOCH_COUNT) -> list[str]:
        return ["--timeout", str(round(epoch_count * self.recorder.epoch_seconds))]

    def create_keys(self) -> None:
        arguments = ["--network", self.network_file, "--allow-benchmark-network"]
        arguments += ["--shard", str(self.shard)] + ["--light"] * self.is_light
        reply = self.run_action("create", *arguments).require_reply()
        self.address, self.mnemonic = reply["address"], reply["mnemonic"]

    def restore_copy(self, suffix: str, *arguments: str) -> "Wallet":
        copy = replace(self, name=f"{self.name}-{suffix}", history_calls=[], copies=[])
        command = ["restore", *NETWORK_ARGUMENTS, *arguments]
        copy.run_action(*command, stdin_text=self.mnemonic + "\n").require_reply()
        return copy

    def fetch_history(self) -> Call:
        call = self.run_action("history")
        self.history_calls.append(call)
        return call


@dataclass
class Snapshot:
    """The replies of `history` and `balance` while no payment is in progress."""

    entries: list[Json]
    balance: Json


def take_snapshot(wallet: Wallet) -> Snapshot:
    entries = wallet.fetch_history().require_reply()["payments"]
    return Snapshot(entries, wallet.run_action("balance").require_reply())


@dataclass
class Attempt:
    """One `send`, and the history of each of the payee's devices right after it was settled."""

    device: Wallet
    call: Call
    payee_histories: list[tuple[Wallet, Call]] = field(default_factory=list)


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
    lookups: list[Call] = field(default_factory=list)

    def send_once(
        self,
        *arguments: str,
        device: Wallet | None = None,
        kill_prefix: str | None = None,
        timeout_epoch_count: int = SEND_TIMEOUT_EPOCH_COUNT,
    ) -> str | None:
        """Runs `send` and returns the status, or None after a refusal or a kill."""
        device = device or self.payer
        call = device.run_action(
            *("send", "--to", self.destination, "--amount", format_amount(self.amount)),
            *("--memo", self.memo, "--id", self.id, *device.format_timeout(timeout_epoch_count)),
            *arguments,
            kill_prefix=kill_prefix,
        )
        attempt = Attempt(device, call)
        self.attempts.append(attempt)
        status: str | None = call.reply.get("status")
        if status in ("saved", "settled"):
            device.fetch_history()
        if status == "settled" and "saved" not in arguments:
            attempt.payee_histories = map_concurrently(
                lambda payee: (payee, payee.fetch_history()), self.payee.list_devices()
            )
        return status

    def fetch_outcome(self, device: Wallet) -> None:
        self.lookups.append(device.run_action("payment", "--id", self.id))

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
