"""Takes a flow to another thread, or to a pool's worker and back."""

import functools
import itertools
import pickle
import threading
import weakref
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, Generic, ParamSpec, Self, TypeVar

from ._carrier import Carrier, origin_of_message
from ._family import FAMILY
from ._flow import NO_ORIGIN, Flow, run_in
from ._process import LOCK, PROCESS
from ._scope import current
from ._token import EMPTY, FORGOTTEN, LOST, Entries, Token, join_all

P = ParamSpec("P")
T = TypeVar("T")

_numbers = itertools.count()
_number_of: weakref.WeakKeyDictionary[Flow, int] = weakref.WeakKeyDictionary()
_awaiting: weakref.WeakValueDictionary[int, Flow] = weakref.WeakValueDictionary()
_unsent: "weakref.WeakSet[TaskEnded]" = weakref.WeakSet()
"""The results so far of a worker's chunk of tasks. The pool drops them if a later one fails."""
_results: "weakref.WeakSet[TaskEnded]" = weakref.WeakSet()
"""Those and the ones that are being pickled, which all fail together."""


def carry(work: Callable[P, T]) -> Callable[P, T]:
    """Ties a function to the current flow, as the task of a thread or of a pool of processes.

    Write `pool.submit(rove.carry(charge), order)`. The flow follows the task by the time that it has a result.
    """
    return _Carried(work)


class _Carried(Generic[P, T]):
    """Pools pickle their tasks and results, and that is when tokens are taken and given."""

    def __init__(self, work: Callable[P, T]) -> None:
        functools.update_wrapper(self, work)
        self._work, self._flow = work, current()
        self._on_main_thread = threading.current_thread() is threading.main_thread()

    def __call__(self, /, *args: P.args, **kwargs: P.kwargs) -> T:
        return run_in(self._flow, self._work, *args, **kwargs)

    def __copy__(self, _: object = None) -> Self:
        return self

    __deepcopy__ = __copy__

    def __reduce__(self) -> tuple[object, ...]:
        from multiprocessing.context import get_spawning_popen

        with LOCK:
            FAMILY.look_around()
            is_whole = self._on_main_thread and not (FAMILY.in_pool or FAMILY.may_serve or FAMILY.spawned)
            is_whole &= not any(carrier.has_had_flows for carrier in _carriers())
            token = _past(self._flow or Flow(NO_ORIGIN, _spill, EMPTY if is_whole else LOST))
            if get_spawning_popen():
                return _inherit, (self._work, token)
            return _Task, (self._work, token, [_number(flow) for flow in self._flow.outwards()] if self._flow else [])


def _inherit(work: Callable[..., T], token: Token) -> Callable[..., T]:
    """What a process starts with gives no result, so its events are marked in the parent, as after a fork."""
    return run_in(Flow(NO_ORIGIN, _spill, token), carry, work)


@dataclass
class _Task:
    """What a worker gets."""

    work: Callable[..., object]
    token: Token
    flows: list[int]
    """The flow that awaits the result, and then those around it, which may outlive it."""

    def __call__(self, /, *args: object, **kwargs: object) -> object:
        from multiprocessing import current_process

        with LOCK:
            flow = Flow(origin_of_message(), _spill, self.token)
        try:
            return self._end(flow, run_in(flow, self.work, *args, **kwargs))
        except BaseException as error:
            if current_process().daemon and not isinstance(error, Exception):
                raise  # this ends a worker of multiprocessing.Pool, while an executor's passes it on
            with LOCK:
                flow.absorb(join_all([EMPTY, *(ended.args[1] for ended in _unsent if ended.args[2] == self.flows)]))
            raise self._end(flow, error) from error

    def _end(self, flow: Flow, result: object) -> "TaskEnded":
        with LOCK:
            _unsent.add(ended := TaskEnded(result, _past(flow), self.flows))
            _results.add(ended)
            return ended


class TaskEnded(Exception):
    """Unpickling gives its token to the flow, and leaves the task's own value or exception."""

    def __str__(self) -> str:
        return "rove passes the exception above on"

    def __reduce__(self) -> tuple[Any, ...]:
        from multiprocessing.reduction import ForkingPickler

        with LOCK:
            _unsent.discard(self)
        result, token, flows = self.args
        try:
            return _arrive, (bytes(ForkingPickler.dumps(result)), token, flows)
        except BaseException:
            with LOCK:  # the submitter gets an error, and no token
                for ended in _results:
                    if ended.args[2] == flows:
                        FAMILY.mark_all(ended.args[1], NO_ORIGIN)
            raise


def _arrive(result: bytes, token: Token, flows: list[int]) -> object:
    with LOCK:
        if flow := next(filter(None, map(_awaiting.get, flows)), None):
            flow.absorb(token)
        elif not flows:
            for carrier in _carriers():
                carrier.follow(None, token)
    return pickle.loads(result)


def _number(flow: Flow) -> int:
    number = _number_of.setdefault(flow, next(_numbers))
    _awaiting[number] = flow
    return number


def _carriers() -> list[Carrier]:
    return [resident for resident in PROCESS.residents if isinstance(resident, Carrier)]


def _past(flow: Flow) -> Token:
    FAMILY.look_around()
    return join_all([carrier.past(flow) for carrier in _carriers()] or [FAMILY.add_to_token(flow.token(), flow.origin)])


def _spill(token: Token) -> Entries:
    return next((carrier.spill(token) for carrier in _carriers()), FORGOTTEN)
