"""Tells whose copy of a context has a right to the block of an abandoned asynchronous generator.

A copy from after the `break` equals one from before it, so the tasks are listed at that moment.
See journal/bugs/abandoned-generator-kept-its-flow.md.
"""

import contextlib
import gc
import inspect
import sys
import weakref
from contextvars import Context, ContextVar
from types import FrameType
from typing import Any

from ._flow import BLOCKS

_INHERITED: ContextVar[tuple[object, ...]] = ContextVar("rove.inherited", default=())
"""The scopes to which a context has a right. It passes from an heir to the work that the heir starts."""


class Heirs:
    """The tasks that had a block before its reader let go of the generator, and the task that closes that.

    The collector may call `note` within a `ContextVar.set`, where another would crash Python 3.11.
    So contexts are marked later, by the event loop.
    """

    def __init__(self) -> None:
        self._tasks: weakref.WeakSet[Any] | None = None

    def note(self, scope: object, reader: Any, owner: FrameType) -> None:
        loop = reader.get_loop()
        with contextlib.suppress(RuntimeError):  # the loop is closed
            if self._tasks is None:
                self._tasks = weakref.WeakSet()
                own, tasks = _context_of(reader), sys.modules["asyncio"].all_tasks(loop)
                self._tasks.update(
                    it for it in tasks if (context := _context_of(it)) is not own and _has(context, scope)
                )
            # In two turns of the loop, asyncio has made the task that closes the generator, and has yet to run it.
            loop.call_soon_threadsafe(loop.call_soon, self._mark, scope, owner, context=Context())

    def forget(self) -> None:
        """The reader has turned out to go on with the generator."""
        self._tasks = None

    def lack(self, scope: object) -> bool:
        """Whether the running code may have got the block after its reader let go."""
        tasks = self._tasks
        return tasks is not None and scope not in _INHERITED.get() and current_task() not in tasks

    def _mark(self, scope: object, owner: FrameType) -> None:
        for task in sys.modules["asyncio"].all_tasks():
            if task in (self._tasks or ()) or _closes(task, owner):
                context = _context_of(task)
                kept = (it for it in context.get(_INHERITED, ()) if it is not scope and _has(context, it))
                with contextlib.suppress(RuntimeError):  # another thread is in that context
                    context.run(_INHERITED.set, (*kept, scope))


def current_task() -> Any:
    try:
        return sys.modules["asyncio"].current_task()
    except RuntimeError:
        return None


def _has(context: Context, scope: object) -> bool:
    return any(block[0] is scope for block in context.get(BLOCKS, ()))


def _context_of(task: Any) -> Context:
    if hasattr(task, "get_context"):  # since Python 3.12
        context: Context = task.get_context()
        return context
    found = getattr(task, "_context", None), *gc.get_referents(task), Context()
    return next(it for it in found if isinstance(it, Context))


def _closes(task: Any, owner: FrameType) -> bool:
    work = task.get_coro()
    parts = gc.get_referents(work) if type(work).__name__ == "async_generator_athrow" else ()
    return any(inspect.isasyncgen(it) and getattr(it, "ag_frame", None) is owner for it in parts)
