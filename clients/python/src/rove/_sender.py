"""Chooses a node and keeps a link to it, in a thread of its own. With nothing to do, it does not wake."""

import contextlib
import math
import random
import secrets
import selectors
import threading
from time import monotonic, sleep

from ._bell import Bell
from ._bytes import Malformed
from ._connection import Connection
from ._ledger import Ledger
from ._link import ANSWER_LIMIT, MIN_TIMEOUT, TICK, Link
from ._notes import Notes, OpenNote
from ._process import LOCK, PROCESS
from ._reports import Reports
from ._settings import Settings
from ._threads import start_thread

_MIN_PAUSE, _MAX_PAUSE = 0.02, 1.0
"""Between failed rounds of the nodes."""
_MIN_RETURN, _MAX_RETURN = 2.0, 60.0
"""Between attempts to go back to the first node."""
_STORE_SECONDS = 1.0
"""How long the notes of ended calls wait to be stored together."""

# Unlike epoll, these keep no state in the kernel, which a fork would share.
_Selector = getattr(selectors, "PollSelector", selectors.SelectSelector)
_jitter = random.SystemRandom()  # which leaves the program's seeded numbers alone


class Sender:
    """All that a client has in one process. A child gets a new one, with a new name."""

    def __init__(self, settings: Settings) -> None:
        self.reports = Reports(settings.on_error)
        self.notes = Notes((settings.name and f"{settings.name[:20]}.") + secrets.token_urlsafe(6), self.wake)
        self.ledger = Ledger(settings, self.notes, self.reports)
        self.unopened: list[OpenNote] = []
        """The notes of sealed tokens that wait for the cluster's secret."""
        self._settings = settings
        self._progress = threading.Condition(LOCK)
        self._bell: Bell | None = None
        self._thread: threading.Thread | None = None
        self._turn = threading.RLock()  # whoever holds it may use the sockets
        self._stopped = False
        self._link: Link | None = None
        self._dials: list[Connection] = []
        self._next_index = 0
        self._failures = 0  # since a node last acknowledged anything
        self._return_after = _MIN_RETURN
        self._dial_at = self._return_at = 0.0
        self._tick_at = self._store_at = math.inf

    def wake(self) -> None:
        """Has the thread look at the ledger soon. The caller holds the lock."""
        PROCESS.watch_multiprocessing()
        if self.ledger.unsent or self.notes.active:  # the program may have restored SIGTERM's default at any time
            PROCESS.guard_events()
        if self._thread and self._bell:
            self._bell.ring_soon()
        elif not self._stopped:
            with contextlib.suppress(OSError, RuntimeError):  # the next call tries again, and a flush needs no thread
                self._start()

    def _start(self) -> None:
        bell = self._bell = self._bell or Bell()
        bell.start()
        self._thread = start_thread("sender", lambda: self._run(bell))

    def recover(self) -> None:
        """Follows the end of all other threads, which may have come in the midst of a step."""
        self._thread, self._turn, self._stopped = None, threading.RLock(), self.ledger.closed
        self._start_over()

    def _start_over(self) -> None:
        self._end_dials()
        if self._link:
            self._end_link(farewell=False)

    def flush(self, timeout: float) -> bool:
        """Returns whether all events and ended calls so far were accounted for in time."""
        deadline = monotonic() + timeout
        with LOCK:
            flush = self.ledger.begin_flush()

        def is_over() -> bool:
            with LOCK:
                return self.ledger.is_flushed(flush) or self._stopped or monotonic() >= deadline

        try:
            while not is_over():
                with LOCK:
                    self.wake()
                bell = self._bell = self._bell or Bell()
                bell.ring()
                if self._thread in (None, threading.current_thread()):  # an exiting process may start no thread
                    with self._turn:
                        while not is_over():
                            self._step(bell, deadline)
                with self._progress:
                    self._progress.wait_for(is_over, min(deadline - monotonic(), threading.TIMEOUT_MAX))
        finally:
            with LOCK:
                self.ledger.flushes.remove(flush)
                flushed = self.ledger.is_flushed(flush)
        PROCESS.expose_task()
        self.reports.deliver()
        return flushed

    def hang_up(self, for_good: bool) -> None:
        """Ends the streams. A node that gets no farewell counts its stream as one that may have lost events."""
        stopped, self._stopped = self._stopped or for_good, True
        try:
            if self._bell:
                self._bell.ring()
            if self._thread and self._thread is not threading.current_thread():
                with self._progress:  # which frees the lock, also if a signal's handler has come in the midst of `emit`
                    self._progress.wait_for(lambda: not self._thread, ANSWER_LIMIT)
            if self._turn.acquire(timeout=ANSWER_LIMIT):  # a thread that is stuck must not keep the process from ending
                try:
                    self._close_sockets()
                finally:
                    self._turn.release()
        finally:
            with LOCK:
                self._stopped, self._dial_at = stopped, 0
                if stopped:
                    self.ledger.close()

    def _close_sockets(self) -> None:
        self._end_dials()
        if self._link:
            self._end_link(farewell=self.ledger.counts.buffered == 0 and not self.ledger.busy)
        with LOCK:
            if self._bell:
                self._bell.close()
            self._bell = None

    def abandon(self) -> None:
        """Closes a child's copies of the sockets, and sends nothing on them."""
        self._stopped = True
        for connection in self._connections():
            connection.close()
        if self._bell:
            self._bell.close()

    def _connections(self) -> list[Connection]:
        return [*self._dials, *([self._link.connection] if self._link else [])]

    def _run(self, bell: Bell) -> None:
        try:
            while not self._stopped:
                with self._turn:
                    self._step(bell, math.inf)
                self.reports.deliver()
        finally:
            with self._progress:
                self._thread = None
                self._progress.notify_all()

    def _step(self, bell: Bell, deadline: float) -> None:
        try:
            self._try_step(bell, deadline)
        except Exception as error:  # such as a lack of memory
            if threading.current_thread() is not self._thread:
                raise
            sleep(TICK)
            with contextlib.suppress(Exception):
                self.reports.add("connection", f"the sender starts again after {error!r}")
                self._start_over()

    def _try_step(self, bell: Bell, deadline: float) -> None:
        ready = self._wait(bell, deadline)
        try:
            if self._link:
                self._link.receive(self._link.connection in ready)
            self._keep_time(monotonic())
            self._seek_node(monotonic())
            if self._link:
                self._link.send()
        except (OSError, Malformed) as error:
            assert self._link
            self._complain(self._link.connection, error)
            self._end_link(farewell=False)
        PROCESS.expose_task()
        if self.ledger.flushes:
            with self._progress:
                self._progress.notify_all()

    def _wait(self, bell: Bell, deadline: float) -> list[object]:
        """Returns the connections that can be read."""
        now = monotonic()
        if self._dials or self.ledger.busy or (self._link and (self._link.busy or self._link.failing)):
            self._tick_at = min(self._tick_at, now + TICK)
        with LOCK:
            if self.notes.active:
                self._store_at = min(self._store_at, now + _STORE_SECONDS)
        deadline = min(deadline, self._tick_at, self._store_at, self._dial_at if self._needs_node else math.inf)
        with _Selector() as selector:
            selector.register(bell.socket, selectors.EVENT_READ, bell)
            for connection in self._connections():
                if connection.socket and connection.events:
                    selector.register(connection.socket, connection.events, connection)
            found = selector.select(None if deadline == math.inf else deadline - now)
        ready = [key.data for key, events in found if events & selectors.EVENT_READ]
        if bell in ready:
            bell.hush()
        return ready

    def _keep_time(self, now: float) -> None:
        ticks, stores = now >= self._tick_at, now >= self._store_at
        with LOCK:
            if ticks:
                self._tick_at = math.inf
                if self._link:
                    self._link.tick(now)
            if stores or self.notes.urgent:
                self._store_at = math.inf
                self.notes.end_frame()
            frames = self.notes.take_frames()
            if stores and self.notes.unended and self._link and not frames and not self.ledger.busy:
                frames = [self.notes.probe]  # which shows whether the node still passes questions on
            self.ledger.queue_notes(frames)
        expiring = ticks and not self._link
        while expiring:
            with LOCK:
                expiring = self.ledger.expire_one(now)

    @property
    def _needs_node(self) -> bool:
        """Even with nothing to send, a client may have questions to answer, or lack the secret for sealed tokens."""
        if self._link:
            return self._link.failing
        return self.ledger.busy or self.notes.calls > 0 or self._settings.sealer.awaits_secret

    def _seek_node(self, now: float) -> None:
        """Tries one more node each second. A failing link goes on meanwhile, since perhaps only some keys stall."""
        assert self._bell
        link = self._link
        if self._needs_node and now >= self._dial_at:
            self._dials.append(Connection(self._settings, self._next_index, self._bell.ring))
            self._next_index = (self._next_index + 1) % len(self._settings.nodes)
            self._dial_at = now + MIN_TIMEOUT
        elif link and link.connection.index > 0 and link.busy and not self._dials and now >= self._return_at:
            self._dials.append(Connection(self._settings, 0, self._bell.ring))
            self._return_at = now + self._return_after
        for connection in list(self._dials):
            try:
                if not connection.dial():
                    continue
            except (OSError, Malformed) as error:
                self._dials.remove(connection)
                connection.close()
                if self._needs_node:
                    self._complain(connection, error)
                    self._count_failure()
            else:
                self._dials.remove(connection)
                self._adopt(connection, now)
                return

    def _adopt(self, connection: Connection, now: float) -> None:
        self._end_dials()
        if self._link:
            if self._link.failing:
                self._complain(self._link.connection, "it has stopped acknowledging events")
            else:
                self._return_after = min(2 * self._return_after, _MAX_RETURN)
            self._end_link(farewell=True)
        timeout = min(MIN_TIMEOUT * 2**self._failed_rounds, ANSWER_LIMIT)
        self._link = Link(connection, self.ledger, self._settings, timeout)
        self._next_index = (connection.index + 1) % len(self._settings.nodes)
        self._return_at = now + self._return_after
        with LOCK:
            self.ledger.hello = connection.hello
            self.ledger.counts.connects += 1
            self.ledger.queue_filters()
            self._settings.sealer.take_cluster_secret(connection.secret)
            if self.unopened:
                while self.unopened:
                    self.unopened.pop().end()
                self.notes.end_frame()
                self.ledger.queue_notes(self.notes.take_frames(), awaited=True)  # their events may refer to these
        self._link.receive(readable=False)

    def _end_dials(self) -> None:
        while self._dials:
            self._dials.pop().close(farewell=True)

    def _end_link(self, farewell: bool) -> None:
        assert self._link
        link, self._link = self._link, None
        link.connection.close(farewell)
        link.put_back()
        if link.acknowledged:
            self._failures = 0
        if link.connection.index == 0 and monotonic() - link.opened_at > _MAX_RETURN:
            self._return_after = _MIN_RETURN
        self._count_failure()

    def _complain(self, connection: Connection, cause: object) -> None:
        self.reports.add("connection", f"node {connection.host}: {cause}")

    @property
    def _failed_rounds(self) -> int:
        return min(self._failures // len(self._settings.nodes), 10)

    def _count_failure(self) -> None:
        self._failures += 1
        self._dial_at = monotonic()
        if self._failures % len(self._settings.nodes) == 0:
            self._dial_at += min(_MIN_PAUSE * 2 ** (self._failed_rounds - 1), _MAX_PAUSE) * _jitter.uniform(0.5, 1)
