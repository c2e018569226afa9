"""The upgrade saves a webhook's position after 0.4.0's undelivered messages, so a restore loses them."""
from support import *

def restore_backlog(name, first_executable):
    receiver = start_receiver()
    receiver.response_status = 500
    create_wallet(name, executable=first_executable)
    run_wallet(name, receiver.creation, first_executable)
    with serve_wallet(name, executable=first_executable):
        run_wallet("customer", f"send --to {issue_invoice(name, 'order', executable=first_executable)}")
        assert wait_until(lambda: run_wallet(name, "webhook list", first_executable)["webhooks"][0]["pending_count"] == 2)
    with serve_wallet(name):
        time.sleep(5)
    assert run_wallet(name, "webhook list")["webhooks"][0]["pending_count"] == 2
    run_wallet(name, f"backup --to {name}-restored")
    receiver.response_status = 204
    run_wallet(f"{name}-restored", receiver.creation)
    messages = collect_messages(receiver, f"{name}-restored", 2)
    print(name, "restored:", messages)
    run_wallet(name, "webhook retry shop")
    print(name, "original:", collect_messages(receiver, name, 2))
    return len(messages) == 2

def main():
    create_wallet("customer", 10)
    is_correct = restore_backlog("upgraded", OLD)
    assert restore_backlog("control", NEW)
    return is_correct
run_scenario(main)
