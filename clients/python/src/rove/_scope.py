"""Makes a flow the current one in a `with` block."""

from __future__ import annotations

import contextlib
import sys
import weakref
from collections.abc import Callable, Iterator
from inspect import CO_ASYNC_GENERATOR, CO_GENERATOR
from types import FrameType

from ._flow import BLOCKS, CURRENT, Flow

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
        self._generators: list[weakref.ref[object]] = []

    def __enter__(self) -> None:
        self._owner = next(frame for frame in _callers() if not _enters_for_another(frame) or not frame.f_back)
        BLOCKS.set((*(block for block in BLOCKS.get() if block[0]._owner), (self, CURRENT.get())))
        CURRENT.set(self._flow)
        if _generator_of and self._owner.f_code.co_flags & (CO_GENERATOR | CO_ASYNC_GENERATOR):
            # An asynchronous one that is abandoned is closed in another task, which can't end the block in this one.
            frames = (frame for frame in _callers() if frame.f_code.co_flags & CO_ASYNC_GENERATOR)
            self._generators = [weakref.ref(_generator_of(frame), self.__exit__) for frame in frames]

    def __exit__(self, *_: object) -> None:
        self._owner, self._generators, blocks = None, [], BLOCKS.get()
        for at, (scope, outside) in enumerate(blocks):
            if scope is self:
                kept = blocks[:at]
                for later, _flow in blocks[at + 1 :]:
                    if later._owner and later._owner in _callers():
                        kept, outside = (*kept, (later, outside)), later._flow
                BLOCKS.set(kept)
                CURRENT.set(outside)


def _callers() -> Iterator[FrameType]:
    frame: FrameType | None = sys._getframe()
    while frame:
        if frame.f_globals is not globals():
            yield frame
        frame = frame.f_back


def _enters_for_another(frame: FrameType) -> bool:
    """Whether it is part of a context manager, whose block is further up."""
    is_contextlib = any(near and near.f_globals is vars(contextlib) for near in (frame, frame.f_back))
    return is_contextlib or frame.f_code.co_name in _ENTERING
