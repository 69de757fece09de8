"""Makes a flow the current one in a `with` block."""

from __future__ import annotations

import contextlib
import dis
import itertools
import sys
import weakref
from collections.abc import Callable, Iterator
from inspect import CO_ASYNC_GENERATOR
from types import FrameType

from ._flow import ABANDONED, BLOCKS, CURRENT, Flow, current_flow

_ENTERING = {"__enter__", "__aenter__"}

_generator_of: Callable[[FrameType], object] | None = None
with contextlib.suppress(ImportError, AttributeError):  # an interpreter may lack ctypes or its symbols
    import ctypes

    _generator_of = ctypes.PYFUNCTYPE(ctypes.py_object, ctypes.py_object)(("PyFrame_GetGenerator", ctypes.pythonapi))


class Scope:
    """A generator shares its caller's context, so blocks can end out of order, or in another context.

    A block takes along the later ones of generators that are suspended, and leaves those whose code is running.
    """

    def __init__(self, flow: Flow | None) -> None:
        self._flow = flow
        self._owner: FrameType | None = None
        self._outside: Flow | None = None
        self._generators: dict[weakref.ref[object], FrameType] = {}
        """The owner, if that is an asynchronous generator, and those that were reading it."""
        self._left_by: weakref.ref[object] | None = None
        """The task that has let go of the owner."""

    def __enter__(self) -> None:
        self._owner = next(frame for frame in _callers() if not _enters_for_another(frame) or not frame.f_back)
        if _generator_of:
            frames = itertools.takewhile(lambda up: up.f_code.co_flags & CO_ASYNC_GENERATOR, _callers(self._owner))
            self._generators = {weakref.ref(_generator_of(frame), self._abandon): frame for frame in frames}
        self._outside = current_flow()
        BLOCKS.set((*(block for block in BLOCKS.get() if block[0]._owner), (self, CURRENT.get())))
        CURRENT.set(self._flow)

    def _abandon(self, generator: weakref.ref[object]) -> None:
        """asyncio is about to copy this context for the generator's cleanup, so the block can't simply end in it."""
        frame, blocks = self._generators.pop(generator, None), dict(BLOCKS.get())
        if frame and _is_suspended(frame) and self in blocks and self._flow:
            if frame is self._owner and (task := _task()):
                self._left_by = weakref.ref(task)
            may_return = {CURRENT.get(), *blocks.values()}
            earlier = ABANDONED.get().items()
            ABANDONED.set({flow: scope for flow, scope in earlier if flow in may_return} | {self._flow: self})

    def flow_once_abandoned(self) -> Flow | None:
        """The block's flow is for its generator's own code. Work that may be on either side can't be sure of it."""
        if self._owner and self._owner in _callers():
            return self._flow
        has_left = self._left_by and (task := _task()) and self._left_by() is task
        return self._outside if has_left or not self._outside else self._flow  # which an outer flow follows

    def __exit__(self, *_: object) -> None:
        self._owner, self._generators, blocks = None, {}, BLOCKS.get()
        for at, (scope, outside) in enumerate(blocks):
            if scope is self:
                kept = blocks[:at]
                for later, _flow in blocks[at + 1 :]:
                    if later._owner and later._owner in _callers():
                        kept, outside = (*kept, (later, outside)), later._flow
                BLOCKS.set(kept)
                CURRENT.set(outside)


def _is_suspended(frame: FrameType) -> bool:
    return dis.opname[frame.f_code.co_code[frame.f_lasti]] in ("YIELD_VALUE", "RESUME")


def _task() -> object:
    with contextlib.suppress(KeyError, RuntimeError):
        return sys.modules["asyncio"].current_task()
    return None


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
