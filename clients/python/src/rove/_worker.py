"""Tells when a worker of `multiprocessing.Pool` is between tasks. See journal/pools-of-processes.md.

The pool ends its workers with SIGTERM. A worker should first send its events, while a task that has none and is
stuck must end at once.
"""

import multiprocessing.pool
import signal
from collections.abc import Callable
from multiprocessing.reduction import ForkingPickler
from typing import Any

_LOOK_SECONDS = 0.25
_NO_MORE_TASKS = bytes(ForkingPickler.dumps(None))


def watch_tasks(on_task: Callable[[], None], on_result: Callable[[], None]) -> bool:
    """Returns whether this is such a worker. It changes only the worker's own ends of the pool's two queues."""
    process: Any = multiprocessing.current_process()
    if process._target is not multiprocessing.pool.worker:  # type: ignore[attr-defined]
        return False
    tasks, results = process._args[:2]
    receive, send = tasks._reader.recv_bytes, results._writer.send_bytes

    def receive_task() -> object:
        _wait(tasks._reader.poll)
        if (task := receive()) != _NO_MORE_TASKS:
            on_task()
        return task

    def send_result(result: bytes) -> None:
        on_result()
        send(result)

    tasks._reader.recv_bytes, results._writer.send_bytes, tasks._rlock = receive_task, send_result, _Turn(tasks._rlock)
    return True


def _wait(until: Callable[..., bool]) -> None:
    """A signal that comes just before a wait does not interrupt it, and the program's handler would then never run."""
    while not until(timeout=_LOOK_SECONDS if callable(signal.getsignal(signal.SIGTERM)) else None):
        pass


class _Turn:
    """The lock at which idle workers queue."""

    def __init__(self, lock: Any) -> None:
        self._lock = lock

    def __enter__(self) -> None:
        _wait(self._lock.acquire)

    def __exit__(self, *_: object) -> None:
        self._lock.release()
