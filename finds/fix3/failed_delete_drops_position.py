"""After a restore, `webhook delete` fails with not_found but deletes the backup's position, so sales get no message."""
from support import *

def main():
    receiver = start_receiver()
    create_wallet("customer", 10), create_wallet("shop")
    run_wallet("shop", receiver.creation)
    invoice = issue_invoice("shop", "order")
    for name in ["control", "restored"]:
        run_wallet("shop", f"backup --to {name}")
    run_wallet("customer", f"send --to {invoice}")
    messages = {}
    for name in ["control", "restored"]:
        assert wait_until(lambda: run_wallet(name, "balance")["private"] == "1.00")
        if name == "restored":
            print(run_wallet(name, "webhook delete shop", check=False))
        run_wallet(name, receiver.creation)
        messages[name] = collect_messages(receiver, name, 2)
    print(messages)
    assert len(messages["control"]) == 2
    return len(messages["restored"]) == 2
run_scenario(main)
