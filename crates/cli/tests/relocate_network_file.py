"""Makes the stored wallet in the given directory read net/network.toml of the working directory."""

import contextlib
import re
import sqlite3
import sys

PATH = b"net/network.toml"

with contextlib.closing(sqlite3.connect(f"{sys.argv[1]}/wallet.sqlite")) as database, database:
    (identity,) = database.execute("SELECT identity FROM wallet").fetchone()
    # The path is stored as its length in 4 bytes, and its text.
    new_field = len(PATH).to_bytes(4, "little") + PATH
    identity, count = re.subn(rb"(?s).\0\0\0/[^\0]*/net/network\.toml", lambda _: new_field, identity)
    assert count == 1
    database.execute("UPDATE wallet SET identity = ?", (identity,))
