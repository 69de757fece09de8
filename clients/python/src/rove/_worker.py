"""Tells when a worker of `multiprocessing.Pool` has done a task. See journal/pools-of-processes.md."""

import multiprocessing.pool
from collections.abc import Callable
from typing import Any


def before_each_result(action: Callable[[], None]) -> None:
    """Does nothing unless this is such a worker. It changes only the worker's own end of the pool's queue."""
    process: Any = multiprocessing.current_process()
    if process._target is multiprocessing.pool.worker:  # type: ignore[attr-defined]
        writer = process._args[1]._writer
        send = writer.send_bytes

        def send_result(result: bytes) -> None:
            action()
            send(result)

        writer.send_bytes = send_result
