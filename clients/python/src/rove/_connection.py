"""A stream to a node, on a socket that never blocks. Only the sender's thread uses it."""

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
from typing import Any

from ._bytes import Malformed
from ._frames import Hello, Kind, decode_hello, encode_frame, take_frames
from ._settings import Settings
from ._threads import NATIVE, start_thread

_DIAL_SECONDS = 5.0
_CHUNK_BYTES = 256 << 10
_MAX_HEAD_BYTES = 64 << 10
_WOULD_BLOCK = BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError

_default_tls = functools.cache(ssl.create_default_context)


class Connection:
    """Its calls raise OSError or Malformed once the stream is of no more use."""

    def __init__(self, settings: Settings, index: int, wake: Callable[[], None]) -> None:
        self.index = index
        self.url = settings.nodes[index]
        self.socket: socket.socket | None = None
        self.hello = Hello()
        self.secret = ""
        self.unwritten = 0
        """Counts the bytes that the socket has yet to take."""
        self._deadline = monotonic() + _DIAL_SECONDS
        self._input = bytearray()
        self._frames: list[bytes] = []
        self._output: deque[memoryview] = deque()
        self._awaited = 0
        self._dial = self._open(settings, wake)

    @property
    def events(self) -> int:
        """What to wait for on the socket."""
        return self._awaited | (EVENT_WRITE if self.unwritten else 0)

    def dial(self) -> bool:
        """Goes on opening the stream, and returns whether the node has said hello."""
        try:
            self._awaited = next(self._dial)
        except StopIteration:
            return True
        if monotonic() > self._deadline:
            raise TimeoutError("it did not answer in time")
        return False

    def _open(self, settings: Settings, wake: Callable[[], None]) -> Iterator[int]:
        secure = self.url.scheme == "https"
        lookup = _look_up(self.url.hostname or "", self.url.port or (443 if secure else 80), wake)
        while not lookup.done():
            yield 0
        plain = yield from self._connect(lookup.result())
        if secure:
            with NATIVE.tls:
                tls = settings.tls or _default_tls()
                self.socket = tls.wrap_socket(plain, server_hostname=self.url.hostname, do_handshake_on_connect=False)
            yield from _shake_hands(self.socket)
        self._write(self._request(settings.bearer))
        while b"\r\n\r\n" not in self._input and len(self._input) < _MAX_HEAD_BYTES:
            self.flush()
            yield EVENT_READ
            self._fill()
        self._take_answer()
        while not (frame := next(take_frames(self._input), None)):
            yield EVENT_READ
            self._fill()
        if frame[0] != Kind.HELLO:
            raise Malformed
        self.hello = decode_hello(frame[1])

    def _connect(self, addresses: list[Any]) -> Generator[int, None, "socket.socket"]:
        """Gives each of a name's addresses an equal share of the time."""
        failure: OSError = TimeoutError("it did not answer in time")
        for family, kind, protocol, _, address in addresses:
            deadline = monotonic() + _DIAL_SECONDS / len(addresses)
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

    def _request(self, bearer: str) -> bytes:
        lines = [
            f"GET {self.url.path.rstrip('/')}/v1/stream HTTP/1.1",
            f"Host: {self.host}",
            "Connection: Upgrade",
            "Upgrade: rove-stream/1",
            "Rove-Notes: 1",
            *([f"Authorization: Bearer {bearer}"] if bearer else []),
        ]
        return "\r\n".join([*lines, "", ""]).encode()

    @property
    def host(self) -> str:
        return self.url.netloc.rpartition("@")[2]

    def _take_answer(self) -> None:
        head, _, self._input = self._input.partition(b"\r\n\r\n")
        first, *lines = head.decode("latin-1").split("\r\n")
        status = first.partition(" ")[2][:3]
        if status != "101":
            raise ConnectionError(f"it answered {status}: {self._input[:512].decode(errors='replace').strip()!r}")
        fields = {name.lower(): value.strip() for name, _, value in (line.partition(":") for line in lines)}
        if "rove-notes" not in fields:
            raise ConnectionError("it is of an earlier release: upgrade the nodes first")
        self.secret = fields.get("rove-context-secret", "")

    def _fill(self) -> None:
        assert self.socket
        with NATIVE.tls, contextlib.suppress(*_WOULD_BLOCK):
            data = self.socket.recv(_CHUNK_BYTES)  # more than a TLS record, so nothing is left where no poll sees it
            if not data:
                raise ConnectionError("it closed the stream")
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

    def close(self, farewell: bool = False) -> None:
        """The farewell tells the node that no event is lost with the stream. Without it, nothing is sent."""
        if farewell and self.socket and self._awaited == EVENT_READ:
            with contextlib.suppress(OSError):
                self.write(Kind.FAREWELL)
                self.flush()
                self._fill()  # or else closing resets the connection
        if self.socket:
            self.socket.close()


def _look_up(host: str, port: int, wake: Callable[[], None]) -> Future[list[Any]]:
    """Has a thread of its own, so that a slow resolver holds no open stream up."""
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
