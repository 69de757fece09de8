"""Tells the answer of a service with no middleware from one that an outer layer has put in place of a handler's."""

import re
from collections import OrderedDict

_MAX_ROUTES = 8192
_UNKNOWN, _PLAIN, _STAMPED, _TELLING = range(4)
"""What a route's answers have had: nothing but errors, no middleware, the middleware, or also a key in their token."""
_DIGIT = re.compile("[0-9]")


def route_of(method: str, host: str, path: str) -> int:
    return hash((method, host, *("*" if _DIGIT.search(segment) else segment for segment in path.split("/"))))


class Routes:
    def __init__(self) -> None:
        self._seen: OrderedDict[int, int] = OrderedDict()

    def note(self, route: int, status: int, stamped: bool, lists_keys: bool) -> None:
        seen = (_TELLING if lists_keys else _STAMPED) if stamped else (_PLAIN if status < 500 else _UNKNOWN)
        self._seen[route] = max(seen, self._seen.pop(route, _UNKNOWN))
        if len(self._seen) > _MAX_ROUTES:
            self._seen.popitem(last=False)

    def expects_token(self, route: int, has_flow: bool) -> bool:
        """A mark on no flow would reach all the process's later work, as after one failed health check."""
        return self._seen[route] != _PLAIN if has_flow else self._seen[route] == _TELLING
