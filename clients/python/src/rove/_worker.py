"""Lets a worker of `multiprocessing.Pool` send its last events, although the pool ends it with SIGTERM.

Python runs a handler only between bytecodes, so one would keep a task that is stuck in C from ending.
This one is therefore in place only between tasks. See journal/pools-of-processes.md.
"""

import contextlib
import ctypes
import multiprocessing.pool
import os
import signal
import sys
import threading
import time
from collections.abc import Callable
from multiprocessing.queues import SimpleQueue

_SPARE_TOOLS = 3, 4
"""The ids of `sys.monitoring` that are not meant for debuggers and profilers."""
_REPEAT_SECONDS = 0.05
_set_signal = ctypes.PYFUNCTYPE(ctypes.c_void_p, ctypes.c_int, ctypes.c_void_p)(("PyOS_setsig", ctypes.pythonapi))


def _on_main_thread() -> bool:
    return threading.current_thread() is threading.main_thread()


class Worker:
    def __init__(self, leave: Callable[[], None]) -> None:
        self._leave = leave
        self._leaving = self._signalled = False
        self._bell: int | None = None
        """The pipe to which the interpreter writes each signal's number between tasks."""

    def watch(self) -> bool:
        """Returns whether the interpreter will tell when tasks begin and end."""
        if sys.version_info >= (3, 12) and sys.platform != "win32":
            monitoring, events = sys.monitoring, sys.monitoring.events
            for tool in _SPARE_TOOLS:
                if not monitoring.get_tool(tool):
                    monitoring.use_tool_id(tool, "rove")
                    monitoring.register_callback(tool, events.PY_RETURN, self._on_got)
                    monitoring.register_callback(tool, events.PY_START, self._on_put)
                    monitoring.set_local_events(tool, SimpleQueue.get.__code__, events.PY_RETURN)
                    monitoring.set_local_events(tool, SimpleQueue.put.__code__, events.PY_START)
                    return True
        return False

    def _on_put(self, *_: object) -> None:
        is_result = _on_main_thread() and sys._getframe(2).f_globals is vars(multiprocessing.pool)
        if is_result and signal.getsignal(signal.SIGTERM) == signal.SIG_DFL:
            with contextlib.suppress(OSError, RuntimeError, ValueError):  # there may be no pipe or thread to be had
                self._stand_by()

    def _stand_by(self) -> None:
        if self._bell is None:
            heard, bell = os.pipe()
            os.set_blocking(bell, False)
            threading.Thread(target=self._repeat, args=[heard], name="rove-signal", daemon=True).start()
            self._bell = bell
        if (own := signal.set_wakeup_fd(self._bell)) == -1:
            signal.signal(signal.SIGTERM, self._on_signal)
        else:
            signal.set_wakeup_fd(own)

    def _repeat(self, heard: int) -> None:
        """A signal that comes just before a wait does not interrupt it, and the handler would then never run."""
        with contextlib.suppress(OSError):
            while numbers := os.read(heard, 64):
                while signal.SIGTERM in numbers and not self._signalled:
                    signal.pthread_kill(threading.main_thread().ident or 0, signal.SIGTERM)
                    time.sleep(_REPEAT_SECONDS)

    def _on_got(self, _code: object, _offset: int, task: object) -> None:
        if task is not None and _on_main_thread():  # None asks the worker to exit, and the signal follows it
            self._stand_down()

    def _stand_down(self) -> None:
        if signal.getsignal(signal.SIGTERM) == self._on_signal:
            _set_signal(signal.SIGTERM, None)  # alone, the next call would swallow a signal that came in its midst
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
            signal.set_wakeup_fd(-1)

    def _on_signal(self, *_: object) -> None:
        self._signalled = True
        if not self._leaving:
            self.leave()

    def leave(self) -> None:
        """Sends what is left, and then obeys any signal that has come."""
        self._leaving = True
        try:
            self._leave()
        finally:
            self._stand_down()
            if self._signalled:
                os.kill(os.getpid(), signal.SIGTERM)
