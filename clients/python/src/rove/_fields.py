"""The header fields that carry tokens, and who may read those."""

from __future__ import annotations

import functools
import ipaddress
import re
import zlib
from collections.abc import Iterable, Mapping
from typing import Any

from . import _baggage
from ._text import is_plain

CONTEXT = "rove-context"
"""Carries a token, in requests and in responses."""
NOTE = "rove-note"
"""Says that the body may tell more than the token, and which of the token's references stands for that."""
LIBRARY = "rove-stream"
"""Is KEEPS in a client library's request, whose response need not repeat its token, and "whole" in that response."""
KEEPS = "keeps"
OWN = (CONTEXT, NOTE, LIBRARY)

REQUEST_HEAD_BYTES = 7000
"""For a request's URL and all its headers. Tomcat allows them 8 KiB, and the rest is for what other layers add."""
_REPLY_HEADER_BYTES = 3500
"""For all of a reply's headers. With its defaults nginx reads them into 4 KiB, or answers 502."""
_MIN_TOKEN_BYTES = 192
"""Holds a sealed token of two references, however long the other headers are."""

_PRIVATE_SUFFIXES = (".localhost", ".local", ".localdomain", ".internal", ".svc", ".home.arpa")
_PRIVATE_NETWORKS = [
    ipaddress.ip_network(network)
    for network in ("127.0.0.0/8", "10.0.0.0/8", "172.16.0.0/12", "192.168.0.0/16", "fc00::/7", "::1/128")
]


class Fields(dict[str, str]):
    """Headers by their names in lower case. Repeated ones are joined, and a missing one is empty."""

    def __missing__(self, name: str) -> str:
        return ""

    @staticmethod
    def of(headers: Mapping[Any, Any] | Iterable[tuple[Any, Any]]) -> Fields:
        fields = Fields()
        for given, value in headers.items() if hasattr(headers, "items") else headers:
            if value is not None:
                name = _as_text(given).lower()
                fields[name] = f"{fields[name]},{_as_text(value)}" if name in fields else _as_text(value)
        return fields


def _as_text(value: object) -> str:
    return str(value, "latin-1") if isinstance(value, bytes | bytearray | memoryview) else str(value)


def token_text(request: Fields) -> str:
    """A client library's own token is later than any in the baggage."""
    return request[CONTEXT] if request[CONTEXT] or request[LIBRARY] else _baggage.token_in(request[_baggage.FIELD])


def digest_of(source: str) -> str:
    """Names a reference in NOTE, and tells an outsider nothing."""
    return f"{zlib.crc32(source.encode(errors='surrogateescape')):08x}"


def request_token_bytes(url: str, request: Mapping[str, str]) -> int:
    return _room_beside(request, REQUEST_HEAD_BYTES - len(url))


def reply_token_bytes(reply: Fields) -> int:
    return _room_beside(reply, _REPLY_HEADER_BYTES)


def _room_beside(fields: Mapping[str, str], room: int) -> int:
    others = sum(len(name) + len(": \r\n") + len(value) for name, value in fields.items() if name not in OWN)
    return max(room - others, _MIN_TOKEN_BYTES)


@functools.lru_cache(1024)
def is_private(host: str) -> bool:
    """Whether a host, with or without a port, is on this machine or a private network."""
    if host.startswith("[") or host.count(":") == 1:
        host = re.sub(r":[0-9]+$", "", host).strip("[]")
    try:
        address = ipaddress.ip_address(host)
    except ValueError:
        name = host.lower().removesuffix(".")
        return "." not in name or name.endswith(_PRIVATE_SUFFIXES)
    return any((getattr(address, "ipv4_mapped", None) or address) in network for network in _PRIVATE_NETWORKS)


def names_outsider(request: Fields) -> bool:
    """Whether a proxy has named a public caller."""
    named = ",".join(request[name] for name in ("x-forwarded-for", "x-real-ip", "forwarded")).lower()
    hosts = (field.removeprefix("for=").strip('"') for field in re.split("[,; ]+", named))
    return not all(is_private(host) for host in hosts if "=" not in host)


def is_from_outside(address: str, request: Fields) -> bool:
    """A proxy may not name its callers, so one that shows no sign of a rove client counts as an outsider."""
    if not request[LIBRARY] and (request["sec-fetch-site"] or not is_plain(request[CONTEXT])):
        return True
    return not is_private(address) or names_outsider(request)
