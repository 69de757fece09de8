"""The reader's side of a header that has left before its body."""

from __future__ import annotations

from collections.abc import Callable

from ._carrier import Carrier
from ._fields import digest_of
from ._flow import Body, Flow
from ._process import LOCK
from ._scope import current
from ._token import Token, counted


class Reading:
    """Counts a body's bytes. Only a flow that has read as many as were written surely follows the writer's note."""

    def __init__(self, carrier: Carrier, flow: Flow | None, token: Token, note: str) -> None:
        """The caller holds the lock."""
        self.size = 0
        self.is_closed: Callable[[], bool] = lambda: False
        """Whether no more of the body can come."""
        self._carrier = carrier
        self._own = {source: mark for source, mark in token.refs.items() if digest_of(source) == note}
        self._body = Body(self._own or token.refs, lambda: self.is_closed())  # or else a note has the reference
        carrier.holder(flow).hold(self._body)

    def close(self) -> None:
        self.is_closed = lambda: True

    def finish(self) -> None:
        """Says that the current flow has seen a clean end."""
        self.close()
        if self._own:
            flow = current()
            with LOCK:
                self._carrier.holder(flow).release(self._body)
                self._carrier.follow(flow, Token.refer(dict.fromkeys(self._own, counted(self.size))))
