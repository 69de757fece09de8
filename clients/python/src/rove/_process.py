"""What all clients of a process share: one lock, and what happens when it forks or exits."""

import atexit
import contextlib
import os
import signal
import sys
import threading
import time
from typing import Protocol

from ._family import FAMILY
from ._reports import IN_HOOK
from ._threads import LOCK as LOCK
from ._threads import NATIVE, handler_of, uwsgi_forbids_threads
from ._uvicorn import Uvicorn

EXIT_SECONDS = 10.0
"""How long a process waits for its last events, in all."""


class Resident(Protocol):
    def renew(self) -> None:
        """Starts afresh in a child, and leaves all that is under way to the parent."""

    def recover(self) -> None:
        """Goes on without the threads that the interpreter has stopped."""

    def leave(self, timeout: float) -> bool:
        """Sends what is left, and returns whether that was in time."""

    def flush(self, timeout: float) -> bool:
        """Returns whether all so far was sent in time."""

    def is_settled(self) -> bool:
        """Whether no event awaits an answer."""


class Process:
    """Once the last chance to send has come, each `emit` sends by itself. So none returns with its event in doubt."""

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
        self._sees_tasks = self._in_task = False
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
            self._flush()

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
                    in_time = resident.leave(self._patience)
                except SystemExit:  # from the program's handler, since a pool also signals a worker that is exiting
                    in_time = resident.leave(self._patience)
                if not in_time:
                    self._patience = 0
        finally:
            self._in_leave = was_in_leave
            if self._sigterm and last_chance and not was_in_leave:
                self._sigterm.stand_down()
            self._leaving.release()

    def guard_events(self) -> None:
        """Sees to it that a SIGTERM with no handler waits for the events that are unsent."""
        self.uvicorn.watch()
        if self._sigterm and not (self._has_left or self._task_may_hang()):
            self._sigterm.stand_by()

    def expose_task(self) -> None:
        """Lets SIGTERM end a pool's task at once if that loses nothing, since the task may get stuck in C."""
        if self._sigterm and self._in_task:
            with LOCK:
                is_idle = all(resident.is_settled() for resident in self.residents)
                if self._in_task and not self._in_leave and (is_idle or self._task_may_hang()):
                    self._sigterm.stand_down()

    def _task_may_hang(self) -> bool:
        """Whether the alarm that backs a postponed SIGTERM would leave a stuck task alive, and its pool waiting."""
        return self._in_task and handler_of(signal.SIGALRM) != signal.SIG_DFL

    def watch_multiprocessing(self) -> None:
        """Its children skip `atexit`. They run its own finalizers, which each forgets as it starts."""
        if self._watched == FAMILY.spawned or self._has_left or "multiprocessing.util" not in sys.modules:
            return
        self._watched = FAMILY.spawned
        from multiprocessing import current_process, parent_process, util

        def watch(process: Process) -> None:
            if FAMILY.in_pool and current_process().daemon and not process._sees_tasks:
                # A handler that exits on the pool's one signal can skip the finalizers or this hook, but not both.
                with contextlib.suppress(AttributeError, RuntimeError):
                    threading._register_atexit(process.leave)  # type: ignore[attr-defined]
                with contextlib.suppress(AttributeError):
                    from ._worker import watch_tasks

                    if watch_tasks(process._begin_task, process._end_task):
                        process._sees_tasks = True
                        process._begin_task()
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
        self._in_task = True
        self.expose_task()

    def _end_task(self) -> None:
        with LOCK:
            self._in_task = False
            self.guard_events()
        if not self._sigterm:
            self._flush()

    def _flush(self) -> None:
        """Serves a process that may have no later chance. It does not wait each time in an outage."""
        is_patient = time.monotonic() >= self._impatient_until
        if is_patient and not all(resident.flush(EXIT_SECONDS) for resident in list(self.residents)):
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
