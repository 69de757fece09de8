"""Tells the program of drops, refusals, lost context and failed connections."""

import contextlib
import logging
import math
import time
from collections import deque
from collections.abc import Callable
from contextvars import ContextVar
from typing import Literal

Code = Literal["dropped", "refused", "forgotten", "connection"]

log = logging.getLogger("rove")

IN_HOOK = ContextVar("rove.in_hook", default=False)


class RoveError(Exception):
    """What `on_error` hears of."""

    def __init__(self, code: Code, message: str) -> None:
        super().__init__(code, message)
        self.code = code

    def __str__(self) -> str:
        return f"rove: {self.args[1]}"


class Reports:
    """Keeps errors until the lock is free, so that a hook can neither hold `emit` up nor see half a change."""

    def __init__(self, hook: Callable[[RoveError], object] | None) -> None:
        self._hook = hook or self._warn
        self._waiting: deque[RoveError] = deque(maxlen=1024)
        self._warned_at: dict[Code, float] = {}

    def add(self, code: Code, message: str) -> None:
        self._waiting.append(RoveError(code, message))

    def add_last(self, code: Code, message: str) -> None:
        """Adds one that is logged even if another of its kind just was."""
        self._warned_at.pop(code, None)
        self.add(code, message)

    def deliver(self) -> None:
        with contextlib.suppress(IndexError):  # another thread has taken the last
            for _ in range(len(self._waiting)):
                error = self._waiting.popleft()
                outside = IN_HOOK.set(True)
                try:
                    self._hook(error)
                except Exception:
                    log.exception("rove: on_error has failed")
                finally:
                    IN_HOOK.reset(outside)

    def _warn(self, error: RoveError) -> None:
        if time.monotonic() - self._warned_at.get(error.code, -math.inf) >= 60:
            self._warned_at[error.code] = time.monotonic()
            log.warning("%s", error)
