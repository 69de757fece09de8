"""Nothing is lost or doubled when a process forks or ends."""

import importlib.util
import shutil
import signal
import subprocess
import sys
import textwrap
from pathlib import Path

import cryptography
import pytest

from support import PATIENCE, PROJECT, has_events, outcome

PRELUDE = """
import atexit, ctypes, multiprocessing, os, queue, signal, sys, threading, time
late, jobs = [], queue.Queue()
atexit.register(lambda: [work() for work in late])  # which runs after the client's own hook
import rove
client = rove.Client()
def pay(): client.emit("parcel", sys.argv[1], "paid")
def release(): client.emit("parcel", sys.argv[1], "released")
def both(): pay(); release()
def soon(work): threading.Timer(0.2, work).start()
def in_thread(work): done = threading.Event(); jobs.put(lambda: work() or done.set()); done.wait()
def serve_jobs(): threading.Thread(target=lambda: jobs.get()(), daemon=True).start()
def unfinished(emit, key):
    try: yield
    finally: emit("parcel", key, "released")
def chatter():
    while True: client.emit("parcel", sys.argv[1] + "other", "scanned"); time.sleep(0.001)
def in_child(method, work=both):
    child = multiprocessing.get_context(method).Process(target=work)
    child.start(); child.join()
if __name__ == "__main__":
"""

PROGRAMS = {
    "runs out of work": "both()",
    "fails": "both(); raise SystemExit(3)",
    "emits in a later exit hook": "pay(); late.append(release)",
    "emits in a thread that outlives the main one": "threading.Timer(0.2, both).start()",
    "has a later exit hook drain a thread": "serve_jobs(); pay(); late.append(lambda: in_thread(release))",
    "emits in a finalizer": "pay(); work = unfinished(client.emit, sys.argv[1]); next(work)",
    "emits in a finalizer, and in a thread that never ends": """
    threading.Thread(target=chatter, daemon=True).start()
    pay(); sys.work = unfinished(client.emit, sys.argv[1]); next(sys.work)
    sys.modules["held"] = type(sys)("held"); sys.modules["held"].work = vars(sys).pop("work")""",
    "has a child whose thread outlives its target": "in_child('fork', lambda: pay() or soon(release))",
    "has a child that first emits after its target": "in_child('fork', lambda: soon(both))",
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
def test_a_process_that(any_ring, tmp_path, key, name):
    (tmp_path / "program.py").write_text(f"{PRELUDE}    {PROGRAMS[name]}")
    command = [sys.executable, "-Wignore::DeprecationWarning", tmp_path / "program.py", key]
    assert "Traceback" not in subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE).stderr
    assert has_events(key, 2)
    assert outcome(key) == "satisfied"


POOL = "with multiprocessing.get_context('fork').Pool(1) as pool:"
SIGNALLED = {
    "has no handler for SIGTERM": "pay(); signal.raise_signal(signal.SIGTERM)",
    "is ended by its pool": f"{POOL} pool.apply(pay_and_linger)",
    "is ended by its pool after a carried task": f"{POOL} pool.apply(rove.carry(pay_and_linger))",
}


@pytest.mark.parametrize("name", SIGNALLED)
def test_the_last_event_is_sent_by_a_process_that(in_memory, tmp_path, key, name):
    # The pump is as late as on a busy machine, and a finalizer keeps the worker from ending before its pool's signal.
    stall = "send, waits = rove._pump.Pump._send, iter([3]); "
    stall += "rove._pump.Pump._send = lambda *args: time.sleep(next(waits, 0.3)) or send(*args)"
    late = "def pay_and_linger(): pay(); multiprocessing.util.Finalize(None, signal.pause, exitpriority=0)"
    (tmp_path / "program.py").write_text(f"{PRELUDE}    {late}\n    {stall}\n    {SIGNALLED[name]}")
    subprocess.run([sys.executable, tmp_path / "program.py", key], timeout=PATIENCE)
    assert has_events(key, 1)


def run(tmp_path, key, program, before=""):
    (tmp_path / "program.py").write_text(before + PRELUDE + textwrap.indent(textwrap.dedent(program), "    "))
    command = [sys.executable, "-Wignore::DeprecationWarning", tmp_path / "program.py", key]
    ended = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE)
    assert "Traceback" not in ended.stderr
    return ended


TERMINATED = {
    "sleeps": "pay(); os.kill(os.getpid(), signal.SIGTERM); time.sleep(99)",
    "waits in C": "pay(); os.system('exec >&- 2>&-; kill $PPID; while kill -0 $PPID; do sleep 0.1; done')",
    "ends meanwhile": "pay(); signal.raise_signal(signal.SIGTERM)",
    "emits only in a thread": "serve_jobs(); in_thread(pay); signal.raise_signal(signal.SIGTERM); time.sleep(99)",
    "cancels an alarm of its own": """
    pay(); import operator
    list(map(operator.call, [ctypes.pythonapi["raise"], signal.alarm], [15, 0])); time.sleep(20)""",
    "has an alarm, and a child that was forked in C and signalled": """
    client.emit("parcel", sys.argv[1] + "other", "paid"); client.flush(); signal.alarm(99)
    if not ctypes.pythonapi.fork(): ctypes.pythonapi["raise"](15), os._exit(0)
    os.wait(); time.sleep(0.2)
    pay(); signal.raise_signal(signal.SIGTERM); time.sleep(99)""",
    "has had a handler for a while": """
    client.emit("parcel", sys.argv[1] + "other", "paid")
    before = signal.signal(signal.SIGTERM, print)
    assert before == signal.SIG_DFL
    signal.raise_signal(signal.SIGTERM), signal.signal(signal.SIGTERM, before), client.flush()
    pay(); signal.raise_signal(signal.SIGTERM); time.sleep(99)""",
    "restores the default between two events": """
    with rove._process.LOCK:
        client.emit("parcel", sys.argv[1] + "other", "paid")
        signal.signal(signal.SIGTERM, signal.signal(signal.SIGTERM, print))
        pay(); signal.raise_signal(signal.SIGTERM)
    time.sleep(99)""",
    "gets it as the guard is first set": """
    import faulthandler; register = faulthandler.register
    threading.settrace(lambda *_: sys.settrace(None) or time.sleep(0.2))  # the client's threads are slow to start
    faulthandler.register = lambda *a, **k: os.kill(os.getpid(), 15) or time.sleep(0.05) or register(*a, **k)
    pay(); signal.alarm(0); time.sleep(20)""",
    "gets it in another thread as the guard is set again": """
    import faulthandler; register = faulthandler.register
    serve_jobs(); pay(); client.flush(); signal.signal(signal.SIGTERM, signal.SIG_DFL)
    faulthandler.register = lambda *a, **k: in_thread(lambda: signal.raise_signal(15)) or register(*a, **k)
    client.emit("parcel", sys.argv[1] + "other", "paid"); signal.alarm(0); time.sleep(20)""",
    "has unregistered it and restored the default": """
    import faulthandler
    client.emit("parcel", sys.argv[1] + "other", "paid"); client.flush()
    faulthandler.unregister(signal.SIGTERM), signal.signal(signal.SIGTERM, signal.SIG_DFL)
    with rove._process.LOCK: pay(); signal.raise_signal(signal.SIGTERM)
    time.sleep(99)""",
    "has ended its children": """
    client.emit("parcel", sys.argv[1] + "other", "paid")
    for _ in range(20):
        child = multiprocessing.get_context("fork").Process(target=time.sleep, args=[99])
        child.start(), child.terminate(), child.join()
        assert child.exitcode == -signal.SIGTERM
    pay(); signal.raise_signal(signal.SIGTERM); time.sleep(99)""",
}


@pytest.mark.parametrize("name", TERMINATED)
def test_sigterm_waits_for_the_events_and_then_ends_a_process_that(in_memory, tmp_path, key, name):
    assert run(tmp_path, key, TERMINATED[name]).returncode == -signal.SIGTERM
    assert has_events(key, 1)


@pytest.mark.parametrize(
    "steps",
    [
        "register(15, 1, chain=True); signal.alarm(15)",
        "register(15, 1, all_threads=False); signal.alarm(15); signal.raise_signal(15)",
        "unregister(15); register(15, 1, chain=True)",
        "unregister(15); register(15, 1, chain=True); signal.alarm(10)",
        "signal.siginterrupt(15, True); signal.alarm(10)",
    ],
)
def test_a_program_that_uses_faulthandler_is_not_ended_unasked(in_memory, tmp_path, key, steps):
    program = f"pay(); {steps}; time.sleep(0.3)"
    assert run(tmp_path, key, program, "from faulthandler import register, unregister").returncode == 0


def test_a_thread_of_the_client_is_born_with_sigterm_blocked(cluster, tmp_path, key):
    program = """
    blocks = lambda: signal.SIGTERM in signal.pthread_sigmask(signal.SIG_BLOCK, [])
    threading.settrace(lambda *_: sys.settrace(None) or jobs.put(blocks()))
    rove._threads.start_thread("test", int)
    assert jobs.get() and not blocks()
    """
    assert run(tmp_path, key, program).returncode == 0


def test_sigterm_ends_a_process_in_which_no_thread_can_run(in_memory, tmp_path, key):
    program = "pay(); list(map(operator.call, [ctypes.pythonapi['raise'], sum], [15, range(10**15)]))"
    assert run(tmp_path, key, program, "import operator").returncode == -signal.SIGALRM


def test_the_events_of_a_later_exit_hook_leave_together(in_memory, tmp_path, key):
    program = "late += [pay] * 200 + [lambda: print(client.stats().acked)]"
    assert int(run(tmp_path, key, program).stdout) < 200
    assert has_events(key, 200)


def test_a_fork_waits_until_the_pump_has_left_openssl(cluster, tmp_path, key):
    program = """
    inside, entered = threading.Lock(), threading.Event()
    class Slow:
        def wrap_socket(self, *_, **__):
            with inside: entered.set(), time.sleep(0.5)
            raise OSError
    os.environ["ROVE_SPOOL"] = "off"
    secure = rove.Client(nodes=os.environ["ROVE_URL"].replace("http", "https").split(",")[:1], tls=Slow())
    entered.wait()
    if not os.fork(): os._exit(inside.locked())
    os._exit(os.waitstatus_to_exitcode(os.wait()[1]))
    """
    assert run(tmp_path, key, program).returncode == 0


def test_a_pump_that_runs_out_of_memory_starts_again(in_memory, tmp_path, key):
    program = """
    def fail(*_): rove._pump.Pump._copy = send; raise MemoryError
    send, rove._pump.Pump._copy = rove._pump.Pump._copy, fail
    pay()
    while not client.stats().acked: time.sleep(0.01)
    """
    assert run(tmp_path, key, program).returncode == 0


def test_it_installs_and_needs_only_cryptography(tmp_path):
    source, target = shutil.copytree(PROJECT, tmp_path / "source", ignore=shutil.ignore_patterns(".*")), tmp_path / "t"
    install = "-m pip install --quiet --no-index --no-deps --no-build-isolation --target"
    subprocess.run([sys.executable, *install.split(), target, source], check=True)
    for needed in Path(cryptography.__file__).parent, Path(importlib.util.find_spec("_cffi_backend").origin):
        (target / needed.name).symlink_to(needed)
    assert "Requires-Dist: cryptography" in next(target.glob("rove*/METADATA")).read_text()
    subprocess.run([sys.executable, "-ES", "-c", "import rove.asgi, rove.wsgi"], cwd=target, check=True)
    assert (target / "rove/py.typed").exists()
