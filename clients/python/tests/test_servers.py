"""Flask under gunicorn, and FastAPI under uvicorn."""

import contextlib
import os
import shutil
import signal
import socket
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import httpx
import pytest
import requests

import rove.httpx
import rove.requests
from support import PATIENCE, has_events, monitor, outcome, running

GUNICORN = "gunicorn services:wsgi --no-control-socket --bind fd://{fd} --workers 2"
UVICORN = "uvicorn --no-access-log --fd {fd} services:asgi"
SERVERS = [
    GUNICORN,
    f"{GUNICORN} --preload --threads 4",
    f"{GUNICORN} --preload --max-requests 5",
    f"{UVICORN} --workers 2",
    f"{UVICORN}_without_lifespan --http h11 --loop asyncio",
]


@contextlib.contextmanager
def server(command, **env):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        arguments = command.format(fd=listener.fileno()).split()
        with running(sys.executable, "-m", *arguments, pass_fds=[listener.fileno()], env=os.environ | env):
            yield f"http://127.0.0.1:{listener.getsockname()[1]}"


@pytest.mark.parametrize("command", SERVERS)
def test_order_crosses_both_ways_and_no_further(depot, key, command):
    def check(number):
        if number % 2:
            http = rove.requests.instrument(requests.Session(), depot)
        else:
            http = httpx.Client(transport=rove.httpx.Transport(depot), timeout=PATIENCE)
        name = f"{key}-{number}-"
        with http:
            with depot.flow():
                depot.emit("parcel", name + "told", "paid")
                depot.emit("parcel", name + "untold", "paid")
                http.get(f"{url}/release/{name}told")
            with depot.flow():
                http.get(f"{url}/release/{name}untold")
            for path in "pay", "stream", "fail":
                with depot.flow():
                    response = http.get(f"{url}/{path}/{name}{path}")
                    depot.emit("parcel", name + path, "released")
                assert ("rove-note" in response.headers) == (path == "stream")
        return [outcome(name + case) for case in ("told", "pay", "stream", "fail", "untold")]

    with server(command) as url, ThreadPoolExecutor(4) as pool:
        assert list(pool.map(check, range(8))) == [["satisfied"] * 4 + ["violated"]] * 8


@pytest.mark.parametrize("command", SERVERS)
def test_a_stopping_server_sends_what_it_has(in_memory, proxy, key, command):
    proxy.state = "down"
    with server(command, ROVE_URL=proxy.url) as url:
        for i in range(4):
            requests.get(f"{url}/pay/{key}-{i}").raise_for_status()
        threading.Timer(1.5, setattr, [proxy, "state", "open"]).start()
    assert [monitor(f"{key}-{i}").get("events") for i in range(4)] == [1] * 4


DRAINING = """
import contextlib, signal, sys, time, fastapi, rove, rove.asgi, uvicorn
web, jobs, slow = rove.Client("web"), rove.Client("jobs"), False
send = rove._pump.Pump._send
rove._pump.Pump._send = lambda *args: time.sleep(0.5 * slow * (args[0] is jobs._carrier.sender.pump)) or send(*args)
@contextlib.asynccontextmanager
async def life(_):
    global slow, earlier
    if "handler" in sys.argv: earlier = signal.signal(signal.SIGTERM, lambda *heard: earlier(*heard))
    jobs.emit("parcel", sys.argv[1], "paid"), jobs.flush(), signal.raise_signal(signal.SIGTERM)
    yield
    slow = True
    jobs.emit("parcel", sys.argv[1], "paid")
app = fastapi.FastAPI(lifespan=life)
uvicorn.run(rove.asgi.Middleware(app, web) if "middleware" in sys.argv else app, port=0)
"""


@pytest.mark.parametrize("parts", ["handler", "middleware", "handler middleware"])
def test_uvicorn_ends_only_once_every_client_has_sent(in_memory, key, parts):
    ended = subprocess.run([sys.executable, "-c", DRAINING, key, *parts.split()], timeout=PATIENCE, check=False)
    assert ended.returncode == -signal.SIGTERM
    assert has_events(key, 2)


PRELOADED = """
import os, threading, rove, rove.wsgi
client = rove.Client("bank")
client.emit("parcel", os.environ["KEY"], "released")
threads = threading.active_count()
def release(environ, start):
    client.emit("parcel", environ["PATH_INFO"][1:], "released")
    start("200 OK", [("Content-Length", "1")])
    return [b"%d" % threads]
application = rove.wsgi.Middleware(release, client)
"""


@contextlib.contextmanager
def uwsgi(folder, source, options, **env):
    if not (program := shutil.which("uwsgi_python3")):
        pytest.skip("uwsgi-plugin-python3 is not installed")
    (folder / "bank.py").write_text(source)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        fd, env = listener.fileno(), os.environ | env | {"PATH": os.defpath}
        command = f"{program} --http-socket fd://{fd} --module bank --processes 2 {options}"
        with subprocess.Popen(command.split(), pass_fds=[fd], env=env, cwd=folder, process_group=0) as master:
            try:
                yield f"http://127.0.0.1:{listener.getsockname()[1]}"
            finally:
                os.killpg(master.pid, signal.SIGKILL)


@pytest.mark.parametrize(
    "options", ["--master --enable-threads", "--master --threads 4", "--enable-threads", "--master"]
)
def test_uwsgi_forks_no_thread_and_each_of_its_processes_sends(any_ring, tmp_path, key, options):
    with uwsgi(tmp_path, PRELOADED, options, KEY=key) as url:
        for i in range(4):
            assert requests.get(f"{url}/{key}-{i}", timeout=PATIENCE).text == "1"
        assert {outcome(key), *(outcome(f"{key}-{i}") for i in range(4))} == {"violated"}


KILLING = """
import multiprocessing, os, signal, rove, rove.wsgi
client = rove.Client("bank")
def pay(key): client.emit("parcel", key, "paid")
def pay_and_die(environ, start):
    with multiprocessing.get_context("fork").Pool(2) as pool:
        pool.map(rove.carry(pay), [environ["PATH_INFO"][1:]] * 2)
        pay(environ["PATH_INFO"][1:])
        pool._worker_handler._state = "TERMINATE"  # or else it starts new workers, which keep the caller's socket
        for child in multiprocessing.active_children(): child.kill()
        os.kill(os.getpid(), signal.SIGKILL)
application = rove.wsgi.Middleware(pay_and_die, client)
"""


def test_killed_workers_of_uwsgi_and_their_pools_lose_no_event(cluster, tmp_path, key):
    with uwsgi(tmp_path, KILLING, "--master --enable-threads") as url:
        for _ in range(2):
            with pytest.raises(requests.ConnectionError):
                requests.get(f"{url}/{key}", timeout=PATIENCE)
    assert has_events(key, 6)


@pytest.mark.parametrize("options", ["", "--preload --threads 4"])
def test_killed_workers_of_gunicorn_lose_no_event(cluster, key, options):
    with server(f"{GUNICORN} {options}") as url:
        for _ in range(4):
            with pytest.raises(requests.ConnectionError):
                requests.get(f"{url}/die/{key}", timeout=PATIENCE)
    assert has_events(key, 4)
