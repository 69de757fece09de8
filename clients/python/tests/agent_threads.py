"""The kit's agent for WSGI, requests and psycopg. It runs in a worker that gunicorn forks after the client is made."""

import http.client
import json
import os
import queue
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import gunicorn.app.base
import psycopg
import requests

import agent
import rove.psycopg
import rove.requests
import rove.wsgi
from agent import BARE, client, content, summary

THREADS = 128


class Incoming:
    def __init__(self, read, close=None):
        self.read, self.close, self.unread = read, close, bytearray()

    def take(self, size=None):
        while size is None or len(self.unread) < size:
            if not (chunk := self.read(size - len(self.unread) if size else 1 << 16)):
                break
            self.unread += chunk
        data = self.unread[:size]
        self.unread = self.unread[len(data) :]
        return data


class Steps(agent.Steps):
    def __init__(self):
        super().__init__()
        self.pool = ThreadPoolExecutor(THREADS)
        self.session = requests.Session() if BARE else rove.requests.instrument(requests.Session(), client)
        self.session.verify = os.environ.get("SSL_CERT_FILE", True)
        self.arrivals = {}
        self.outputs = {}

    def do_call(self, step):
        method, body = "GET", None
        if step.bytes:
            upload = self.uploads[step.name] = queue.Queue()
            self.do_send(step)
            method, body = "POST", iter(upload.get, None)
        request = rove.carry(self.session.request)
        self.calls[step.name] = self.pool.submit(request, method, step.text, data=body, stream=True)

    def do_answer(self, step):
        response = self.calls[step.name].result()
        # With a stated length, a read waits for as many bytes as it asks for. All sizes in the kit divide by 10.
        chunks = response.iter_content(None if response.raw.chunked else 10)
        self.bodies[step.name] = Incoming(lambda _: next(chunks, b""), response.close)
        return agent.describe(response.status_code, response.headers.items())

    def do_read(self, step):
        return summary(self.bodies[step.name].take(step.bytes))

    def do_drain(self, step):
        return summary(self.bodies[step.name].take())

    def do_cancel(self, step):
        self.bodies[step.name].close()

    def do_accept(self, step):
        self.arrivals.setdefault(step.name, threading.Event()).wait()

    def respond(self, step):
        self.outputs[step.flow].put((step, done := threading.Event()))
        done.wait()

    do_head = do_write = do_flush = do_end = do_abort = respond

    def serve(self, environ, start_response):
        name = environ["PATH_INFO"].split("/")[2]
        self.keep(name)
        self.bodies[f"{name}.request"] = Incoming(environ["wsgi.input"].read)
        output = self.outputs[name] = queue.Queue()
        self.arrivals.setdefault(name, threading.Event()).set()
        started = gone = False
        while True:
            step, done = output.get()
            try:
                if not started:
                    status, started = step.status or 200, True
                    start_response(f"{status} {http.client.responses[status]}", list(map(tuple, step.fields or ())))
                if step.do == "abort":
                    raise RuntimeError("the handler has failed")
                if (step.bytes or step.do == "flush") and not gone:
                    yield content(step.bytes)
            except GeneratorExit:
                gone = True
            finally:
                done.set()
            if step.do == "end":
                return

    def do_transaction(self, step):
        with (
            psycopg.connect(agent.DATABASE, autocommit=True) as db,
            db.transaction() if BARE else rove.psycopg.transaction(db, client) as events,
        ):
            for inner in step.steps:
                if inner.do in ("sql", "unseen"):
                    db.execute(inner.text)
                elif inner.do == "direct":
                    client.emit("parcel", inner.key, inner.type)
                elif inner.do == "rollback":
                    raise RuntimeError("the program has rolled back")
                elif not BARE:
                    events.emit("parcel", inner.key, inner.type)


steps = Steps()
service = steps.serve if BARE else rove.wsgi.Middleware(steps.serve, client)


def layer(body):
    try:
        for chunk in body:  # noqa: UP028 (`yield from` would close the iterator, and not the body)
            yield chunk
    finally:
        body.close()


def app(environ, start_response):
    if environ["PATH_INFO"] != "/step":
        environ["wsgi.input"] = environ["wsgi.input"].reader  # gunicorn's own would wait for 1,024 bytes
        body = service(environ, start_response)
        return layer(body) if environ["PATH_INFO"].startswith("/layer/") else body
    step = json.load(environ["wsgi.input"], object_hook=agent.as_step)
    try:
        result = {"value": steps.in_flow(step, lambda: steps.run(step)) or ""}
    except Exception as error:
        result = agent.failure(error)
    answer = json.dumps(result).encode()
    start_response("200 OK", [("Content-Length", str(len(answer)))])
    return [answer]


def end_with_master(master):
    while os.getppid() == master:
        time.sleep(0.1)
    os._exit(0)


class Server(gunicorn.app.base.BaseApplication):
    def load_config(self):
        settings = {
            "bind": f"fd://{agent.listen().detach()}",
            "threads": THREADS,
            "keepalive": 0,  # since gunicorn ignores a handler's "Connection: close"
            "loglevel": "critical",
            "control_socket_disable": True,
            "post_fork": lambda master, _: threading.Thread(
                target=end_with_master, args=[master.pid], daemon=True
            ).start(),
        }
        for name, value in settings.items():
            self.cfg.set(name, value)

    def load(self):
        return app


Server().run()
