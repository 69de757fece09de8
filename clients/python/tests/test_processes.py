"""Nothing is lost or doubled when a process forks or ends."""

import importlib.util
import shutil
import subprocess
import sys
from pathlib import Path

import cryptography
import pytest

from support import PATIENCE, PROJECT, monitor, outcome

PRELUDE = """
import atexit, multiprocessing, os, signal, sys, threading, time
late = []
atexit.register(lambda: [work() for work in late])  # which runs after the client's own hook
import rove
client = rove.Client()
def pay(): client.emit("parcel", sys.argv[1], "paid")
def release(): client.emit("parcel", sys.argv[1], "released")
def both(): pay(); release()
def in_child(method):
    child = multiprocessing.get_context(method).Process(target=both)
    child.start(); child.join()
if __name__ == "__main__":
"""

PROGRAMS = {
    "runs out of work": "both()",
    "fails": "both(); raise SystemExit(3)",
    "emits in a later exit hook": "pay(); late.append(release)",
    "emits in a thread that outlives the main one": "threading.Timer(0.2, both).start()",
    "closes in a signal's handler": """
    def stop(*_): release(); client.close(); os._exit(0)
    signal.signal(signal.SIGTERM, stop); pay()
    with rove._process.LOCK: signal.raise_signal(signal.SIGTERM)""",
    "forks with an event in its buffer": "pay(); os.wait() if os.fork() else release()",
    "forks while it is connected": "pay(); client.flush(); os.wait() if os.fork() else release()",
    "forks inside a flow": "with client.flow(): pay(); os.wait() if os.fork() else release()",
    "goes on after its child": "pay(); client.flush(); os.fork() and os.wait() and release()",
    "emits first in its child's exit hook": "os.wait() if os.fork() else atexit.register(both)",
    **{f"uses multiprocessing's {how}": f"in_child({how!r})" for how in ("fork", "forkserver", "spawn")},
}


@pytest.mark.parametrize("name", PROGRAMS)
def test_a_process_that(cluster, tmp_path, key, name):
    (tmp_path / "program.py").write_text(f"{PRELUDE}    {PROGRAMS[name]}")
    command = [sys.executable, "-Wignore::DeprecationWarning", tmp_path / "program.py", key]
    assert "Traceback" not in subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE).stderr
    assert monitor(key).get("events") == 2
    assert outcome(key) == "satisfied"


POOL = "with multiprocessing.get_context('fork').Pool(1) as pool:"
KNOWN = {"strict": True, "reason": "a known issue: a handler of the client's own could keep a process from ending"}
SIGNALLED = {
    "has no handler for SIGTERM": "pay(); signal.raise_signal(signal.SIGTERM)",
    "is ended by its pool": f"{POOL} pool.apply(pay_and_linger)",
    "is ended by its pool after a carried task": f"{POOL} pool.apply(rove.carry(pay_and_linger))",
}
OPEN = {"has no handler for SIGTERM": True, "is ended by its pool": sys.version_info < (3, 12)}


@pytest.mark.parametrize(
    "name", [pytest.param(n, marks=pytest.mark.xfail(OPEN.get(n, False), **KNOWN)) for n in SIGNALLED]
)
def test_the_last_event_is_sent_by_a_process_that(cluster, tmp_path, key, name):
    # The sender is as late as on a busy machine, and a finalizer keeps the worker from ending before its pool's signal.
    stall = "send = rove._link.Link.send; rove._link.Link.send = lambda link: time.sleep(3) or send(link)"
    late = "def pay_and_linger(): pay(); multiprocessing.util.Finalize(None, signal.pause, exitpriority=0)"
    (tmp_path / "program.py").write_text(f"{PRELUDE}    {late}\n    {stall}\n    {SIGNALLED[name]}")
    subprocess.run([sys.executable, tmp_path / "program.py", key], timeout=PATIENCE)
    assert monitor(key).get("events") == 1


def test_it_installs_and_needs_only_cryptography(tmp_path):
    source, target = shutil.copytree(PROJECT, tmp_path / "source", ignore=shutil.ignore_patterns(".*")), tmp_path / "t"
    install = "-m pip install --quiet --no-index --no-deps --no-build-isolation --target"
    subprocess.run([sys.executable, *install.split(), target, source], check=True)
    for needed in Path(cryptography.__file__).parent, Path(importlib.util.find_spec("_cffi_backend").origin):
        (target / needed.name).symlink_to(needed)
    assert "Requires-Dist: cryptography" in next(target.glob("rove*/METADATA")).read_text()
    subprocess.run([sys.executable, "-ES", "-c", "import rove.asgi, rove.wsgi"], cwd=target, check=True)
    assert (target / "rove/py.typed").exists()
