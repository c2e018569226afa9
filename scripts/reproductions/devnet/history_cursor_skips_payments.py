"""After a restore, `GET /v1/payments` accepts the old cursor and skips outgoing payments."""

from harness import Check, Devnet, Json, Server, require_success, run_test


def read_pages(server: Server, cursor: int, books: dict[tuple[str, int], Json]) -> int:
    """Follows docs/shop.md: on `unknown_cursor`, reads from the start and skips recorded entries."""
    while True:
        reply = server.send_request(f"/v1/payments?after={cursor}")
        if reply.body.get("error_code") == "unknown_cursor":
            cursor = 0
            continue
        page = require_success(reply)
        if not page["payments"]:
            return cursor
        books.update({(entry["id"], entry["part_index"]): entry for entry in page["payments"]})
        cursor = page["next"]


def test_cursor(devnet: Devnet) -> list[Check]:
    employer = devnet.create_wallet("employer", 0, "100000")
    workers = devnet.create_wallet("workers", 1)
    addresses = [require_success(workers.run("address", "--new"))["address"] for _ in range(10)]
    body = {"payments": [{"to": address, "amount": "1000.00"} for address in addresses]}

    server = employer.start_server()
    for month in ("january", "february"):
        require_success(server.send_request("/v1/payrolls", body, month))
    books: dict[tuple[str, int], Json] = {}
    cursor = read_pages(server, 0, books)

    # The wallet is restored on a new machine, which pays the next month. Then the books are updated.
    restored_server = employer.restore_copy("restored").start_server()
    require_success(restored_server.send_request("/v1/payrolls", body, "march"))
    require_success(server.send_request("/v1/payrolls", body, "march"))
    print(
        "reply of the restored wallet:",
        restored_server.send_request(f"/v1/payments?after={cursor}"),
    )

    def count_wages(source: Server) -> int:
        updated_books = dict(books)
        read_pages(source, cursor, updated_books)
        return sum(entry["direction"] == "outgoing" for entry in updated_books.values())

    return [
        Check("wages received", 30, len(workers.list_history("incoming")), is_control=True),
        Check(
            "wages in the books, from the original wallet", 30, count_wages(server), is_control=True
        ),
        Check("wages in the books, from the restored wallet", 30, count_wages(restored_server)),
    ]


run_test(test_cursor, "--gateways", 2)
