"""uvicorn ends by restoring SIGTERM's default and repeating the signal, which skips `atexit`."""

import signal
import sys
import weakref
from collections.abc import Callable
from typing import Any

from ._threads import handler_of


class Uvicorn:
    """Between those two steps it lets go of its handler, which a weak reference shows."""

    def __init__(self, leave: Callable[[], None]) -> None:
        self.has_lifespan = False
        """The middleware hears of the shutdown, and sends the last events by itself."""
        self._leave = leave
        self._handler: Callable[[], object] = lambda: None

    def watch(self) -> None:
        if "uvicorn.server" not in sys.modules or self.has_lifespan or self._handler():
            return
        handler: Any = handler_of(signal.SIGTERM)
        signals = getattr(getattr(handler, "__self__", None), "_captured_signals", None)
        if signals is not None:
            self._handler = weakref.ref(handler, lambda _: self._dropped(signals))

    def _dropped(self, signals: list[int]) -> None:
        if signal.SIGTERM in signals and not self.has_lifespan:
            self._leave()
