"""Tells when a worker of `multiprocessing.Pool` takes and ends a task. See journal/pools-of-processes.md."""

import multiprocessing.pool
import pickle
import sys
import threading
import traceback
from collections.abc import Callable
from typing import Any

_NO_MORE = {pickle.dumps(None, protocol) for protocol in range(pickle.HIGHEST_PROTOCOL + 1)}


def around_each_task(before: Callable[[], None], after: Callable[[], None]) -> bool:
    """Returns whether this is such a worker, and has no task. It changes only its own ends of the pool's queues."""
    process: Any = multiprocessing.current_process()
    if process._target is not multiprocessing.pool.worker:  # type: ignore[attr-defined]
        return False
    reader, writer = process._args[0]._reader, process._args[1]._writer
    receive, send = reader.recv_bytes, writer.send_bytes

    def receive_task() -> bytes:
        task: bytes = receive()
        if not any(task == last for last in _NO_MORE):
            before()
        return task

    def send_result(result: bytes) -> None:
        after()
        send(result)

    reader.recv_bytes, writer.send_bytes = receive_task, send_result
    frames = traceback.walk_stack(sys._current_frames().get(threading.main_thread().ident or 0))
    return not any(frame.f_code is process._target.__code__ and frame.f_locals.get("task") for frame, _ in frames)
