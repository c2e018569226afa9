"""Calls whose replies the manual fixes."""

from dataclasses import dataclass, field
from typing import Any
from unittest.mock import patch

from .recorder import Call, Cases, Falsification, Json


@dataclass
class TextWith:
    """Equals any value whose text contains `part`."""

    part: str

    def __eq__(self, other: object) -> bool:
        return self.part in str(other)


def get_field(value: Any, path: str) -> Any:
    """`path` has keys and list indexes, separated by two underscores."""
    for key in path.split("__"):
        if isinstance(value, list):
            value = dict(enumerate(value)).get(int(key))
        else:
            value = (value or {}).get(key)
    return value


@dataclass
class Expectations:
    rows: list[tuple[Call, Json]] = field(default_factory=list)

    def expect_success(self, call: Call, **fields: object) -> Json:
        self.rows.append((call, {"exit_status": 0, **fields}))
        return call.reply

    def expect_failure(self, call: Call, error_code: str | None = None, **fields: object) -> Json:
        """Without `error_code`, any code is accepted."""
        code_field = {"error_code": error_code} if error_code else {}
        self.rows.append((call, {"exit_status": 1, **code_field, **fields}))
        return call.reply

    def check_record(self) -> Cases:
        for call, expected in self.rows:
            values = call.reply | {"exit_status": call.exit_status}
            actual = {path: get_field(values, path) for path in expected}
            command = " ".join(argument[:24] for argument in call.arguments)
            violation = f"{command}: {actual=}, {expected=}, error={call.reply.get('error')}"
            yield None if expected == actual else violation

    def list_falsifications(self) -> list[Falsification]:
        """Inverts the exit status of each call, and then removes each reply that is checked."""
        falsifications: list[Falsification] = []
        for call, expected in self.rows:
            falsifications.append(patch.object(call, "exit_status", int(not call.exit_status)))
            if any(expected[path] is not None for path in expected.keys() - {"exit_status"}):
                falsifications.append(patch.object(call, "reply", {}))
        return falsifications
