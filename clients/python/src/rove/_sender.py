"""Runs a client's pump in a thread of its own, and waits for it."""

import contextlib
import math
import secrets
import threading
from collections.abc import Callable
from time import monotonic, sleep

from ._family import FAMILY
from ._ledger import Ledger
from ._process import LOCK, PROCESS
from ._pump import TICK, Pump
from ._reports import Reports
from ._settings import Settings
from ._spool import remove_files
from ._threads import start_thread

_FAREWELL_SECONDS = 2.0
"""How long a process whose events are delivered waits for its end, for its neighbours' rings, and for the thread."""


class Sender:
    """All that a client has in one process. A child gets a new one, with a new name."""

    def __init__(self, settings: Settings) -> None:
        self.reports = Reports(settings.on_error)
        process = (settings.name and f"{settings.name[:20]}.") + secrets.token_urlsafe(6)
        self.ledger = Ledger(settings, process, self.reports, self.wake)
        self.notes, self.ring = self.ledger.notes, self.ledger.ring
        self.pump = Pump(settings, self.ledger, self.reports)
        self._progress = threading.Condition(LOCK)
        self._thread: threading.Thread | None = None
        self._turn = threading.RLock()  # whoever holds it may use the sockets
        self._stopped = False

    @property
    def is_at_risk(self) -> bool:
        """Whether a SIGTERM should wait. A pool uses it to end stuck tasks, so in one it waits only for records."""
        if self.pump.is_drained or (self.pump.expects_drainer and not PROCESS.awaits_task):
            return False
        in_task = FAMILY.in_pool and not PROCESS.awaits_task
        return not self.ledger.is_settled or (not in_task and (self.ring.tail > 0 or self.notes.calls > 0))

    def expect_orphan(self) -> None:
        """Follows a fork, in the parent. The caller holds the lock."""
        if self._thread and self.ring.place:
            self.pump.orphans.follow_fork()
            self.pump.bell.ring_soon()

    def wake(self) -> None:
        """Follows a change of the ring or the notes. The caller holds the lock."""
        if self._stopped or (self._thread and self.pump.will_look and not self.ring.in_memory):
            return
        self.ring.open()
        PROCESS.watch_multiprocessing()
        if self.is_at_risk:  # the program may have restored SIGTERM's default at any time
            PROCESS.guard()
        if self._thread:
            self.pump.bell.ring_soon()
        else:
            with contextlib.suppress(OSError, RuntimeError):  # the next call tries again, and a flush needs no thread
                self.pump.bell.start()
                self._thread = start_thread("pump", self._run)

    def recover(self) -> None:
        """Follows the end of all other threads, which may have come in the midst of a step."""
        self._thread, self._turn = None, threading.RLock()
        self.pump.start_over()

    def flush(self, timeout: float) -> bool:
        """Returns whether all events and ended calls so far were accounted for in time."""
        return self._deliver(monotonic() + timeout, lambda: self.ring.tail, may_hand_over=False)

    def leave(self, timeout: float, for_good: bool, may_hand_over: bool = True) -> bool:
        """`flush` for a process that may vanish next, and need not wait for what a drainer will deliver."""
        if self._stopped or not self.ring.is_open:
            return True
        deadline = monotonic() + timeout
        if not self.pump.is_drained:
            self.pump.orphans.search_within(0)
        if not self._deliver(deadline, self.ledger.end, may_hand_over):
            return False
        deadline = min(deadline, monotonic() + _FAREWELL_SECONDS)
        if not (may_hand_over and self.pump.is_handed_over):
            self._wait_until(self.pump.is_through, deadline)
            with LOCK:
                is_heard = self.ledger.is_settled or not self.ledger.counts.connects
                if for_good and self.ring.file and self.ledger.is_over and is_heard:
                    remove_files(self.ring.file.stem)
        elif not self.pump.is_through_adopting():
            self._wait_until(self.pump.is_through_adopting, deadline)
        return True

    def _deliver(self, deadline: float, find_target: Callable[[], int], may_hand_over: bool) -> bool:
        target = math.inf

        def is_done() -> bool:
            nonlocal target
            if target == math.inf and not self.pump.unopened and self.ledger.store_drops():
                target = find_target()
                self.pump.ask_for(self.ring.tail)
            return self.ring.progress.settled >= target or (
                may_hand_over and target < math.inf and self.pump.is_handed_over
            )

        done = self._wait_until(is_done, deadline)
        PROCESS.review_guard()
        self.reports.deliver()
        return done

    def _wait_until(self, is_done: Callable[[], bool], deadline: float) -> bool:
        def is_over() -> bool:
            with LOCK:
                return is_done() or self._stopped or monotonic() >= deadline

        if self.ring.is_open and not self._stopped:
            with LOCK:
                self.wake()
            if self._thread in (None, threading.current_thread()):  # an exiting process may start no thread
                with self._turn:
                    self.pump.step(0)
                    while not is_over():
                        self.pump.step(deadline)
        with self._progress:
            self._progress.wait_for(is_over, min(deadline - monotonic(), threading.TIMEOUT_MAX))
            return is_done()

    def stop(self) -> None:
        self._stopped = True
        with self._progress:  # which frees the lock, also if a signal's handler has come in the midst of `emit`
            if self._thread and self._thread is not threading.current_thread():
                self.pump.bell.ring()
                self._progress.wait_for(lambda: not self._thread, _FAREWELL_SECONDS)
            self.abandon()
        PROCESS.review_guard()

    def abandon(self) -> None:
        """Closes the file and the sockets, or a child's copies of them, and sends nothing."""
        self._stopped = True
        self.pump.close()
        self.ledger.close()

    def _run(self) -> None:
        try:
            while not self._stopped:
                self._step()
                with self._progress:
                    self._progress.notify_all()
                self.reports.deliver()
        finally:
            with self._progress:
                self._thread = None
                self._progress.notify_all()

    def _step(self) -> None:
        with self._turn:
            try:
                self.pump.step(math.inf)
                PROCESS.review_guard()
            except Exception as error:  # such as a lack of memory
                sleep(TICK)
                with contextlib.suppress(Exception):
                    self.reports.add("connection", f"the pump starts again after {error!r}")
                    self.pump.start_over()
