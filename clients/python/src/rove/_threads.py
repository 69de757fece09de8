"""Starts the client's threads, and keeps a fork from catching one of them with a lock that the child would need."""

import _thread
import contextlib
import functools
import itertools
import operator
import os
import signal
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, wait
from types import BuiltinFunctionType
from typing import Any

LOCK = threading.RLock()
"""Guards all flows, notes and rings. Nobody waits, uses the network or runs the program's code while holding it.

It is reentrant, since a signal's handler or a finalizer can run in the midst of anything.
"""

_TRY_LOCK: tuple[Callable[[], object], ...] = functools.partial(LOCK.acquire, False), LOCK.release


def await_lock() -> None:
    """Lets the lock's holder finish. To block on the lock would take it without the interpreter, and start a convoy.

    No bytecode runs between the two calls of a try, so no signal's handler can raise while it has the lock.
    """
    while not list(itertools.takewhile(bool, map(operator.call, _TRY_LOCK))):
        time.sleep(0)


handler_of: Callable[[int], object] = sys.modules["_signal"].getsignal
"""`signal.getsignal` without its look-up in an enum, which can run the handler's `repr`."""

_TLS_SECONDS = 5.0
_LOOKUP_SECONDS = 0.25
"""An older lookup is waiting for the network, and holds no lock."""


def uwsgi_forbids_threads() -> bool:
    """Its master forks with none of Python's hooks, so a thread that then held the interpreter would hang the worker.

    Before 2.0.27, an idle worker lets no other thread run unless an option says so.
    """
    uwsgi: Any = sys.modules.get("uwsgi")
    if not hasattr(uwsgi, "worker_id"):
        return False
    return not uwsgi.has_threads or (uwsgi.worker_id() == 0 and uwsgi.masterpid() in (0, os.getpid()))


@contextlib.contextmanager
def holding_sigterm() -> Iterator[None]:
    """Blocks the signal in this thread meanwhile, and in those that it starts."""
    mask = signal.pthread_sigmask(signal.SIG_BLOCK, [])
    try:
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
        yield
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)


def start_thread(job: str, work: Callable[[], object]) -> threading.Thread:
    """Raises RuntimeError if the process can have no more threads."""
    if sys.is_finalizing() or uwsgi_forbids_threads():
        raise RuntimeError("rove: no thread may start now")

    def run() -> None:
        # A signal that came to this thread would not wake the program's. A green thread shares that one's mask.
        if sys.platform != "win32" and threading.get_native_id() != starter:
            signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
        work()

    starter, thread = threading.get_native_id(), threading.Thread(target=run, name=f"rove-{job}", daemon=True)
    # In a thread that has yet to run Python, `faulthandler` leaves no record of a signal.
    has_own_mask = sys.platform != "win32" and isinstance(_thread.start_new_thread, BuiltinFunctionType)
    with holding_sigterm() if has_own_mask else contextlib.nullcontext():
        thread.start()
    return thread


class Native:
    """OpenSSL and the resolver have locks of their own, which a fork copies as they are."""

    def __init__(self) -> None:
        self.renew()

    def renew(self) -> None:
        self.tls = threading.RLock()
        """Is held over each call of OpenSSL, none of which waits for the network."""
        self.lookups: dict[Future[Any], float] = {}
        """Those under way, with the times at which they began."""

    def pause(self) -> None:
        """Takes `tls`, unless that is stuck."""
        self.tls.acquire(timeout=_TLS_SECONDS)
        for lookup, began in self.lookups.copy().items():
            wait([lookup], began + _LOOKUP_SECONDS - time.monotonic())


NATIVE = Native()
