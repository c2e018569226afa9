"""What the manual states about single commands, checked on a healthy network."""

from collections.abc import Callable
from dataclasses import replace

from .clients import NETWORK_ARGUMENTS, Wallet
from .devnet import map_concurrently
from .expectations import Expectations, TextWith
from .recorder import Call, Cases, Falsification, Recorder
from .sales import start_server
from .workload import Workload

# 1,000.00
OPENING_BALANCE = 100_000


def send_amount(payer: Wallet, destination: str, amount: str, *options: str) -> Call:
    return payer.run_action("send", "--to", destination, "--amount", amount, *options)


def pay_request(payer: Wallet, request_reply: dict[str, str], *options: str) -> Call:
    return payer.run_action("send", "--to", request_reply["uri"], *options)


def import_key(wallet: Wallet, name: str, command: str, key: str) -> Wallet:
    copy = replace(wallet, name=f"{wallet.name}-{name}", history_calls=[], copies=[])
    copy.run_action(command, *NETWORK_ARGUMENTS, stdin_text=key + "\n").require_reply()
    return copy


class CommandWorkload(Workload):
    """Each group of commands has a payer on shard 0 and a payee on shard 1, and a fee of 0.01."""

    name = "commands"

    def __init__(self, recorder: Recorder, seed: int) -> None:
        super().__init__(recorder, seed)
        self.expectations = Expectations()
        self.expect_success = self.expectations.expect_success
        self.expect_failure = self.expectations.expect_failure
        groups: dict[str, Callable[[Wallet, Wallet], None]] = {
            "ids": self._use_ids,
            "keys": self._use_keys,
            "clear": self._use_clear_account,
            "files": self._use_payroll_files,
            "tills": self._use_tills,
            "income": self._prove_income,
            "moves": self._move_wallet,
        }
        self._groups = []
        for name, run_group in groups.items():
            payer = self.add_wallet(f"{name}-payer", 0, is_funded=True)
            payee = self.add_wallet(f"{name}-payee", 1, True, is_light=name in ("income", "moves"))
            payer.opening_balance = payee.opening_balance = OPENING_BALANCE
            self._groups.append((run_group, payer, payee))

    def prepare_clients(self) -> None:
        map_concurrently(lambda row: row[0](row[1], row[2]), self._groups)

    def run_round(self, round_index: int) -> None:
        """Nothing runs during faults."""

    def complete_rounds(self) -> None:
        """Nothing is left unfinished."""

    def check_record(self) -> Cases:
        return self.expectations.check_record()

    def list_falsifications(self) -> list[Falsification]:
        return self.expectations.list_falsifications()

    def _expect_balance(self, wallet: Wallet, private: str, clear: str = "0.00") -> None:
        self.expect_success(wallet.run_action("balance"), private=private, clear=clear)

    def _use_ids(self, payer: Wallet, payee: Wallet) -> None:
        succeed, fail = self.expect_success, self.expect_failure
        succeed(send_amount(payer, payee.address, "5", "--dry-run"), fees="0.01")
        for _ in range(2):
            succeed(send_amount(payer, payee.address, "5", "--id", "a"), status="settled")
        fail(send_amount(payer, payee.address, "6", "--id", "a"), "payment_id_reused")
        fail(send_amount(payer, payer.address, "5", "--id", "a"), "payment_id_reused")
        fail(
            send_amount(payer, payee.address, "5", "--id", "a", "--memo", "m"), "payment_id_reused"
        )
        fail(payer.run_action("cancel", "--id", "a"), "already_paid")
        fail(send_amount(payer, payee.address, "5000"), "insufficient_private_funds")
        own_invoice = payer.run_action("request", "--amount", "1").require_reply()
        fail(pay_request(payer, own_invoice), "own_invoice")
        invoice = payee.run_action("request", "--id", "b", "--amount", "2").require_reply()
        succeed(payee.run_action("requests", "--id", "b"), requests__0__status="open")
        succeed(pay_request(payer, invoice), status="settled")
        fail(pay_request(payer, invoice, "--id", "other"), "invoice_already_paid")
        succeed(payee.run_action("requests", "--id", "b"), requests__0__status="paid")
        fail(payee.run_action("request", "--id", "b", "--amount", "3"), "request_id_reused")
        expiring_options = ["--id", "c", "--amount", "2", "--expires-in", "1"]
        expired_invoice = payee.run_action("request", *expiring_options).require_reply()
        # A killed payment without an id is not made a second time.
        payer.run_action("send", "--to", payee.address, "--amount", "7", kill_prefix="Saved")
        fail(send_amount(payer, payee.address, "7"), "interrupted_payment")
        self.recorder.sleep_epochs(5)
        fail(pay_request(payer, expired_invoice), "request_expired")
        succeed(payee.run_action("requests", "--id", "c"), requests__0__status="expired")
        self._expect_balance(payer, "985.97")
        self._expect_balance(payee, "1014.00")
        restored = payee.restore_copy("restored")
        fail(restored.run_action("requests", "--id", "b"), "request_terms_missing")
        options = ["request", "--id", "b", "--amount", "2"]
        fail(restored.run_action(*options), "request_id_paid")
        succeed(restored.run_action(*options, "--recover"), status="paid", received="2.00")

    def _use_keys(self, payer: Wallet, payee: Wallet) -> None:
        succeed, fail = self.expect_success, self.expect_failure
        send_amount(payer, payee.address, "1", "--id", "a", "--memo", "one").require_reply()
        key = payer.run_action("viewing-key").require_reply()["viewing_key"]
        viewer = import_key(payer, "viewer", "import-viewing-key", key)
        backup = replace(payer, name=f"{payer.name}-backup")
        succeed(payer.run_action("backup", "--to", backup.name))
        fail(payer.run_action("backup", "--to", payee.name), "wallet_exists")
        succeed(send_amount(payer, payee.address, "2", "--id", "b", "--memo", "two"))
        succeed(send_amount(backup, payee.address, "2", "--id", "b", "--memo", "two"))
        succeed(send_amount(backup, payee.address, "3", "--id", "c"), status="settled")
        succeed(viewer.fetch_history(), payments__1__memo="one", payments__2__memo="two")
        fail(send_amount(viewer, payee.address, "1"), "view_only")
        for wallet in (payer, backup, viewer):
            self._expect_balance(wallet, "993.97")
        disclosure = succeed(backup.run_action("disclose", "--id", "a")).get("disclosure", "")
        command = ["verify-disclosure", *NETWORK_ARGUMENTS, disclosure, "--to"]
        succeed(self.recorder.run_command([*command, payee.address]), amount="1.00", memo="one")
        fail(self.recorder.run_command([*command, payer.address]))
        words = payer.mnemonic.split()
        for index, (mnemonic, options, error_code) in enumerate(
            [
                (",\n".join(words), [], None),
                (payer.mnemonic, ["--shard", "1"], "wrong_shard"),
                (payer.mnemonic, ["--light"], "not_light"),
            ]
        ):
            call = replace(payer, name=f"{payer.name}-{index}").run_action(
                "restore", *NETWORK_ARGUMENTS, *options, stdin_text=mnemonic + "\n"
            )
            fail(call, error_code) if error_code else succeed(call, private="993.97")

    def _use_clear_account(self, payer: Wallet, payee: Wallet) -> None:
        succeed, fail = self.expect_success, self.expect_failure
        succeed(payer.run_action("unshield", "--amount", "10"), status="settled")
        self._expect_balance(payer, "989.99", "10.00")
        fail(payer.run_action("shield", "--amount", "10"), "insufficient_clear_funds")
        for _ in range(2):
            succeed(payer.run_action("shield", "--amount", "9.99", "--id", "a"), status="settled")
        self._expect_balance(payer, "999.98")
        # With its opening note the payee has 9, so its whole balance needs a sweep first.
        rows = "".join(f"{payee.address},{index}.00\n" for index in range(1, 9))
        succeed(self._run_payroll(payer, "notes", "Address,Amount\n" + rows, "--total", "36"))
        dry_run = payee.run_action("send", "--to", payer.address, "--all", "--dry-run")
        succeed(dry_run, transaction_count=2, amount="1035.98")
        succeed(payee.run_action("send", "--to", payer.address, "--all"), status="settled")
        self._expect_balance(payee, "0.00")
        self._expect_balance(payer, "1999.95")

    def _run_payroll(self, payer: Wallet, payroll_id: str, text: str, *options: str) -> Call:
        path = self.recorder.directory / f"{payer.name}.csv"
        path.write_text(text)
        return payer.run_action("payroll", path.name, "--id", payroll_id, "--yes", *options)

    def _use_payroll_files(self, payer: Wallet, payee: Wallet) -> None:
        succeed, fail = self.expect_success, self.expect_failure
        ana, bo = (
            payee.run_action("request", "--standing", "--id", name).require_reply()["uri"]
            for name in ("ana", "bo")
        )
        header, first_row = "Name;Account;Net pay\n", f"Ana;{ana};1,50\n"
        valid_text = f"{header}{first_row}Bo;{bo};2,25\n"
        for last_rows in [
            f"Bo;{bo[:-4]};2,25\n",
            f"Bo;{bo};-2,25\n",
            f"Bo;{bo};0,00\n",
            first_row,
            f"Bo;{ana};2,25\n",
            "Total;;9,99\n",
        ]:
            fail(self._run_payroll(payer, "a", header + first_row + last_rows), error=TextWith("3"))
        fail(self._run_payroll(payer, "a", f"{header}Ana;{ana};1.250\n"), error=TextWith("decimal"))
        unknown_header = valid_text.replace("Net pay", "Figure")
        fail(self._run_payroll(payer, "a", unknown_header), error=TextWith("--amount-column"))
        fail(self._run_payroll(payer, "a", "Entwurf\n" + valid_text), "total_required")
        fail(self._run_payroll(payer, "a", valid_text, "--total", "3.76"), error=TextWith("3.75"))
        succeed(self._run_payroll(payer, "a", valid_text, "--dry-run"), total="3.75", fees="0.01")
        self._expect_balance(payer, "1000.00")
        succeed(self._run_payroll(payer, "a", valid_text + "Total;;3,75\n"), total="3.75")
        succeed(self._run_payroll(payer, "a", f"{header}Bo;{bo};2,25\n{first_row}"), due_count=0)
        fail(self._run_payroll(payer, "a", valid_text.replace("2,25", "2,26")), "paid_wage_missing")
        fail(send_amount(payer, payee.address, "1", "--id", "a"), "payroll_id_reused")
        succeed(payer.run_action("disclose", "--id", "a", "--to", bo), amount="2.25")
        succeed(payer.run_action("disclose", "--id", "a", "--to", ana), amount="1.50")
        # The review compares the next payroll with this one.
        fail(self._run_payroll(payer, "b", valid_text.replace("2,25", "22,50")), "total_required")
        redirected_text = valid_text.replace(bo, payee.address)
        fail(self._run_payroll(payer, "b", redirected_text), error=TextWith("--approve"))
        self._expect_balance(payer, "996.24")
        self._expect_balance(payee, "1003.75")

    def _use_tills(self, customer: Wallet, shop: Wallet) -> None:
        succeed, fail = self.expect_success, self.expect_failure
        tills = []
        for name, options in [("front", []), ("counter", ["--scan"])]:
            key = shop.run_action("till", "add", name, *options).require_reply()["till_key"]
            succeed(shop.run_action("till", "add", name, *options), till_key=key)
            tills.append(import_key(shop, name, "import-till-key", key))
        front, counter = tills
        invoices = [
            front.run_action("request", "--id", name, "--amount", "4").require_reply()
            for name in ("a", "b")
        ]
        succeed(pay_request(customer, invoices[0]), status="settled")
        code = counter.run_action("request", "--id", "code", "--standing").require_reply()
        receipt = succeed(send_amount(customer, code["uri"], "2")).get("receipt", "")
        confirmation = ["sale", "--receipt", receipt, "--confirm"]
        succeed(counter.run_action(*confirmation), amount="2.00")
        fail(counter.run_action(*confirmation), "sale_already_confirmed")
        fail(front.run_action(*confirmation), "unknown_sale")
        fail(counter.run_action("refund", "--receipt", receipt), "till_restricted")
        fail(send_amount(front, customer.address, "1"), "till_restricted")
        succeed(front.fetch_history(), payments__0__amount="4.00", payments__1=None)
        with start_server(front) as server:
            succeed(server.send_request("/v1/requests/a"), outcome="paid")
            fail(server.send_request("/v1/requests/a", token="wrong"), "unauthorized")
            fail(server.send_request("/v1/requests", "a", {"amount": "5"}), code="conflict")
            fail(server.send_request("/v1/requests", "", {"amount": "5"}), code="invalid_request")
            fail(server.send_request("/v1/balance"))
            fail(server.send_request("/v1/payments", "a", {"to": customer.address, "amount": "1"}))
        succeed(front.run_action("cancel-request", "--id", "b"), status="cancelled")
        succeed(shop.run_action("till", "retire", "front"))
        fail(front.run_action("request", "--id", "c", "--amount", "1"), "till_retired")
        succeed(pay_request(customer, invoices[1]), status="settled")
        succeed(front.run_action("requests", "--id", "b"), requests__0__status="paid_late")
        restored = shop.restore_copy("restored")
        succeed(restored.run_action("sale", "--order", "a"), amount="4.00", till=TextWith("front"))
        self._expect_balance(restored, "1009.97")

    def _prove_income(self, employer: Wallet, member: Wallet) -> None:
        succeed, fail = self.expect_success, self.expect_failure
        uri = member.run_action("request", "--standing", "--id", "wages").require_reply()["uri"]
        for amount in ("3", "4"):
            succeed(send_amount(employer, uri, amount), status="settled")
        identity, other_identity = (
            wallet.run_action("identity").require_reply()["identity"]
            for wallet in (employer, member)
        )
        succeed(employer.run_action("confirm-payments", "--to", uri, "--output", "confirmation"))
        options = ["confirmation", "--challenge", "flat", "--output", "income-proof"]
        succeed(member.run_action("prove-income", *options))

        def verify_proof(payer_identity: str, challenge: str) -> Call:
            options = ["--payer", payer_identity, "--challenge", challenge, *NETWORK_ARGUMENTS]
            return self.recorder.run_command(["verify-income", "income-proof", *options])

        succeed(verify_proof(identity, "flat"), total="7.00")
        fail(verify_proof(other_identity, "flat"), "invalid_income_proof")
        fail(verify_proof(identity, "loan"), "invalid_income_proof")
        wait_options = ["--amount", "1", "--wait", "2"]
        fail(member.run_action("request", *wait_options))

    def _move_wallet(self, payee: Wallet, old: Wallet) -> None:
        succeed, fail = self.expect_success, self.expect_failure
        succeed(send_amount(old, payee.address, "5", "--id", "rent"), status="settled")
        other_copy = old.restore_copy("copy")
        new = self.add_wallet("moves-new", 0, is_funded=False, is_light=True)
        new.create_keys()
        move = ["move", "--to-dir", new.name]
        old.run_action(*move, stdin_text=new.mnemonic + "\n", kill_prefix="Submitted")
        succeed(old.run_action(*move, stdin_text=new.mnemonic + "\n"), has_moved=True)
        fail(send_amount(other_copy, payee.address, "1"), "wallet_moved")
        restored = new.restore_copy("restored")
        fail(send_amount(restored, payee.address, "5", "--id", "rent"), "inherited_id")
        succeed(send_amount(payee, old.address, "2"), status="settled")
        succeed(old.run_action(*move, stdin_text=new.mnemonic + "\n"), has_moved=True)
        self._expect_balance(old, "0.00")
        # The fees are those of the rent, of two moves, and of the record of the old ids.
        self._expect_balance(restored, "996.96")
