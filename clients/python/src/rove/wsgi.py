"""Middleware for Flask, Django and any other WSGI application."""

import io
from collections.abc import Callable, Iterable, Iterator
from typing import Any, BinaryIO, TypeVar

from ._client import Client
from ._fields import OWN, Fields
from ._flow import CURRENT, Flow
from ._reading import Reading
from ._serving import MARKER, Serving

__all__ = ["Middleware"]

_T = TypeVar("_T")
_Headers = list[tuple[str, str]]
_Write = Callable[[bytes], object]
_StartResponse = Callable[..., _Write]


class Middleware:
    """Runs each request in a flow that follows the caller's events. The response's header carries that flow back.

    Put it outermost, so that it sees every answer: `app.wsgi_app = Middleware(app.wsgi_app, client)`.
    """

    def __init__(self, app: Callable[[dict[str, Any], Any], Iterable[bytes]], client: Client) -> None:
        self.app = app
        self._client = client

    def __call__(self, environ: dict[str, Any], start_response: _StartResponse) -> Iterable[bytes]:
        if MARKER in environ and CURRENT.get():
            return self.app(environ, start_response)
        request = Fields({n[5:].replace("_", "-").lower(): v for n, v in environ.items() if n.startswith("HTTP_")})
        serving = Serving(self._client, request, environ.get("REMOTE_ADDR") or "", environ.get("REQUEST_METHOD", "GET"))
        environ[MARKER] = True
        if serving.upload:
            environ["wsgi.input"] = _Input(environ["wsgi.input"], serving.upload, environ.get("CONTENT_LENGTH"))
        response = _Response(serving, start_response)
        try:
            body = response.run(lambda: self.app(environ, response.start))
        except BaseException:
            serving.close()
            raise
        return response.wrap(body, environ.get("wsgi.file_wrapper"))


class _Response:
    """A server sends a header only with the first chunk, so this hands it over then, when more is known."""

    def __init__(self, serving: Serving, start_response: _StartResponse) -> None:
        self._serving = serving
        self._start_response = start_response
        self._flow: Flow | None = serving.flow
        self._head: tuple[str, _Headers, Any] | None = None
        self._write: _Write | None = None
        self._body: Iterable[bytes] = ()

    def run(self, work: Callable[[], _T]) -> _T:
        """A generator that yields inside a flow of its own goes on in that one."""
        outside = CURRENT.set(self._flow)
        try:
            return work()
        finally:
            self._flow = CURRENT.get()
            CURRENT.reset(outside)

    def start(self, status: str, headers: _Headers, exc_info: Any = None) -> _Write:
        if not exc_info:
            self._release(whole=False)  # the server refuses a second call
        self._head = status, headers, exc_info
        if self._write:
            self._release(whole=False)
        return self.write

    def write(self, chunk: bytes) -> object:
        self._count(chunk)
        assert self._write
        return self._write(chunk)

    def _count(self, chunk: bytes) -> None:
        self._release(whole=self._stated_length() == str(len(chunk)))
        self._serving.wrote(len(chunk))

    def _stated_length(self) -> str:
        return Fields.of(self._head[1])["content-length"] if self._head else ""

    def _release(self, whole: bool) -> None:
        if self._head:
            (status, headers, exc_info), self._head = self._head, None
            own = self._serving.stamp(Fields.of(headers), whole)
            headers = [field for field in headers if field[0].lower() not in OWN] + own
            self._write = self._start_response(status, headers, *([exc_info] if exc_info else []))

    def wrap(self, body: Iterable[bytes], file_wrapper: object) -> Iterable[bytes]:
        """A body that is already made stays as it is, so that the server can still count it or send it as a file."""
        self._body = body
        is_file = isinstance(file_wrapper, type) and isinstance(body, file_wrapper) and self._stated_length()
        if self._write or not ((is_file and _is_plain(body)) or isinstance(body, list | tuple)):
            return self
        self._release(whole=True)
        self._serving.close()
        return body

    def __iter__(self) -> Iterator[bytes]:
        chunks = self.run(lambda: iter(self._body))
        while (chunk := self.run(lambda: next(chunks, None))) is not None:
            self._count(chunk)
            yield chunk
        self._release(whole=True)
        self._serving.end()

    def close(self) -> None:
        try:
            if hasattr(self._body, "close"):
                self.run(self._body.close)
        finally:
            self._serving.close()


def _is_plain(wrapper: object) -> bool:
    """Whether a server's wrapper has a file whose reads run none of the application's code."""
    file = getattr(wrapper, "filelike", None) or getattr(wrapper, "file", None)
    if type(file) in (io.BufferedReader, io.BufferedRandom):
        file = getattr(file, "raw", None)
    return type(file) in (io.FileIO, io.BytesIO)


class _Input(io.BufferedIOBase):
    """A request's body, counted."""

    def __init__(self, stream: BinaryIO, reading: Reading, stated_length: str | None) -> None:
        self._stream = stream
        self._reading = reading
        self._stated_length = stated_length

    def _count(self, data: bytes, ended: bool) -> bytes:
        self._reading.size += len(data)
        if ended or str(self._reading.size) == self._stated_length:
            self._reading.finish()
        return data

    def read(self, size: int | None = -1) -> bytes:
        if size is None or size < 0:
            return self._count(self._stream.read(), ended=True)
        data = self._stream.read(size)
        return self._count(data, ended=size > 0 and not data)

    def readline(self, size: int | None = -1) -> bytes:
        data = self._stream.readline(-1 if size is None else size)
        return self._count(data, ended=size != 0 and not data)

    def read1(self, size: int = -1) -> bytes:
        data = getattr(self._stream, "read1", self._stream.read)(io.DEFAULT_BUFFER_SIZE if size < 0 else size)
        return self._count(data, ended=size != 0 and not data)

    def readable(self) -> bool:
        return True
