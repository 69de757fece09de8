"""The kit's agent for ASGI, httpx and psycopg's asynchronous calls. It runs in uvicorn."""

import asyncio
import collections
import inspect
import json

import httpx
import psycopg
import uvicorn

import agent
import rove.asgi
import rove.httpx
import rove.psycopg
from agent import BARE, client, content, summary


class Incoming:
    def __init__(self, chunks, close=None):
        self.chunks, self.close, self.unread = chunks, close, bytearray()

    async def take(self, size=None):
        while (size is None or len(self.unread) < size) and (chunk := await anext(self.chunks, None)) is not None:
            self.unread += chunk
        data = self.unread[:size]
        self.unread = self.unread[len(data) :]
        return data


async def request_body(receive):
    while True:
        message = await receive()
        yield message.get("body", b"")
        if not message.get("more_body"):
            return


class Upload(asyncio.Queue):
    """It is empty when a redirect reads it again. At a spent generator, httpx would leave half a request behind."""

    async def __aiter__(self):
        while chunk := await self.get():
            yield chunk
        self.put_nowait(None)


class Steps(agent.Steps):
    def __init__(self):
        super().__init__()
        base = httpx.AsyncHTTPTransport(limits=httpx.Limits(max_connections=None))
        transport = base if BARE else rove.httpx.AsyncTransport(client, base)
        self.http = httpx.AsyncClient(transport=transport, follow_redirects=True, timeout=None)
        self.arrivals = collections.defaultdict(asyncio.Event)
        self.outputs = collections.defaultdict(asyncio.Queue)

    async def run(self, step):
        result = super().run(step)
        return await result if inspect.iscoroutine(result) else result

    def do_call(self, step):
        method, body = "GET", None
        if step.bytes:
            method, body = "POST", self.uploads.setdefault(step.name, Upload())
            self.do_send(step)
        request = self.http.build_request(method, step.text, content=body)
        self.calls[step.name] = asyncio.create_task(self.http.send(request, stream=True))

    async def do_answer(self, step):
        response = await self.calls[step.name]
        self.bodies[step.name] = Incoming(response.aiter_bytes(), response.aclose)
        return agent.describe(response.status_code, response.headers.multi_items())

    async def do_read(self, step):
        return summary(await self.bodies[step.name].take(step.bytes))

    async def do_drain(self, step):
        return summary(await self.bodies[step.name].take())

    async def do_cancel(self, step):
        await self.bodies[step.name].close()

    async def do_accept(self, step):
        await self.arrivals[step.name].wait()

    async def respond(self, step):
        self.outputs[step.flow].put_nowait((step, done := asyncio.Future()))
        await done

    do_head = do_write = do_flush = do_end = do_abort = respond

    async def serve(self, scope, receive, send):
        name = scope["path"].split("/")[2]
        self.keep(name)
        self.bodies[f"{name}.request"] = Incoming(request_body(receive))
        self.arrivals[name].set()
        started = False
        while True:
            step, done = await self.outputs[name].get()
            try:
                if not started:
                    started, headers = True, [(field.encode(), value.encode()) for field, value in step.fields or ()]
                    await send({"type": "http.response.start", "status": step.status or 200, "headers": headers})
                if step.do in ("write", "end"):
                    body = {"body": content(step.bytes), "more_body": step.do == "write"}
                    await send({"type": "http.response.body", **body})
                done.set_result(None)
            except RuntimeError as error:
                done.set_exception(error)
            if step.do == "abort":
                raise RuntimeError("the handler has failed")
            if step.do == "end":
                return

    async def do_transaction(self, step):
        async with (
            await psycopg.AsyncConnection.connect(agent.DATABASE, autocommit=True) as db,
            db.transaction() if BARE else rove.psycopg.async_transaction(db, client) as events,
        ):
            for inner in step.steps:
                if inner.do in ("sql", "unseen"):
                    await db.execute(inner.text)
                elif inner.do == "direct":
                    client.emit("parcel", inner.key, inner.type)
                elif inner.do == "rollback":
                    raise RuntimeError("the program has rolled back")
                elif not BARE:
                    await events.emit("parcel", inner.key, inner.type)


steps = Steps()
service = steps.serve if BARE else rove.asgi.Middleware(steps.serve, client)


async def app(scope, receive, send):
    if scope["path"] != "/step":
        await service(scope, receive, (lambda message: send(message)) if "/layer/" in scope["path"] else send)
        return
    step = json.loads(await Incoming(request_body(receive)).take(), object_hook=agent.as_step)
    try:
        result = {"value": await steps.in_flow(step, lambda: asyncio.create_task(steps.run(step))) or ""}
    except Exception as error:
        result = agent.failure(error)
    await send({"type": "http.response.start", "status": 200})
    await send({"type": "http.response.body", "body": json.dumps(result).encode()})


config = uvicorn.Config(app, lifespan="off", log_level="critical", timeout_keep_alive=600)
uvicorn.Server(config).run([agent.listen()])
