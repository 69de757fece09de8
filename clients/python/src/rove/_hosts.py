"""An answer that has replaced a handler's has the same bytes as that of a service with no middleware."""

import re
from collections.abc import Iterable
from urllib.parse import SplitResult

from ._baggage import is_named
from ._fields import is_private

_GATEWAY_ERRORS = 502, 503, 504
"""With these a proxy answers in its origin's place."""
_MAX_HOSTS = 8192
"""Bounds the hosts that a client remembers. Past it, any host may have a middleware."""
_PLACE = re.compile(r"(\*[^*/:]*|[^*/:]+|\[[^*/]+\])(?::([0-9]+))?(/[^*]*\*?)?")


def _address(url: SplitResult) -> tuple[str, int]:
    return url.hostname or "", url.port or (443 if url.scheme == "https" else 80)


class _Place:
    def __init__(self, pattern: str) -> None:
        if not (match := _PLACE.fullmatch(pattern)):
            form = "HOST[:PORT][/PATH], with * only first or last"
            raise ValueError(f"rove: the uninstrumented service {pattern!r} is not of the form {form}")
        host, self._port, path = match.groups("")
        self._host = host.lower().strip("[]")
        self._prefix = path[:-1] if path.endswith("*") else path.removesuffix("/") + "/"

    def has(self, url: SplitResult) -> bool:
        host, port = _address(url)
        is_there = is_named(host, [self._host]) and self._port in ("", str(port))
        return is_there and f"{url.path}/".startswith(self._prefix)


class Hosts:
    def __init__(self, uninstrumented: Iterable[str]) -> None:
        self._uninstrumented = [_Place(pattern) for pattern in uninstrumented]
        self._stamping: set[tuple[str, int]] = set()  # those that have shown a sign of rove's middleware

    def may_be_replaced(self, url: SplitResult, stamped: bool, status: int) -> bool:
        """Whether an answer may stand in place of one that had a handler's events. A flow gives its `status`."""
        address, full = _address(url), len(self._stamping) == _MAX_HOSTS
        if stamped and not full:
            self._stamping.add(address)
        if stamped or any(place.has(url) for place in self._uninstrumented):
            return False
        return full or address in self._stamping or is_private(address[0]) or status in _GATEWAY_ERRORS
