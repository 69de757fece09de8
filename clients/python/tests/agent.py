"""What the two Python agents of the conformance kit share. clients/kit/doc.go describes the steps."""

import os
import socket
import zlib
from types import SimpleNamespace

import rove

BARE = bool(os.environ.get("KIT_BARE"))
DATABASE = os.environ.get("KIT_DATABASE", "")

client = rove.Client("python", buffer_bytes=int(os.environ.get("KIT_BUFFER", 32 << 20)), on_error=lambda _: None)


def content(size):
    return (b"rove" * (size // 4 + 1))[:size]


def summary(data):
    return f"{len(data)} {zlib.crc32(data)}"


def describe(status, fields):
    return f"{status} {[field for field in fields if not field[0].lower().startswith(('rove-', 'date'))]}"


def as_step(fields):
    return SimpleNamespace(**fields)


def failure(error):
    return {"error": f"{type(error).__name__}: {error}"}


def listen():
    listener = socket.create_server(("127.0.0.1", 0))
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    print(f"http://127.0.0.1:{listener.getsockname()[1]}", flush=True)
    return listener


class Steps:
    def __init__(self):
        self.flows = {}
        self.branches = {}
        self.calls = {}
        self.uploads = {}
        self.bodies = {}

    def keep(self, name):
        self.flows[name] = rove.carry(lambda work: work())

    def in_flow(self, step, work):
        return self.flows[step.flow](work) if step.flow in self.flows else work()

    def run(self, step):
        return getattr(self, f"do_{step.do}")(step)

    def do_begin(self, step):
        with client.flow():
            self.keep(step.name)

    def do_import(self, step):
        with client.flow(step.text):
            self.keep(step.name)

    def do_fork(self, step):
        self.branches[step.name] = client.branch()
        self.branches[step.name].run(self.keep, step.name)

    def do_join(self, step):
        self.branches[step.name].join()

    def do_emit(self, step):
        client.emit("parcel", step.key, step.type)

    def do_job(self, step):
        if not (child := os.fork()):
            for part in step.steps:
                if part.text == "daemon":
                    os.closerange(3, 1024)
                client.emit("parcel", part.key, "scanned")
            os._exit(0)
        assert os.waitpid(child, 0)[1] == 0

    def do_export(self, _):
        return client.export()

    def do_absorb(self, step):
        client.absorb(step.text)

    def do_send(self, step):
        self.uploads[step.name].put_nowait(content(step.bytes))

    def do_sent(self, step):
        self.uploads[step.name].put_nowait(None)

    def do_settle(self, _):
        client.flush()

    def do_close(self, _):
        client.close()

    def do_stats(self, _):
        stats = client.stats()
        return f"{stats.emitted} {stats.acked} {stats.dropped}"
