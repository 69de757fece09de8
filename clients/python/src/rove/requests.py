"""Carries order through requests: `session = rove.requests.instrument(requests.Session(), client)`."""

import http.client
import io
import os
import stat
import weakref
from collections.abc import Iterable, Iterator
from typing import Any, TypeVar, cast

import requests
import urllib3
from requests.adapters import BaseAdapter

from ._client import Client
from ._exchange import Exchange
from ._fields import LIBRARY, OWN, Fields
from ._reading import Reading

__all__ = ["instrument"]

_Session = TypeVar("_Session", bound=requests.Session)

_HIDDEN = "urllib3 has retried a request, and kept an answer to itself"


def instrument(session: _Session, client: Client) -> _Session:
    """Has each request of a session carry the current flow's past, and each response add to that flow.

    That holds for the adapters that are mounted later too.
    """
    if "get_adapter" not in vars(session):
        find = session.get_adapter
        vars(session)["get_adapter"] = lambda url: _Adapter(client, find(url))
    return session


class _Adapter(BaseAdapter):
    _client: Client
    _base: BaseAdapter

    def __init__(self, client: Client, base: BaseAdapter) -> None:
        vars(self).update(_client=client, _base=base)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._base, name)

    def __setattr__(self, name: str, value: object) -> None:
        setattr(self._base, name, value)

    def close(self) -> None:
        self._base.close()

    def send(self, request: requests.PreparedRequest, *args: Any, **kwargs: Any) -> requests.Response:
        exchange, stamped = self._stamp(request)
        try:
            response = self._base.send(stamped, *args, **kwargs)
        except requests.RequestException as error:
            if isinstance(error, requests.exceptions.RetryError):
                exchange.lose(_HIDDEN)
            elif _is_unreadable(error):
                exchange.lose(f"an answer could not be read: {error}")
            raise
        finally:
            exchange.end()
        reply = Fields.of(response.headers)
        if reading := exchange.answered(response.status_code, reply):
            _count(response.raw, reading)
        # An earlier answer had no token if the service has no middleware. A proxy's error does not show that.
        attempts = getattr(getattr(response.raw, "retries", None), "history", ())
        if any(attempt.status for attempt in attempts) and (reply[LIBRARY] or response.status_code >= 500):
            exchange.lose(_HIDDEN)
        response.headers.update(exchange.put_back(reply))
        vars(response).update(request=request, connection=self)  # by which digest authentication tries again
        return response

    def _stamp(self, request: requests.PreparedRequest) -> tuple[Exchange, requests.PreparedRequest]:
        """It stamps a copy, since a redirect or a retry starts from the original."""
        body: Any = request.body
        streams = not _is_made(body)
        hosts = cast(dict[str, Any], request.hooks).setdefault("rove.hosts", set())  # a redirect keeps only the hooks
        fields = Fields.of(request.headers)
        exchange = Exchange(self._client, request.url or "", fields, streams, hosts)
        stamped = request.copy()
        for name in OWN:
            stamped.headers.pop(name, None)
        stamped.headers.update(exchange.fields)
        if streams and not hasattr(body, "read"):
            stamped.body = _Upload(body, exchange)
        return exchange, stamped


def _is_made(body: Any) -> bool:
    """Whether a body surely owes nothing to what this process does while it is sent."""
    if body is None or isinstance(body, bytes | bytearray | memoryview | str | io.BytesIO | io.StringIO):
        return True
    try:
        return isinstance(body, io.IOBase) and stat.S_ISREG(os.fstat(body.fileno()).st_mode)
    except (OSError, ValueError):
        return False


def _is_unreadable(error: BaseException | None) -> bool:
    while error and not isinstance(error, http.client.HTTPException | urllib3.exceptions.InvalidHeader):
        error = error.__context__
    return error is not None and not isinstance(error, http.client.RemoteDisconnected | http.client.InvalidURL)


class _Upload:
    def __init__(self, chunks: Iterable[Any], exchange: Exchange) -> None:
        self._chunks = chunks
        self._exchange = exchange

    def __iter__(self) -> Iterator[bytes]:
        for chunk in self._chunks:
            self._exchange.sending(len(chunk.encode() if isinstance(chunk, str) else chunk or b""))
            yield chunk
        self._exchange.sent()


def _count(raw: object, reading: Reading) -> None:
    """Counts what `content`, `iter_content` and their like take. It does not keep the connection from being freed."""
    if not isinstance(raw, urllib3.HTTPResponse):
        return
    alive = weakref.ref(raw)

    def count(chunks: Iterable[bytes]) -> Iterator[bytes]:
        for chunk in chunks:
            reading.size += len(chunk)
            yield chunk
        reading.finish()

    stream = type(raw).stream
    vars(raw)["stream"] = lambda *args, **kwargs: count(stream(cast(urllib3.HTTPResponse, alive()), *args, **kwargs))
    reading.is_closed = lambda: not (response := alive()) or response.closed
