"""Nothing is lost or doubled when a process forks or ends."""

import shutil
import subprocess
import sys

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


def test_it_installs_and_needs_no_other_package(tmp_path):
    source, target = shutil.copytree(PROJECT, tmp_path / "source", ignore=shutil.ignore_patterns(".*")), tmp_path / "t"
    install = "-m pip install --quiet --no-index --no-build-isolation --target"
    subprocess.run([sys.executable, *install.split(), target, source], check=True)
    subprocess.run([sys.executable, "-ES", "-c", "import rove.asgi, rove.wsgi"], cwd=target, check=True)
    assert (target / "rove/py.typed").exists()
