"""A bank in Flask and in FastAPI, for real servers to run."""

import asyncio
import os
import signal

import fastapi
import flask

import rove.asgi
import rove.wsgi

client = rove.Client("bank")
wsgi, api = flask.Flask(__name__), fastapi.FastAPI()
wsgi.wsgi_app = rove.wsgi.Middleware(wsgi.wsgi_app, client)
asgi = rove.asgi.Middleware(api, client)


def pay_midway(key):
    yield b"paying"
    client.emit("parcel", key, "paid")
    yield b", paid"


@wsgi.get("/pay/<key>")
@api.get("/pay/{key}")
def pay(key):
    client.emit("parcel", key, "paid")
    return {}


@wsgi.get("/fail/<key>")
@api.get("/fail/{key}")
def fail(key):
    pay(key)
    raise RuntimeError("the bank has failed")


@wsgi.get("/die/<key>")
def die(key):
    pay(key)
    os.kill(os.getpid(), signal.SIGKILL)


@wsgi.get("/release/<key>")
def release(key):
    client.emit("parcel", key, "released")
    return {}


@api.get("/release/{key}")
async def release_later(key):
    await asyncio.sleep(0.01)
    return release(key)


wsgi.get("/stream/<key>")(pay_midway)
api.get("/stream/{key}")(lambda key: fastapi.responses.StreamingResponse(pay_midway(key)))


async def knows_no_lifespan(scope, receive, send):
    assert scope["type"] == "http"
    await api(scope, receive, send)


asgi_without_lifespan = rove.asgi.Middleware(knows_no_lifespan, client)
