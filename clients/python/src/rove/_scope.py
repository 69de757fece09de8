"""Makes a flow the current one in a `with` block, and says which that is."""

from __future__ import annotations

import contextlib
import functools
import inspect
import sys
import weakref
from collections.abc import Callable, Iterator
from types import FrameType
from typing import Any

from ._flow import BLOCKS, CURRENT, Flow
from ._heirs import Heirs, current_task
from ._threads import LOCK

_ENTERING = {"__enter__", "__aenter__"}


class Scope:
    """A generator shares its caller's context, so blocks can end out of order, or in another context.

    A block takes along the later ones of generators that are suspended, and leaves those whose code is running.
    """

    def __init__(self, flow: Flow | None) -> None:
        self._flow = flow
        self._owner: FrameType | None = None
        self._generators: list[weakref.ref[Any]] = []
        """The asynchronous one that has the block, if any, and then those that were reading that one."""

    def __enter__(self) -> None:
        outside = current()  # which sees to any abandoned block before this one hides it
        self._owner = next(frame for frame in _callers() if not _enters_for_another(frame) or not frame.f_back)
        if _is_async_generator(self._owner):
            with contextlib.suppress(ImportError, AttributeError, KeyError, RuntimeError, TypeError):  # not asyncio's
                self._task = weakref.ref(sys.modules["asyncio"].current_task())
                self._watch_generators(outside)
        BLOCKS.set((*(block for block in BLOCKS.get() if block[0]._owner), (self, CURRENT.get())))
        CURRENT.set(self._flow)

    def _watch_generators(self, outside: Flow | None) -> None:
        self._heirs, this = Heirs(), weakref.ref(self)
        with LOCK:
            self._shared = outside.inner() if outside else None
            """The past that work has whether or not it is in the block."""

        def on_free(_: object) -> None:
            if scope := this():
                scope._note_heirs()

        frames = filter(_is_async_generator, _callers(self._owner))
        self._generators = [weakref.ref(_generator_getter()(frame), on_free) for frame in frames]

    def _note_heirs(self) -> None:
        """From now on, the reader may pass on a block that it has left."""
        if (owner := self._owner) and (reader := self._task()) and not reader.done():
            self._heirs.note(self, reader, owner)

    def __exit__(self, *_: object) -> None:
        if self._generators and self._is_in_its_task():
            self._heirs.forget()
        elif self._generators:
            self._note_heirs()
        self._owner = None
        self._leave()

    def _leave(self) -> None:
        blocks = BLOCKS.get()
        for at, (scope, outside) in enumerate(blocks):
            if scope is self:
                kept = blocks[:at]
                for later, _flow in blocks[at + 1 :]:
                    if later._owner and later._owner in _callers():
                        kept, outside = (*kept, (later, outside)), later._flow
                BLOCKS.set(kept)
                CURRENT.set(outside)

    def _flow_for_reader(self) -> Flow | None:
        """asyncio closes an abandoned generator later, and in another task. So its reader must notice by itself."""
        generator, *readers = (ref() for ref in self._generators)
        if self._owner and generator and all(readers):
            return self._flow
        is_own_code = any(frame is self._owner for frame in _callers())
        if not self._is_in_its_task():
            if not is_own_code and self._heirs.lack(self):
                CURRENT.set(self._stand_in())
            return CURRENT.get()
        if not (is_own_code or (self._owner and generator)):
            self._leave()
            return current()
        if is_own_code or any(it is generator for frame in _callers() for it in frame.f_locals.values()):
            self._heirs.forget()
            return self._flow
        return self._stand_in()  # only a reader is gone, and nothing shows whether that had the last reference

    def _stand_in(self) -> Flow | None:
        """Has only the past outside all the blocks that the running code may have left."""
        others = (scope for scope, _ in BLOCKS.get()[:-1] if scope._generators and scope._heirs.lack(scope))
        with LOCK:
            flows: list[Flow | None] = [it._flow and it._flow.stand_in(it._shared) for it in (*others, self)]
        return flows[0]

    def _is_in_its_task(self) -> bool:
        return (task := current_task()) is not None and task is self._task()


def current() -> Flow | None:
    if (blocks := BLOCKS.get()) and (scope := blocks[-1][0])._generators and scope._flow is CURRENT.get():
        flow: Flow | None = scope._flow_for_reader()
        return flow
    return CURRENT.get()


@functools.cache
def _generator_getter() -> Callable[[FrameType], Any]:
    import ctypes

    return ctypes.PYFUNCTYPE(ctypes.py_object, ctypes.py_object)(("PyFrame_GetGenerator", ctypes.pythonapi))


def _is_async_generator(frame: FrameType) -> bool:
    return bool(frame.f_code.co_flags & inspect.CO_ASYNC_GENERATOR)


def _callers(frame: FrameType | None = None) -> Iterator[FrameType]:
    frame = frame or sys._getframe()
    while frame:
        if frame.f_globals is not globals():
            yield frame
        frame = frame.f_back


def _enters_for_another(frame: FrameType) -> bool:
    """Whether it is part of a context manager, whose block is further up."""
    is_contextlib = any(near and near.f_globals is vars(contextlib) for near in (frame, frame.f_back))
    return is_contextlib or frame.f_code.co_name in _ENTERING
