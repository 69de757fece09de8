"""Makes a flow the current one in a `with` block."""

from __future__ import annotations

import contextlib
import sys
from collections.abc import Iterator
from types import FrameType

from ._flow import BLOCKS, CURRENT, Flow

_ENTERING = {"__enter__", "__aenter__"}


class Scope:
    """A generator shares its caller's context, so blocks can end out of order, or in another context.

    A block takes along the later ones of generators that are suspended, and leaves those whose code is running.
    """

    def __init__(self, flow: Flow | None) -> None:
        self._flow = flow
        self._owner: FrameType | None = None

    def __enter__(self) -> None:
        self._owner = next(frame for frame in _callers() if not _enters_for_another(frame) or not frame.f_back)
        BLOCKS.set((*(block for block in BLOCKS.get() if block[0]._owner), (self, CURRENT.get())))
        CURRENT.set(self._flow)

    def __exit__(self, *_: object) -> None:
        self._owner, blocks = None, BLOCKS.get()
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
