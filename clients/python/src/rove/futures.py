"""Executors whose tasks share the flow that submits them."""

import concurrent.futures
from collections.abc import Callable
from typing import ParamSpec, TypeVar

from ._carried import carry

P = ParamSpec("P")
T = TypeVar("T")


class _Carrying(concurrent.futures.Executor):
    def submit(self, fn: Callable[P, T], /, *args: P.args, **kwargs: P.kwargs) -> concurrent.futures.Future[T]:
        return super().submit(carry(fn), *args, **kwargs)


class ThreadPoolExecutor(_Carrying, concurrent.futures.ThreadPoolExecutor):
    """A task runs in its submitter's flow."""


class ProcessPoolExecutor(_Carrying, concurrent.futures.ProcessPoolExecutor):
    """A task follows its submitter's flow, which follows the task before its future is done."""
