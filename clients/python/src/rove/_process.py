"""What all clients of a process share: one lock, and what happens when it forks or exits."""

import atexit
import contextlib
import os
import signal
import sys
import threading
import time
from collections.abc import Callable
from typing import TYPE_CHECKING, Protocol

from ._family import FAMILY
from ._reports import IN_HOOK
from ._threads import LOCK as LOCK
from ._threads import NATIVE, handler_of, uwsgi_forbids_threads
from ._uvicorn import Uvicorn

if TYPE_CHECKING:
    from ._sender import Sender

EXIT_SECONDS = 10.0
"""How long a process waits for its last events, in all."""


class Resident(Protocol):
    def renew(self) -> None:
        """Starts afresh in a child, and leaves all that is under way to the parent."""

    def recover(self) -> None:
        """Goes on without the threads that the interpreter has stopped."""

    def leave(self, timeout: float, for_good: bool) -> bool:
        """Sees to what is left, and returns whether that was in time."""

    @property
    def sender(self) -> "Sender": ...


class Process:
    """Once the last chance to send has come, an `emit` whose ring has no drainer sends by itself."""

    def __init__(self) -> None:
        self.residents: set[Resident] = set()
        self.uvicorn = Uvicorn(lambda: self.leave(last_chance=False))
        self._sigterm = None
        with contextlib.suppress(ImportError, AttributeError):  # an interpreter may lack ctypes or its symbols
            from ._sigterm import Sigterm

            self._sigterm = Sigterm(self.leave)
        self._begin()

    def _begin(self) -> None:
        self._pid = self._renewed_in = os.getpid()
        self._leaving = threading.RLock()
        self._in_leave = self._has_left = self._is_alone = False
        self._patience = EXIT_SECONDS
        self._impatient_until = 0.0
        self._watched: bool | None = None
        """Whether the process knew that it was spawned when multiprocessing was last watched."""
        self._is_guarded = False
        self.awaits_task = False
        """This is a pool's worker, which the pool may end at any moment with nothing amiss."""
        self._was_threadless = uwsgi_forbids_threads()

    def notice_fork(self, forks_again: bool = False) -> None:
        """A server may fork in C, and run none of Python's hooks."""
        if self._pid != os.getpid():
            self._forked(forks_again)

    def after_emit(self) -> None:
        """The caller does not hold the lock."""
        if self._has_left and not IN_HOOK.get():  # or else an `on_error` that emits would never end
            self.leave()
        elif self._was_threadless and uwsgi_forbids_threads() and not IN_HOOK.get():
            self._secure(lambda sender: sender.leave(EXIT_SECONDS, for_good=False))

    def before_emit(self) -> None:
        self.notice_fork()
        if sys.is_finalizing() and not self._is_alone:  # the other threads have stopped, with any locks that they held
            self._is_alone, self._in_leave, self._leaving = True, False, threading.RLock()
            if LOCK.acquire(blocking=False):
                LOCK.release()
            else:
                LOCK._at_fork_reinit()  # type: ignore[attr-defined]
            NATIVE.renew()
            for resident in self.residents:
                resident.recover()

    def leave(self, last_chance: bool = True) -> None:
        if not self._leaving.acquire(timeout=2 * EXIT_SECONDS):
            return
        was_in_leave, self._in_leave = self._in_leave, True  # a signal's handler may emit in the midst of it
        try:
            self._has_left |= last_chance
            for resident in [] if was_in_leave else list(self.residents):
                try:
                    in_time = resident.leave(self._patience, self._has_left)
                except SystemExit:  # from the program's handler, since a pool also signals a worker that is exiting
                    in_time = resident.leave(self._patience, self._has_left)
                if not in_time:
                    self._patience = 0
        finally:
            self._in_leave = was_in_leave
            if self._sigterm and last_chance and not was_in_leave:
                self._sigterm.stand_down()
            self._leaving.release()

    def guard(self) -> None:
        """Sees to it that a SIGTERM with no handler waits for the events that no drainer reads."""
        self.uvicorn.watch()
        # The alarm that backs a postponed SIGTERM would leave such a pool's stuck task alive.
        may_hang = FAMILY.in_pool and handler_of(signal.SIGALRM) != signal.SIG_DFL
        if self._sigterm and not (self._has_left or may_hang):
            self._is_guarded = True
            self._sigterm.stand_by()

    def review_guard(self) -> None:
        with LOCK:
            if any(resident.sender.is_at_risk for resident in self.residents):
                self.guard()
            elif self._sigterm and self._is_guarded and not self._in_leave:
                self._is_guarded = False
                self._sigterm.stand_down()

    def watch_multiprocessing(self) -> None:
        """Its children skip `atexit`. They run its own finalizers, which each forgets as it starts."""
        if self._watched == FAMILY.spawned or self._has_left or "multiprocessing.util" not in sys.modules:
            return
        self._watched = FAMILY.spawned
        from multiprocessing import current_process, parent_process, util

        def watch(process: Process) -> None:
            if FAMILY.in_pool and current_process().daemon:
                # A handler that exits on the pool's one signal can skip the finalizers or this hook, but not both.
                with contextlib.suppress(AttributeError, RuntimeError):
                    threading._register_atexit(process.leave)  # type: ignore[attr-defined]
                with contextlib.suppress(AttributeError):
                    from ._worker import around_each_task

                    process.awaits_task = around_each_task(process._begin_task, process._end_task)
            util.Finalize(None, process._leave_child, exitpriority=-1000)

        util.register_after_fork(self, watch)
        if parent_process():
            watch(self)
            if util.is_exiting():  # its first event is from a thread that has outlived the finalizers
                self._leave_after_threads()

    def _leave_child(self) -> None:
        self.leave(last_chance=not self._leave_after_threads())

    def _leave_after_threads(self) -> bool:
        """Before Python 3.13, a child runs its finalizers before it joins its threads. Returns whether it has any."""

        def others() -> list[threading.Thread]:
            awaited = (thread for thread in threading.enumerate() if not thread.daemon and thread.name != "rove-exit")
            return [thread for thread in awaited if thread.is_alive() and thread is not threading.main_thread()]

        def outlive() -> None:
            while threads := others():
                threads[0].join()
            self.leave()

        if not others():
            return False
        try:
            threading.Thread(target=outlive, name="rove-exit", daemon=False).start()
        except RuntimeError:
            self._has_left = True
        return True

    def _begin_task(self) -> None:
        self.awaits_task = False
        self.review_guard()

    def _end_task(self) -> None:
        """The pool may end its worker next. With no guard, the parent then delivers the rings that are in files."""
        self.awaits_task = True
        self.review_guard()
        if not self._is_guarded:
            self._secure(lambda sender: not sender.ring.in_memory or sender.flush(EXIT_SECONDS))

    def _secure(self, deliver: Callable[["Sender"], bool]) -> None:
        """Serves a process that may have no later chance. It does not wait each time in an outage."""
        senders = [resident.sender for resident in self.residents] if time.monotonic() >= self._impatient_until else []
        if not all(map(deliver, senders)):
            self._impatient_until = time.monotonic() + 10 * EXIT_SECONDS

    def before_fork(self) -> None:
        self.notice_fork(forks_again=True)
        NATIVE.pause()
        LOCK.acquire()
        FAMILY.look_around()  # the child inherits the ancestors that this process knows
        if self._sigterm:
            self._sigterm.before_fork()

    def after_fork(self) -> None:
        with contextlib.suppress(RuntimeError):  # it was stuck
            NATIVE.tls.release()
        try:
            self.notice_fork()
            if self._sigterm:
                self._sigterm.after_fork()
            with LOCK:
                for resident in self.residents:
                    resident.sender.expect_orphan()
        finally:
            with contextlib.suppress(RuntimeError):  # uWSGI can run this hook alone
                LOCK.release()

    def _forked(self, forks_again: bool) -> None:
        with LOCK:
            if self._renewed_in == os.getpid():  # by another thread, or further up in this one
                return
            self._renewed_in = os.getpid()
            if self._sigterm:
                self._sigterm.forked()
            NATIVE.renew()
            for resident in self.residents:
                resident.renew()
            FAMILY.forked(forks_again)
            self._begin()


class _ExitHook:
    """`atexit` lets go of its hooks once it has run them all, also those that were registered before this one."""

    def __init__(self) -> None:
        self._ran_in = 0

    def __call__(self) -> None:
        self._ran_in = os.getpid()
        PROCESS.notice_fork()
        PROCESS.leave(last_chance=sys.implementation.name != "cpython")

    def __del__(self) -> None:
        if self._ran_in and self._ran_in == os.getpid():
            PROCESS.leave()


PROCESS = Process()
atexit.register(_ExitHook())
if sys.platform != "win32":
    os.register_at_fork(
        before=PROCESS.before_fork, after_in_parent=PROCESS.after_fork, after_in_child=PROCESS.after_fork
    )
