"""What all clients of a process share: one lock, and what happens when it forks or exits."""

import atexit
import os
import sys
import threading
import time
from typing import Protocol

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


class Process:
    def __init__(self) -> None:
        self.residents: set[Resident] = set()
        self.leaver = 0
        """The thread that is ending the process, if one is."""
        self._patience = EXIT_SECONDS
        self._watched = 0

    def leave(self) -> None:
        self.leaver = 0  # or else an `on_error` that emits would never end
        for resident in list(self.residents):
            began = time.monotonic()
            resident.leave(self._patience)
            self._patience -= time.monotonic() - began
        self.leaver = threading.get_ident()

    def leave_again(self) -> None:
        """Follows an event from a later hook of the exit, after which there may be no other chance."""
        if self.leaver == threading.get_ident():
            self.leave()

    def watch_multiprocessing(self) -> None:
        """Its children skip `atexit`. They run its own finalizers, which each forgets as it starts."""
        if self._watched == os.getpid() or "multiprocessing.util" not in sys.modules:
            return
        self._watched = os.getpid()
        from multiprocessing import parent_process, util

        def watch(process: Process) -> None:
            util.Finalize(None, process.leave, exitpriority=-1000)

        util.register_after_fork(self, watch)
        if parent_process():
            watch(self)

    def forked(self) -> None:
        LOCK.release()
        self.leaver, self._patience = 0, EXIT_SECONDS
        for resident in self.residents:
            resident.renew()


PROCESS = Process()
atexit.register(PROCESS.leave)
if sys.platform != "win32":
    os.register_at_fork(before=LOCK.acquire, after_in_parent=LOCK.release, after_in_child=PROCESS.forked)
