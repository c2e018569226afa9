"""A light wallet gives two payers one tag key, and does not report `linkable`.

The tag key is the last 16 bytes of a request. `verify-disclosure --to` warns of any tag counter
above 0, so two payments of one day that verify without a warning under one request have the same
public lookup key.
"""

from harness import Check, Devnet, Wallet, log_step, require_success, run_command, run_test
from request_text import decode_request


def issue_request(wallet: Wallet, *arguments: str) -> tuple[str, bool]:
    """Returns the request, and whether the command has warned of a link or has set `linkable`."""
    reply = wallet.run(*arguments)
    body = require_success(reply)
    return body.get("uri") or body["address"], bool(body.get("linkable")) or "link" in reply.stderr


def is_silently_shared(first: tuple[str, bool], second: tuple[str, bool]) -> bool:
    return decode_request(first[0])[-16:] == decode_request(second[0])[-16:] and not second[1]


def check_tag_keys(devnet: Devnet) -> list[Check]:
    phone = devnet.create_wallet("phone", 0, is_light=True)
    payers = [devnet.create_wallet(name, 0, "100") for name in ("employer", "coworker")]
    addresses = [issue_request(phone, "address") for _ in payers]
    for payer, (address, _) in zip(payers, addresses, strict=False):
        payer.require("send", "--to", address, "--amount", "10", "--id", "payment")
        disclosure = payer.require("disclose", "--id", "payment")["disclosure"]
        reply = run_command(
            "verify-disclosure",
            "--network",
            devnet.network_file,
            "--to",
            addresses[0][0],
            disclosure,
        )
        log_step(
            f"{payer.directory.name}: verified with the first request: exit_status={reply.status} stderr={reply.stderr!r}"
        )
    standing = [issue_request(phone, "request", "--standing") for _ in range(2)]
    restored = [
        issue_request(phone.restore_copy(name), "request", "--standing")
        for name in ("second", "third")
    ]
    description = "the same tag key without a warning of the link"
    return [
        Check(
            f"`request --standing` twice: {description}", False, is_silently_shared(*standing), True
        ),
        Check(f"`address` twice: {description}", False, is_silently_shared(*addresses)),
        Check(
            f"`request --standing` on two restored devices: {description}",
            False,
            is_silently_shared(*restored),
        ),
    ]


run_test(check_tag_keys, "--shards", 1, "--gateways", 4)
