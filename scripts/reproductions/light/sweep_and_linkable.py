"""Two small faults of a light wallet.

`sweep` of 8 notes exits with 0 and leaves 2; the control has 7 notes. After 33 unpaid invoices,
paying the newest does not end the warning `linkable`; the control pays invoice 32.
"""

from harness import EPOCH_MS, Devnet, SetupError, Wallet, run_scenario

INVOICE_GAP_LIMIT = 32


def count_notes_after_sweep(devnet: Devnet, employer: Wallet, note_count: int) -> int:
    phone = devnet.create_wallet(f"phone-{note_count}", 0)
    payroll_file = devnet.root_directory / "wages.csv"
    payroll_file.write_text(
        "Account,Amount\n"
        + "".join(f"{phone.address},{index + 1}.00\n" for index in range(note_count))
    )
    employer.require("payroll", payroll_file, "--id", note_count, "--yes", "--allow-shared-address")
    return int(phone.require("sweep")["note_count"])


def is_linkable_after_payment(phone: Wallet, employer: Wallet, invoice: str) -> bool:
    employer.require("send", "--to", invoice)
    phone.require("sync")
    return bool(phone.require("request", "--amount", "1.00")["linkable"])


def run_test(devnet: Devnet) -> tuple[object, object]:
    devnet.start("--shards", 1, "--epoch-ms", EPOCH_MS)
    employer = devnet.create_wallet("employer", 0, is_light=False)
    devnet.fund_payee(employer.address, "1000")
    note_counts = [count_notes_after_sweep(devnet, employer, note_count) for note_count in (8, 7)]
    phone = devnet.create_wallet("phone", 0)
    invoices = [
        phone.require("request", "--amount", "1.00")["uri"] for _ in range(INVOICE_GAP_LIMIT + 1)
    ]
    are_linkable = [
        is_linkable_after_payment(phone, employer, invoice)
        for invoice in (invoices[-1], invoices[-2])
    ]
    if note_counts[1] != 1 or are_linkable[1]:
        raise SetupError(f"a control failed: note_counts={note_counts} are_linkable={are_linkable}")
    return {"note_count": 1, "linkable": False}, {
        "note_count": note_counts[0],
        "linkable": are_linkable[0],
    }


run_scenario(run_test)
