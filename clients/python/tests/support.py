"""What the tests share."""

import contextlib
import os
import select
import shutil
import socket
import socketserver
import subprocess
import threading
import time
import wsgiref.simple_server
from pathlib import Path
from urllib.parse import urlsplit

import pytest
import requests

PROJECT = Path(__file__).parent.parent
PATIENCE = 60


def known_bug(wrong):
    return pytest.mark.xfail(strict=True, raises=pytest.RaisesExc(AssertionError, match=wrong), reason="a known issue")


def until(done):
    deadline = time.monotonic() + PATIENCE
    while not (result := done()):
        assert time.monotonic() < deadline, "gave up waiting"
        time.sleep(0.01)
    return result


def monitor(key, part=""):
    url = f"{os.environ['ROVE_URL'].split(',')[0]}/v1/monitors/parcel/{key}{part}"
    return requests.get(url, headers={"Authorization": f"Bearer {os.environ['ROVE_TOKEN']}"}).json()


def outcome(key):
    """The outcome of the key's first verdict: whether its release follows a payment."""
    return until(lambda: monitor(key).get("verdicts"))[0]["outcome"]


def has_events(key, count):
    """Waits for so many, and returns whether there are no more."""
    return until(lambda: (found := monitor(key).get("events", 0)) >= count and found) == count


def remove_rings(url):
    start = f"rove-{os.stat('/proc/self/ns/net').st_ino}-{urlsplit(url).port}"
    shutil.rmtree(f"/dev/shm/{start}", ignore_errors=True)
    for path in Path("/dev/shm").glob(f"{start}.*"):
        path.unlink(missing_ok=True)


def events(key):
    return [arrival["event"] for arrival in until(lambda: monitor(key, "/events").get("events"))]


@contextlib.contextmanager
def running(*command, **options):
    with subprocess.Popen(command, **options) as process:
        try:
            yield process
        finally:
            process.terminate()


class QuietHandler(wsgiref.simple_server.WSGIRequestHandler):
    def log_message(self, *_):
        pass


@contextlib.contextmanager
def serving(app):
    with wsgiref.simple_server.make_server("127.0.0.1", 0, app, handler_class=QuietHandler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


class Proxy(socketserver.ThreadingTCPServer):
    """Stands before a node. Its `state` is "open", "frozen", "deaf" to the node's answers, or "down"."""

    daemon_threads = True

    def __init__(self, node, tls=None):
        super().__init__(("127.0.0.1", 0), None)
        self.state, self.tls, self.node = "open", tls, urlsplit(node)
        self.url = f"{'https' if tls else 'http'}://localhost:{self.server_address[1]}"
        threading.Thread(target=self.serve_forever, args=[0.01]).start()

    def finish_request(self, near, _):
        with contextlib.suppress(OSError), socket.create_connection((self.node.hostname, self.node.port)) as far:
            near = self.tls.wrap_socket(near, server_side=True) if self.tls else near
            while self.state != "down":
                for source in select.select([near, far], [], [], 0.01)[0]:
                    if self.state != "open" and (self.state != "deaf" or source is far):
                        time.sleep(0.01)
                    elif data := source.recv(1 << 16):
                        (far if source is near else near).sendall(data)
                    else:
                        return

    def close(self):
        self.state = "down"
        self.shutdown()
        remove_rings(self.url)
        self.server_close()
