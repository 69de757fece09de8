"""A client's options, checked."""

import os
import re
import ssl
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from urllib.parse import SplitResult, urlsplit

from ._reports import RoveError
from ._seal import Sealer
from ._text import KEY_BUDGET


@dataclass(frozen=True, repr=False)
class Settings:
    nodes: list[SplitResult]
    spool: str
    name: str
    bearer: str
    tls: ssl.SSLContext | None
    sealer: Sealer
    always_seal: bool
    baggage_hosts: list[str]
    uninstrumented: list[str]
    buffer_bytes: int
    drop_bytes: int
    window: int
    keys: int
    give_up: float
    header_bytes: int | None
    on_error: Callable[[RoveError], object] | None

    def __post_init__(self) -> None:
        if not self.nodes and self.spool in ("", "off"):
            raise ValueError("rove: no nodes: give `nodes` or set ROVE_URL or ROVE_SPOOL")
        if re.search(r"[^\w.-]", self.name, re.ASCII):
            raise ValueError(f"rove: the name {self.name!r} may hold only letters, digits, '.', '_' and '-'")
        if not self.bearer.isprintable():
            raise ValueError("rove: the token has a control character")
        for option in "buffer_bytes", "drop_bytes", "window", "keys", "give_up":
            if not getattr(self, option) > 0:
                raise ValueError(f"rove: {option} must be above 0")
        if self.header_bytes is not None and self.header_bytes < KEY_BUDGET:
            raise ValueError(f"rove: header_bytes must be at least {KEY_BUDGET}")
        for host in self.baggage_hosts:
            if "/" in host or "*" in host[1:] or host.count(":") == 1:
                raise ValueError(f"rove: the baggage host {host!r} is neither a name with no port, nor * and a suffix")


def text_option(given: str | None, variable: str) -> str:
    return (os.environ.get(variable, "") if given is None else given).strip()


def list_option(given: Sequence[str] | None, variable: str) -> list[str]:
    if given is None or isinstance(given, str):
        return text_option(given, variable).replace(",", " ").split()
    return list(given)


def port_of(node: SplitResult) -> int:
    return node.port or (443 if node.scheme == "https" else 80)


def parse_node(text: str) -> SplitResult:
    try:
        url = urlsplit(text)
        if url.scheme in ("http", "https") and url.hostname and url.hostname.encode("idna") and url.port != 0:
            return url
    except ValueError:
        pass
    raise ValueError(f"rove: the node {text!r} is not a URL of the form http://HOST:PORT or https://HOST:PORT")
