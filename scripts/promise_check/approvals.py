"""An employer pays only what was approved: a payroll's plan, or a request over HTTP."""

from dataclasses import dataclass, replace
from unittest.mock import patch

from .checks import compare_values
from .clients import NETWORK_ARGUMENTS, Payment, Wallet, draw_payment
from .devnet import map_concurrently
from .recorder import Call, Cases, Falsification, Recorder, format_amount, parse_amount
from .sales import Server, start_server
from .workload import Workload

PLAN_CODE = "plan_not_approved"


@dataclass
class Plan:
    """A payroll, and the digest that the accountant's dry run has printed."""

    id: str
    digest: str
    wages: list[Payment]


class ApprovalWorkload(Workload):
    name = "approvals"

    def __init__(self, recorder: Recorder, seed: int) -> None:
        super().__init__(recorder, seed)
        self.employer = self.add_wallet("employer", 0, is_funded=True)
        self.accountant = replace(self.employer, name="accountant", history_calls=[], copies=[])
        self.workers = [
            self.add_wallet("light", 1, is_funded=False, is_light=True),
            self.add_wallet("scan", 0, is_funded=False),
        ]
        self.plans: list[Plan] = []
        self.approved_bills: list[Payment] = []
        self.tokens: dict[str, str] = {}
        # Each call that must fail, and the error_code that it has unless the network is down.
        self.refusals: list[tuple[Call, str]] = []
        self.accountant_lookups: list[Call] = []

    def prepare_clients(self) -> None:
        self.employer.copies.append(self.employer.restore_copy("copy"))
        key = self.employer.run_action("viewing-key").require_reply()["viewing_key"]
        self.accountant.run_action(
            "import-viewing-key", *NETWORK_ARGUMENTS, stdin_text=key + "\n"
        ).require_reply()
        for name, scopes in [("clerk", "spend,approve"), ("treasurer", "approve")]:
            call = self.employer.run_action("token", "create", name, "--scope", scopes)
            self.tokens[name] = call.require_reply()["token"]

    def _draw_payment(self, worker: Wallet) -> Payment:
        payment = draw_payment(self.generator, self.employer, worker)
        payment.amount = self.draw_amount()
        self.payments.append(payment)
        return payment

    def run_round(self, round_index: int) -> None:
        if round_index % 2 == 0:
            self._run_payroll_round(f"period-{round_index}")
            return
        with start_server(self.employer, "--approval-above", "1") as server:
            self._run_bill_round(server)

    def _run_payroll(self, wallet: Wallet, name: str, wages: list[Payment], *options: str) -> Call:
        rows = [f"{wage.destination},{format_amount(wage.amount)},{wage.memo}\n" for wage in wages]
        path = self.recorder.directory / f"{wallet.name}-{name}.csv"
        path.write_text("Address,Amount,Note\n" + "".join(rows))
        arguments = ["payroll", path.name, "--id", name, "--memo-column", "Note"]
        return wallet.run_action(*arguments, *options)

    def _pay_plan(self, device: Wallet, plan: Plan) -> Call:
        options = ["--approve", plan.digest, "--allow-delay", "--repay-refunded"]
        return self._run_payroll(device, plan.id, plan.wages, *options, *device.format_timeout())

    def _run_payroll_round(self, payroll_id: str) -> None:
        wages = [self._draw_payment(worker) for worker in self.workers]
        review = self._run_payroll(self.accountant, payroll_id, wages, "--dry-run", "--allow-delay")
        if review.exit_status != 0:
            return
        plan = Plan(payroll_id, review.reply["plan_digest"], wages)
        self.plans.append(plan)
        # The edited file has the same total, and gives each worker the other's amount.
        edited_wages = [replace(wages[index], amount=wages[1 - index].amount) for index in range(2)]
        edited_call = self._pay_plan(self.employer, replace(plan, wages=edited_wages))
        self.refusals.append((edited_call, PLAN_CODE))
        self.refusals.append((self._pay_plan(self.accountant, plan), "view_only"))
        map_concurrently(lambda device: self._pay_plan(device, plan), self.employer.list_devices())

    def _post_bill(self, server: Server, bill: Payment, token_name: str) -> Call:
        body = {"to": bill.destination, "amount": format_amount(bill.amount), "memo": bill.memo}
        path = "/v1/payments?allow_delay=true&wait=saved"
        return server.send_request(path, bill.id, body, self.tokens[token_name])

    def _run_bill_round(self, server: Server) -> None:
        """Requests approval of two bills, and approves only the first."""
        bills = [self._draw_payment(worker) for worker in self.generator.sample(self.workers, 2)]
        requests = [self._post_bill(server, bill, "clerk") for bill in bills]
        self.refusals += [(call, "approval_required") for call in requests]
        paths = [f"/v1/approvals/{call.reply.get('approval_id')}/approve" for call in requests]
        if all("approval_id" in call.reply for call in requests):
            own_approval = server.send_request(paths[1], "", {}, self.tokens["clerk"])
            self.refusals.append((own_approval, "forbidden"))
            server.send_request(paths[0], "", {}, self.tokens["treasurer"]).require_reply()
            self.approved_bills.append(bills[0])
            self.refusals.append((self._post_bill(server, bills[0], "treasurer"), "forbidden"))
            larger_bill = replace(bills[0], amount=bills[0].amount + 1)
            self.refusals.append(
                (self._post_bill(server, larger_bill, "clerk"), "approval_required")
            )
            map_concurrently(lambda _: self._post_bill(server, bills[0], "clerk"), range(2))
        self.refusals.append((self._post_bill(server, bills[1], "clerk"), "approval_required"))

    def complete_rounds(self) -> None:
        def complete_plan(plan: Plan) -> None:
            self.repeat_until(
                lambda: self._pay_plan(self.employer, plan), lambda call: call.exit_status == 0
            )
            self.accountant_lookups.append(self.accountant.run_action("payment", "--id", plan.id))

        def complete_bill(bill: Payment) -> None:
            self.repeat_until(
                lambda: self._post_bill(server, bill, "clerk"),
                lambda call: call.reply.get("status") == "settled",
            )

        for plan in self.plans:
            complete_plan(plan)
        with start_server(self.employer, "--approval-above", "1") as server:
            map_concurrently(complete_bill, self.approved_bills)

    def check_record(self) -> Cases:
        """The workers have each approved payment once, and nothing else."""
        approved_payments = self.approved_bills + [row for plan in self.plans for row in plan.wages]
        for worker in self.workers:
            entries = self.snapshots[worker].entries
            actual = sorted((row["memo"], parse_amount(row["amount"])) for row in entries)
            expected = sorted(
                (row.memo, row.amount) for row in approved_payments if row.payee is worker
            )
            yield compare_values(f"{worker.name} receipts", actual, expected)
        for call in self.accountant_lookups:
            yield compare_values(str(call.arguments), call.reply.get("outcome"), "paid")
        for call, _ in self.refusals:
            yield None if call.exit_status == 1 else f"{call.arguments} was not refused"
        for code in (PLAN_CODE, "view_only", "approval_required", "forbidden"):
            is_seen = (code, code) in [
                (row.reply.get("error_code"), key) for row, key in self.refusals
            ]
            yield None if is_seen else f"no call was refused with error_code={code}"

    def list_falsifications(self) -> list[Falsification]:
        return [
            patch.object(self, "approved_bills", self.approved_bills[1:]),
            patch.object(self.plans[0].wages[0], "amount", self.plans[0].wages[1].amount),
            patch.object(self.refusals[0][0], "exit_status", 0),
        ]
