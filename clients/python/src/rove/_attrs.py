"""Turns what a program passes into names and JSON."""

import contextlib
import datetime
import decimal
import json
import numbers
import re
import secrets
import uuid
from collections.abc import Iterable, Mapping

from ._token import Name

Key = str | int | uuid.UUID

_MARK = secrets.token_hex(16)
"""Begins a string that stands for a number, since the encoder can write no decimal as it is."""
_MARKED = re.compile(f'"{_MARK}([^"]*)"')


def as_name(value: object) -> str:
    """What can't be a name becomes empty, for the node to refuse. That goes for half a surrogate pair too."""
    if isinstance(value, str):
        return value if value.isascii() or value.encode(errors="replace").decode() == value else ""
    if isinstance(value, numbers.Integral) and not isinstance(value, bool):
        with contextlib.suppress(ValueError):  # it has thousands of digits
            return str(int(value))
    return str(value) if isinstance(value, uuid.UUID) else ""


def _simplify(value: object) -> object:
    if isinstance(value, uuid.UUID):
        return str(value)
    if isinstance(value, datetime.date):
        return value.isoformat()
    if isinstance(value, decimal.Decimal):
        if not value.is_finite():
            raise ValueError(f"JSON has no form for {value}")
        return _MARK + decimal.Decimal.__str__(value)
    raise TypeError(f"JSON has no form for a value of the type {type(value).__name__}")


_encode = json.JSONEncoder(allow_nan=False, separators=(",", ":"), default=_simplify).encode


def to_json(attrs: Mapping[str, object]) -> str:
    text = _encode(attrs) if attrs else ""
    return _MARKED.sub(r"\1", text) if _MARK in text else text


def distinct(keys: Iterable[tuple[str, Key]]) -> list[Name]:
    return list(dict.fromkeys((as_name(entity), as_name(key)) for entity, key in keys))


def name_each_other(names: list[Name], attrs: Mapping[str, object]) -> dict[str, object]:
    """Adds the attributes that name all keys of one happening. The caller's own win."""
    by_entity: dict[str, list[str]] = {}
    for entity, key in names:
        by_entity.setdefault(entity, []).append(key)
    return {**{entity: keys[0] for entity, keys in by_entity.items() if len(keys) == 1}, "keys": by_entity, **attrs}
