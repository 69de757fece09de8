"""Middleware for FastAPI, Starlette, Django and any other ASGI application that runs on asyncio."""

import asyncio
from collections.abc import Awaitable, Callable, MutableMapping
from typing import Any

from ._client import Client
from ._fields import OWN, Fields
from ._process import EXIT_SECONDS, PROCESS
from ._reading import Reading
from ._scope import Scope, current
from ._serving import MARKER, Serving

__all__ = ["Middleware"]

_Message = MutableMapping[str, Any]
_Receive = Callable[[], Awaitable[_Message]]
_Send = Callable[[_Message], Awaitable[None]]


class Middleware:
    """Runs each request in a flow that follows the caller's events. The response's header carries that flow back.

    Put it outermost, so that it sees every answer: `app = Middleware(app, client)`.
    """

    def __init__(self, app: Callable[[Any, Any, Any], Awaitable[None]], client: Client) -> None:
        self.app = app
        self._client = client

    async def __call__(self, scope: _Message, receive: _Receive, send: _Send) -> None:
        if scope["type"] == "lifespan":
            return await self._live(scope, receive, send)
        if scope["type"] not in ("http", "websocket") or (MARKER in scope and current()):
            return await self.app(scope, receive, send)
        scope[MARKER], scope["headers"] = True, list(scope["headers"])
        address = (scope.get("client") or [""])[0]
        serving = Serving(self._client, Fields.of(scope["headers"]), address, scope.get("method", "GET"))
        response = _Response(serving, send)
        try:
            with Scope(serving.flow):
                return await self.app(scope, _counting(receive, serving.upload), response.send)
        finally:
            try:
                await response.release(whole=True)
            finally:
                serving.close()

    async def _live(self, scope: _Message, receive: _Receive, send: _Send) -> None:
        """Sends the last events at the shutdown. uvicorn then ends by the signal that it got, which skips `atexit`."""
        listens = False

        async def listen() -> _Message:
            nonlocal listens
            listens = True
            return await receive()

        async def answer(message: _Message) -> None:
            if message["type"].startswith("lifespan.shutdown."):
                PROCESS.uvicorn.has_timed_out = not await asyncio.to_thread(
                    self._client._carrier.leave, EXIT_SECONDS, False
                )
            await send(message)

        try:
            await self.app(scope, listen, answer)
        except Exception:
            if listens:  # or else this is how it says that it knows no lifespan, as Django does
                raise
        if not listens:
            for _ in "startup", "shutdown":
                await answer({"type": (await receive())["type"] + ".complete"})


def _counting(receive: _Receive, upload: Reading | None) -> _Receive:
    if not upload:
        return receive

    async def counted() -> _Message:
        message = await receive()
        if message["type"] == "http.request":
            upload.size += len(message.get("body", b""))
            if not message.get("more_body"):
                upload.finish()
        return message

    return counted


class _Response:
    """Keeps the header until the application sends more or yields to the event loop.

    A whole body that follows at once then needs no reference.
    """

    def __init__(self, serving: Serving, send: _Send) -> None:
        self._serving = serving
        self._send = send
        self._head: _Message | None = None
        self._leaving: asyncio.Future[None] | None = None

    async def send(self, message: _Message) -> None:
        kind = message["type"]
        is_last = kind == "http.response.pathsend" or (kind == "http.response.body" and not message.get("more_body"))
        await self.release(whole=is_last)
        if kind == "http.response.start":
            self._head = {**message, "headers": list(message.get("headers", ()))}
            asyncio.get_running_loop().call_soon(self._release_alone)
            return
        self._serving.wrote(len(message.get("body", b"")))
        if is_last:
            self._serving.end()
        await self._send(message)

    def _release_alone(self) -> None:
        if self._head:
            self._leaving = asyncio.ensure_future(self._send(self._stamp(self._head, whole=False)))

    async def release(self, whole: bool) -> None:
        if self._head:
            await self._send(self._stamp(self._head, whole))
        elif self._leaving:
            try:
                await self._leaving
            finally:
                self._leaving = None

    def _stamp(self, head: _Message, whole: bool) -> _Message:
        self._head = None
        own = self._serving.stamp(Fields.of(head["headers"]), whole)
        head["headers"] = [field for field in head["headers"] if field[0].decode("latin-1").lower() not in OWN]
        head["headers"] += [(name.encode(), value.encode()) for name, value in own]
        return head
