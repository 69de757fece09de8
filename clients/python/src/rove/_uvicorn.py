"""uvicorn ends by restoring SIGTERM's default and repeating the signal, which skips `atexit`."""

import signal
import sys
from collections.abc import Callable
from typing import Any


class Uvicorn:
    """It has no hook between those two steps, so this stands in for the module `signal` in `uvicorn.server`."""

    def __init__(self, leave: Callable[[], None]) -> None:
        self.has_timed_out = False
        """The middleware has already waited for the last events, in vain."""
        self._leave = leave

    def watch(self) -> None:
        server: Any = sys.modules.get("uvicorn.server")
        if getattr(server, "signal", None) is signal:
            server.signal = self

    def __getattr__(self, name: str) -> object:
        return getattr(signal, name)

    def raise_signal(self, number: int) -> None:
        if number == signal.SIGTERM and not self.has_timed_out:
            self._leave()
        signal.raise_signal(number)
