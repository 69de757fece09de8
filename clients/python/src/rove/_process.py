"""What all clients of a process share: one lock, and what happens when it forks or exits."""

import atexit
import contextlib
import os
import sys
import threading
import time
from collections.abc import Callable
from typing import Protocol

from ._family import FAMILY

LOCK = threading.RLock()
"""Guards all flows, notes and ledgers. Nobody waits, does I/O or runs the program's code while holding it.

It is reentrant, since a signal's handler or a finalizer can run in the midst of anything.
"""

EXIT_SECONDS = 10.0
"""How long a process waits for its last events, in all."""


class Resident(Protocol):
    def renew(self) -> None:
        """Starts afresh in a child, and leaves all that is under way to the parent."""

    def leave(self, timeout: float) -> None:
        """Sends what is left."""

    def flush(self, timeout: float) -> bool:
        """Returns whether all so far was sent in time."""


class Process:
    def __init__(self) -> None:
        self.residents: set[Resident] = set()
        self.leaver = 0
        """The thread that is ending the process, if one is."""
        self._patience = EXIT_SECONDS
        self._watched: bool | None = None
        """Whether the process knew that it was spawned when multiprocessing was last watched."""
        self._leave_pool: Callable[[], None] | None = None
        self._impatient_until = 0.0

    def leave(self) -> None:
        self.leaver = 0  # or else an `on_error` that emits would never end
        for resident in list(self.residents):
            deadline = time.monotonic() + self._patience
            try:
                resident.leave(self._patience)
            except SystemExit:  # from the program's handler, since a pool also signals a worker that is exiting
                resident.leave(deadline - time.monotonic())
            self._patience = deadline - time.monotonic()
        self.leaver = threading.get_ident()

    def leave_again(self) -> None:
        """Follows an event from a later hook of the exit, after which there may be no other chance."""
        if self.leaver == threading.get_ident():
            self.leave()

    def watch_multiprocessing(self) -> None:
        """Its children skip `atexit`. They run its own finalizers, which each forgets as it starts."""
        if self._watched == FAMILY.spawned or "multiprocessing.util" not in sys.modules:
            return
        self._watched = FAMILY.spawned
        from multiprocessing import current_process, parent_process, util

        def watch(process: Process) -> None:
            if FAMILY.in_pool and current_process().daemon and not process._leave_pool:
                # A handler that exits on the pool's one signal can skip the finalizers or this hook, but not both.
                with contextlib.suppress(AttributeError, RuntimeError):
                    threading._register_atexit(process.leave)  # type: ignore[attr-defined]
                with contextlib.suppress(ImportError, AttributeError):  # an interpreter may lack ctypes or its symbols
                    from ._worker import Worker

                    worker = Worker(process.leave)
                    process._leave_pool = worker.leave if worker.watch() else None
            util.Finalize(None, process._leave_pool or process.leave, exitpriority=-1000)

        util.register_after_fork(self, watch)
        if parent_process():
            watch(self)

    def before_result(self) -> None:
        """A worker whose tasks can't be watched has no later chance. It does not wait for each task in an outage."""
        from multiprocessing import current_process

        is_exposed = current_process().daemon and not self._leave_pool and time.monotonic() >= self._impatient_until
        if is_exposed and not all(resident.flush(EXIT_SECONDS) for resident in list(self.residents)):
            self._impatient_until = time.monotonic() + 10 * EXIT_SECONDS

    def forked(self) -> None:
        LOCK.release()
        self.leaver, self._patience, self._watched = 0, EXIT_SECONDS, None
        for resident in self.residents:
            resident.renew()
        FAMILY.forked()


PROCESS = Process()
atexit.register(PROCESS.leave)
if sys.platform != "win32":
    os.register_at_fork(before=LOCK.acquire, after_in_parent=LOCK.release, after_in_child=PROCESS.forked)
