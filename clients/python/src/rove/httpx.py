"""Transports for httpx: `httpx.Client(transport=rove.httpx.Transport(client))`."""

import contextlib
import weakref
from collections.abc import AsyncIterator, Iterator
from typing import Any

import httpx

from ._client import Client
from ._exchange import Exchange
from ._fields import OWN, Fields
from ._reading import Reading

__all__ = ["AsyncTransport", "Transport"]


class Transport(httpx.BaseTransport):
    """Each request carries the current flow's past, and each response adds to that flow.

    httpx gives a client's `verify`, `limits`, `http2` and proxies only to its own transport, so set those on `base`.
    """

    def __init__(self, client: Client, base: httpx.BaseTransport | None = None) -> None:
        self._client = client
        self._base = base or httpx.HTTPTransport()

    def handle_request(self, request: httpx.Request) -> httpx.Response:
        with _exchange(self._client, request) as (exchange, stamped):
            return _take(exchange, self._base.handle_request(stamped))

    def close(self) -> None:
        self._base.close()


class AsyncTransport(httpx.AsyncBaseTransport):
    """`Transport` for an `httpx.AsyncClient`."""

    def __init__(self, client: Client, base: httpx.AsyncBaseTransport | None = None) -> None:
        self._client = client
        self._base = base or httpx.AsyncHTTPTransport()

    async def handle_async_request(self, request: httpx.Request) -> httpx.Response:
        with _exchange(self._client, request) as (exchange, stamped):
            return _take(exchange, await self._base.handle_async_request(stamped))

    async def aclose(self) -> None:
        await self._base.aclose()


@contextlib.contextmanager
def _exchange(client: Client, request: httpx.Request) -> Iterator[tuple[Exchange, httpx.Request]]:
    """It stamps a copy, since a redirect or a retry starts from the original."""
    streams = not isinstance(request.stream, httpx.ByteStream)
    hosts = request.extensions.setdefault("rove.hosts", set())
    exchange = Exchange(client, str(request.url), Fields.of(request.headers), streams, hosts)
    headers = [field for field in request.headers.raw if field[0].decode().lower() not in (*OWN, *exchange.fields)]
    headers += [(name.encode(), value.encode(request.headers.encoding)) for name, value in exchange.fields.items()]
    stream = _Upload(request.stream, exchange) if streams else request.stream
    stamped = httpx.Request(request.method, request.url, headers=headers, stream=stream, extensions=request.extensions)
    if not streams:
        stamped.read()
    try:
        yield exchange, stamped
    except httpx.RemoteProtocolError as error:
        if not str(error).startswith("Server disconnected"):
            exchange.lose(f"an answer could not be read: {error}")
        raise
    finally:
        exchange.end()


def _take(exchange: Exchange, response: httpx.Response) -> httpx.Response:
    exchange.end()
    reply = Fields.of(response.headers)
    if reading := exchange.answered(response.status_code, reply):
        response.stream = _Download(response.stream, reading)
    response.headers.update(exchange.put_back(reply))
    return response


class _Upload(httpx.SyncByteStream, httpx.AsyncByteStream):
    def __init__(self, stream: Any, exchange: Exchange) -> None:
        self._stream = stream
        self._exchange = exchange

    def __iter__(self) -> Iterator[bytes]:
        for chunk in self._stream:
            self._exchange.sending(len(chunk))
            yield chunk
        self._exchange.sent()

    async def __aiter__(self) -> AsyncIterator[bytes]:
        async for chunk in self._stream:
            self._exchange.sending(len(chunk))
            yield chunk
        self._exchange.sent()


class _Download(httpx.SyncByteStream, httpx.AsyncByteStream):
    def __init__(self, stream: Any, reading: Reading) -> None:
        self._stream = stream
        self._reading = reading
        alive = weakref.ref(self)
        reading.is_closed = lambda: not alive()

    def __iter__(self) -> Iterator[bytes]:
        for chunk in self._stream:
            self._reading.size += len(chunk)
            yield chunk
        self._reading.finish()

    async def __aiter__(self) -> AsyncIterator[bytes]:
        async for chunk in self._stream:
            self._reading.size += len(chunk)
            yield chunk
        self._reading.finish()

    def close(self) -> None:
        self._reading.close()
        self._stream.close()

    async def aclose(self) -> None:
        self._reading.close()
        await self._stream.aclose()
