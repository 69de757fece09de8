"""A line to a drainer, on a socket that never blocks. Only the pump uses it."""

import contextlib
import functools
import os
import socket
import ssl
from collections import deque
from collections.abc import Callable, Generator, Iterator
from concurrent.futures import Future
from selectors import EVENT_READ, EVENT_WRITE
from time import monotonic
from typing import Any, Self
from urllib.parse import SplitResult

from ._frames import Kind, encode_frame, take_frames
from ._orphans import Orphan
from ._settings import Settings, port_of
from ._threads import NATIVE, start_thread

_CHUNK_BYTES = 64 << 10
"""A larger buffer would be mapped and unmapped at each read."""
_MAX_HEAD_BYTES = 64 << 10
_WOULD_BLOCK = BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError

_default_tls = functools.cache(ssl.create_default_context)


class Line:
    """Its calls raise OSError or Malformed once it is of no more use."""

    def __init__(self) -> None:
        self.socket: socket.socket | None = None
        self.is_open = False
        self.index: int | None = None
        """Which of the URLs was dialled, if one was."""
        self.host = ""
        self.orphan: Orphan | None = None
        """The dead neighbour's ring that it is for, if any."""
        self.waited: float | None = None
        """How long an answer has been owed."""
        self.patience = 0.0
        self.sent = self.room = self.want = 0
        """Positions in the ring."""
        self.unwritten = 0
        """Counts the bytes that the socket has yet to take."""
        self._input = bytearray()
        self._frames: list[bytes] = []
        self._output: deque[memoryview] = deque()
        self._awaited = 0
        self._dial: Iterator[int] = iter(())

    @classmethod
    def accept(cls, listener: "socket.socket") -> Self:
        line = cls()
        line.socket, line.is_open, line._awaited = listener.accept()[0], True, EVENT_READ
        line.socket.setblocking(False)
        return line

    @classmethod
    def dial(cls, settings: Settings, index: int, patience: float, wake: Callable[[], None]) -> Self:
        line, url = cls(), settings.nodes[index]
        line.index, line.host, line.waited, line.patience = index, url.netloc.rpartition("@")[2], 0, patience
        line._dial = line._open(settings, url, wake)
        return line

    @property
    def events(self) -> int:
        """What to wait for on the socket."""
        return self._awaited | (EVENT_WRITE if self.unwritten else 0)

    def connect(self) -> bool:
        """Goes on dialling, and returns whether the line is open."""
        try:
            self._awaited = next(self._dial)
        except StopIteration:
            self.is_open = True
        return self.is_open

    def _open(self, settings: Settings, url: SplitResult, wake: Callable[[], None]) -> Iterator[int]:
        lookup = _look_up(url.hostname or "", port_of(url), wake)
        while not lookup.done():
            yield 0
        plain = yield from self._connect(lookup.result())
        if url.scheme == "https":
            with NATIVE.tls:
                tls = settings.tls or _default_tls()
                self.socket = tls.wrap_socket(plain, server_hostname=url.hostname, do_handshake_on_connect=False)
            yield from _shake_hands(self.socket)
        self._write(self._request(url, settings.bearer))
        while b"\r\n\r\n" not in self._input and len(self._input) < _MAX_HEAD_BYTES:
            self.flush()
            yield EVENT_READ
            self._fill()
        self._take_answer()

    def _connect(self, addresses: list[Any]) -> Generator[int, None, "socket.socket"]:
        """Gives each of a name's addresses an equal share of the time."""
        failure: OSError = TimeoutError("it did not answer in time")
        for family, kind, protocol, _, address in addresses:
            deadline = monotonic() + self.patience / len(addresses)
            try:
                attempt = self.socket = socket.socket(family, kind, protocol)
                attempt.setblocking(False)
                attempt.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                with contextlib.suppress(BlockingIOError):
                    attempt.connect(address)
                while monotonic() < deadline:
                    yield EVENT_WRITE
                    if code := attempt.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
                        raise OSError(code, os.strerror(code))
                    with contextlib.suppress(OSError):  # it is still connecting
                        attempt.getpeername()
                        return attempt
            except OSError as error:
                failure = error
            self.close()
        raise failure

    def _request(self, url: SplitResult, bearer: str) -> bytes:
        lines = [
            f"GET {url.path.rstrip('/')}/v1/stream HTTP/1.1",
            f"Host: {self.host}",
            "Connection: Upgrade",
            "Upgrade: rove-ring/1",
            *([f"Authorization: Bearer {bearer}"] if bearer else []),
        ]
        return "\r\n".join([*lines, "", ""]).encode()

    def _take_answer(self) -> None:
        head, _, self._input = self._input.partition(b"\r\n\r\n")
        status = head.decode("latin-1").partition(" ")[2][:3]
        if status != "101":
            advice = "; if it is of an earlier release, upgrade the nodes first" * (status == "400")
            body = self._input[:512].decode(errors="replace").strip()
            raise ConnectionError(f"it answered {status}: {body!r}{advice}")

    def _fill(self) -> None:
        assert self.socket
        with NATIVE.tls, contextlib.suppress(*_WOULD_BLOCK):
            data = self.socket.recv(_CHUNK_BYTES)  # more than a TLS record, so nothing is left where no poll sees it
            if not data:
                raise ConnectionError("it closed the line")
            self._input += data

    def read(self, readable: bool) -> Iterator[tuple[int, bytes]]:
        if readable:
            self._fill()
        return take_frames(self._input)

    def write(self, kind: Kind, payload: bytes = b"") -> None:
        """Adds a frame to those that `flush` sends."""
        self._write(encode_frame(kind, payload))

    def _write(self, data: bytes) -> None:
        self._frames.append(data)
        self.unwritten += len(data)

    def flush(self) -> None:
        assert self.socket
        if self._frames:  # in one piece, since each system call can cost a wait for the interpreter
            self._output.append(memoryview(b"".join(self._frames)))
            self._frames.clear()
        with NATIVE.tls, contextlib.suppress(*_WOULD_BLOCK):
            while self._output:
                sent = self.socket.send(self._output[0])
                self.unwritten -= sent
                if rest := self._output.popleft()[sent:]:
                    self._output.appendleft(rest)

    def close(self) -> None:
        if self.socket:
            self.socket.close()


def _look_up(host: str, port: int, wake: Callable[[], None]) -> Future[list[Any]]:
    """Has a thread of its own, so that a slow resolver holds no open line up."""
    addresses: Future[list[Any]] = Future()

    def run() -> None:
        with NATIVE.tls:  # so that none begins during a fork
            NATIVE.lookups[addresses] = monotonic()
        try:
            addresses.set_result(socket.getaddrinfo(host, port, type=socket.SOCK_STREAM))
        except OSError as error:
            addresses.set_exception(error)
        NATIVE.lookups.pop(addresses, None)
        wake()

    try:
        start_thread("lookup", run)
    except RuntimeError:
        run()
    return addresses


def _shake_hands(secure: ssl.SSLSocket) -> Iterator[int]:
    while True:
        try:
            with NATIVE.tls:
                return secure.do_handshake()
        except ssl.SSLWantReadError:
            yield EVENT_READ
        except ssl.SSLWantWriteError:
            yield EVENT_WRITE
