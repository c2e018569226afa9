"""Two members and the issuer compete for each claim code, which two copies of the issuer fund."""

import csv
from dataclasses import dataclass, field
from unittest.mock import patch

from .checks import compare_values
from .clients import Payment, Wallet
from .devnet import map_concurrently
from .recorder import Call, Cases, Falsification, Json, Recorder, format_amount, parse_amount
from .workload import MAX_ROUND_COUNT, Workload

CLAIMS_FILE = "claims.csv"
LINKS_FILE = "claim-links.csv"
STATUS_FILE = "claim-statuses.csv"
RECLAIM_INTERVAL = 3


@dataclass(eq=False)
class Claim:
    reference: str
    amount: int
    link: str = ""
    redemptions: list[tuple[Wallet, Call]] = field(default_factory=list)

    def redeem_once(self, member: Wallet, kill_prefix: str | None = None) -> Call:
        call = member.run_action("claims", "redeem", kill_prefix=kill_prefix, stdin_text=self.link)
        self.redemptions.append((member, call))
        return call


class ClaimWorkload(Workload):
    name = "claims"

    def __init__(self, recorder: Recorder, seed: int) -> None:
        super().__init__(recorder, seed)
        self.issuer = self.add_wallet("issuer", 0, is_funded=True)
        self.members = [
            self.add_wallet("light", 1, is_funded=False, is_light=True),
            self.add_wallet("scan", 0, is_funded=False),
        ]
        # One more code than rounds, so that `reclaim --all` finds an open one.
        self.claims = [
            Claim(self.generator.randbytes(8).hex(), self.draw_amount())
            for _ in range(MAX_ROUND_COUNT + 1)
        ]
        self.payments = [
            Payment(self.issuer, self.issuer, "", row.amount, row.reference, row.reference)
            for row in self.claims
        ]
        self.reports: list[Json] = []
        self.statuses: dict[str, str] = {}

    def _read_column(self, file_name: str, column: str) -> dict[str, str]:
        with (self.recorder.directory / file_name).open(encoding="utf-8-sig") as file:
            # An export puts an apostrophe before a reference that starts with a digit.
            return {row["reference"].lstrip("'"): row[column] for row in csv.DictReader(file)}

    def prepare_clients(self) -> None:
        self.issuer.copies.append(self.issuer.restore_copy("copy"))
        rows = [f"{claim.reference},{format_amount(claim.amount)}\n" for claim in self.claims]
        (self.recorder.directory / CLAIMS_FILE).write_text("reference,amount\n" + "".join(rows))
        total_text = format_amount(sum(claim.amount for claim in self.claims))
        arguments = ("claims", "fund", CLAIMS_FILE, "--total", total_text)
        self.issuer.run_action(*arguments, kill_prefix="Submitted")
        map_concurrently(lambda device: device.run_action(*arguments), self.issuer.list_devices())
        self.issuer.run_action(*arguments).require_reply()
        self.issuer.copies[0].run_action("claims", "export", "--output", LINKS_FILE).require_reply()
        links = self._read_column(LINKS_FILE, "link")
        for claim in self.claims:
            claim.link = links[claim.reference] + "\n"

    def run_round(self, round_index: int) -> None:
        claim = self.claims[round_index]
        if round_index % 2:
            kill_prefix = self.generator.choice(["Proving", "Submitted", "Saved"])
            # The light wallet is on another shard than the codes, so it loses an even race.
            claim.redeem_once(self.members[0], kill_prefix)
            claim.redeem_once(self.members[0])
        is_reclaimed = round_index % RECLAIM_INTERVAL == 0

        def take_claim(wallet: Wallet) -> None:
            if wallet is self.issuer:
                wallet.run_action("claims", "reclaim", claim.reference)
            else:
                claim.redeem_once(wallet)

        map_concurrently(take_claim, self.members + [self.issuer] * is_reclaimed)

    def complete_rounds(self) -> None:
        def complete_redemption(claim: Claim, member: Wallet) -> None:
            self.repeat_until(
                lambda: claim.redeem_once(member),
                lambda call: call.exit_status == 0 or call.reply.get("error_code") == "claim_spent",
            )

        attempted_claims = [claim for claim in self.claims if claim.redemptions]
        for member in self.members:
            map_concurrently(
                lambda pair: complete_redemption(*pair), [(row, member) for row in attempted_claims]
            )
        self.issuer.run_action("claims", "reclaim", "--all").require_reply()
        complete_redemption(self.claims[-1], self.members[0])
        for device in [*self.issuer.list_devices(), self.issuer.restore_copy("restored")]:
            call = device.run_action("claims", "report", "--output", STATUS_FILE)
            self.reports.append(call.require_reply())
        self.statuses = self._read_column(STATUS_FILE, "status")

    def check_record(self) -> Cases:
        """Each code pays the one member whom `redeem` has told so, or else the issuer."""
        totals = dict.fromkeys(self.members, 0)
        for claim in self.claims:
            amounts = {
                (member, parse_amount(call.reply["amount"]))
                for member, call in claim.redemptions
                if call.exit_status == 0
            }
            yield None if len(amounts) <= 1 else f"{claim.reference} has {len(amounts)} winners"
            expected_status = "redeemed" if amounts else "reclaimed"
            yield compare_values(claim.reference, self.statuses[claim.reference], expected_status)
            for member, amount in amounts:
                totals[member] += amount
                # Each refunded redemption costs the code one fee.
                is_whole = 0 <= claim.amount - amount < len(claim.redemptions)
                yield None if is_whole else f"{claim.reference}: {amount=} of {claim.amount}"
            for member, call in dict(claim.redemptions).items():
                expected_code = None if member in dict(amounts) else "claim_spent"
                subject = f"last error_code of {claim.reference} in {member.name}"
                yield compare_values(subject, call.reply.get("error_code"), expected_code)
        for member in self.members:
            balance = parse_amount(self.snapshots[member].balance["private"])
            yield compare_values(f"{member.name} balance", balance, totals[member])
            yield None if balance else f"{member.name} redeemed no code"
        expected = [sum(claim.amount for claim in self.claims), sum(totals.values()), 0, 0]
        for report in self.reports:
            keys = ("funded", "redeemed", "open", "in_transit")
            actual = [parse_amount(report[key]["amount"]) for key in keys]
            yield compare_values(f"{keys} of a report", actual, expected)
        # A code that was funded twice would be missing from the balances.
        yield None if self.sum_fees() < self.claims[0].amount // 2 else f"fees={self.sum_fees()}"

    def list_falsifications(self) -> list[Falsification]:
        claim, call = next(
            (claim, call)
            for claim in self.claims
            for _, call in claim.redemptions
            if call.exit_status == 0
        )
        return [
            patch.object(claim, "redemptions", [(member, call) for member in self.members]),
            patch.dict(self.statuses, {claim.reference: "open"}),
            patch.dict(self.snapshots[self.members[0]].balance, private="0.01"),
            patch.dict(self.snapshots[self.issuer].balance, private="0.00"),
        ]
