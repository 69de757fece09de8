"""Puts off the default effect of SIGTERM until the last events are sent. See journal/last-events-at-sigterm.md.

No handler in Python is involved, so the program still sees the default, and its own handler simply replaces all this.
`faulthandler` catches the signal and writes to a socket, which wakes a thread. It then calls the handler before it,
which is C's `alarm`. That takes the signal's number for seconds, and so ends a process in which no thread can run.
The bytes stay in the socket as the record of the signal, which the program can't erase as it can the alarm.
"""

import contextlib
import ctypes
import faulthandler
import operator
import os
import select
import signal
import socket
import sys
import time
from collections.abc import Callable
from functools import partial

from ._threads import holding_sigterm, start_thread

_TERM = int(signal.SIGTERM)
_get_handler = partial(ctypes.PYFUNCTYPE(ctypes.c_void_p, ctypes.c_int)(("PyOS_getsig", ctypes.pythonapi)), _TERM)
_set_handler = partial(
    ctypes.PYFUNCTYPE(ctypes.c_void_p, ctypes.c_int, ctypes.c_void_p)(("PyOS_setsig", ctypes.pythonapi)), _TERM
)
_sigaction = partial(ctypes.pythonapi.sigaction, _TERM)
_ALARM = ctypes.cast(ctypes.pythonapi.alarm, ctypes.c_void_p).value
_PASS_SENDER = socket.SO_PASSCRED
"""Tells our signal from that of a child that was forked in C. Where it is lacking, the signal is left alone."""
_LOOKS, _LOOK_SECONDS = 1000, 0.001


class _Action(ctypes.Structure):
    """Linux's `struct sigaction`."""

    _fields_ = (
        ("handler", ctypes.c_void_p),
        ("mask", ctypes.c_char * 128),
        ("flags", ctypes.c_int),
        ("restorer", ctypes.c_void_p),
    )


class Sigterm:
    def __init__(self, leave: Callable[[], None]) -> None:
        """`leave` must end with a call of `stand_down`."""
        self._leave = leave
        self._sockets: tuple[socket.socket, ...] = ()
        self._handler: int | None = None
        self._action = _Action()
        self._is_held = False

    def stand_by(self) -> None:
        """Does nothing if the signal is handled or ignored, which for the first process is the default."""
        if _get_handler() or os.getpid() == 1:
            return
        with contextlib.suppress(OSError, RuntimeError):  # there may be no socket or thread to be had
            if not self._sockets:
                heard, bell = socket.socketpair()
                heard.setblocking(True)
                heard.setsockopt(socket.SOL_SOCKET, _PASS_SENDER, True)
                bell.setblocking(False)
                start_thread("signal", partial(self._listen, heard))
                self._sockets = heard, bell
            register = partial(faulthandler.register, _TERM, self._sockets[1].fileno(), all_threads=False, chain=True)
            if not (self._handler and self._reinstall(register)):
                self._install(register)

    def _install(self, register: Callable[[], object]) -> None:
        """A signal that came between these steps would be lost, so this thread holds it back."""
        with holding_sigterm():
            if _if_unhandled(
                partial(faulthandler.unregister, _TERM),
                partial(_set_handler, _ALARM),
                register,
                partial(_sigaction, None, ctypes.byref(self._action)),
            ):
                self._handler = self._action.handler

    def _reinstall(self, register: Callable[[], object]) -> bool:
        """Takes one system call, so no thread can lose a signal. Returns False if the program has unregistered it."""
        results = _if_unhandled(register, _get_handler, partial(_sigaction, ctypes.byref(self._action), None))
        if any(results):  # only a new registration sets a handler, and that one does not lead to the alarm
            _set_handler(None)
            return False
        return True

    def _listen(self, heard: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while ringer := _first_ringer(heard):
                if ringer == os.getpid():
                    self._leave()
                    time.sleep(_LOOK_SECONDS)
                else:
                    heard.recv(1)

    def stand_down(self) -> None:
        """Restores the default, and obeys any signal that has come."""
        if self._handler:  # as in `stand_by`, with no bytecode between the check and the change; False is the default
            is_replaced = map(partial(operator.ne, self._handler), map(operator.call, [_get_handler]))
            list(map(_set_handler, filter(operator.not_, is_replaced)))
        if self._sockets and _has_rung(self._sockets[0]):
            _obey()

    def before_fork(self) -> None:
        """Holds the signal back, since the child's would ring the parent's socket."""
        self._is_held = bool(self._sockets) and _TERM not in signal.pthread_sigmask(signal.SIG_BLOCK, [_TERM])

    def after_fork(self) -> None:
        if self._is_held:
            signal.pthread_sigmask(signal.SIG_UNBLOCK, [_TERM])

    def forked(self) -> None:
        self.stand_down()
        for end in self._sockets:
            end.close()
        self._sockets = ()


def _if_unhandled(*steps: Callable[[], object]) -> list[object]:
    """No bytecode runs between the check and the last step, so no thread can set a handler of its own meanwhile."""
    results: list[object] = []
    check_and_run: list[Callable[[], object]] = [_get_handler, partial(results.extend, map(operator.call, steps))]
    any(map(operator.call, check_and_run))
    return results


def _first_ringer(heard: socket.socket, flags: int = 0) -> int:
    """The process that wrote the next byte, or 0 at the end."""
    _, credentials, _, _ = heard.recvmsg(1, socket.CMSG_SPACE(12), socket.MSG_PEEK | flags)
    return int.from_bytes(credentials[0][2][:4], sys.byteorder) if credentials else 0


def _has_rung(heard: socket.socket) -> bool:
    """Whether this process has. A child's bytes may be ahead of its own, until the listener has dropped them."""
    with contextlib.suppress(OSError):
        for _ in range(_LOOKS):
            if not _is_readable(heard):
                break
            if _first_ringer(heard, socket.MSG_DONTWAIT) == os.getpid():
                return True
            time.sleep(_LOOK_SECONDS)
    return False


def _is_readable(end: socket.socket) -> bool:
    poll = select.poll()
    poll.register(end, select.POLLIN)
    return any(events & select.POLLIN for _, events in poll.poll(0))


def _obey() -> None:
    while True:  # `faulthandler` puts its handler back as that returns
        _set_handler(None)
        os.kill(os.getpid(), _TERM)
        time.sleep(_LOOK_SECONDS)
