"""While a drainer reads a program's ring, signals end it as if it had no client, and it loses no event."""

import pytest

from support import has_events
from test_pools import run as run

pytestmark = pytest.mark.parametrize("run", ["fork"], indirect=True)


def test_a_terminated_task_that_handles_alarms_loses_no_event(run, key):
    run("""
    near, far = context.Pipe()
    signal.signal(signal.SIGALRM, print)
    send = rove._pump.Pump._send; rove._pump.Pump._send = lambda *args: time.sleep(5) or send(*args)
    with context.Pool(1) as pool: pool.apply_async(linger, [far, ""]), near.recv()
    os._exit(0)
    """)
    assert has_events(key, 1)


def test_sigterm_ends_a_child_of_a_fork_in_c_that_cancels_alarms(run):
    run("""
    pay(""), client.flush(), time.sleep(0.1), sys.setswitchinterval(99)
    if not ctypes.pythonapi.fork(): ctypes.pythonapi["raise"](15), signal.alarm(0), os._exit(0)
    if not os.wait()[1]: sys.exit("it has outlived the signal")
    """)


def test_an_emit_does_not_wait_where_uwsgi_allows_no_thread(run, key):
    run("""
    sys.modules["uwsgi"] = type("uwsgi", (), {"worker_id": int, "has_threads": False})
    if os.fork(): os._exit(os.waitstatus_to_exitcode(os.wait()[1]))
    rove._pump.Pump._advance = lambda *_: None  # so that it never hears of an answer
    began = time.monotonic()
    pay("")
    if time.monotonic() - began >= rove._process.EXIT_SECONDS: sys.exit("it has waited")
    """)
    assert has_events(key, 1)


@pytest.mark.parametrize("then", ["", "time.sleep(1)"])
@pytest.mark.parametrize(
    "call",
    ["unregister(15)", "register(15, sys.stdout, chain=True)", "register(15, 1, all_threads=False, chain=True)"],
)
def test_sigterm_ends_a_program_that_gives_it_to_faulthandler(run, key, call, then):
    """The signal is raised under the interpreter's lock, since CPython can crash in a dump of threads that run."""
    run(f"""
    if os.fork():
        status = os.wait()[1]
        sys.exit(None if status == signal.SIGTERM else str(status or "it has outlived the signal"))
    import faulthandler
    pay(""), faulthandler.{call}, ctypes.pythonapi["raise"](15), {then}
    """)
    assert has_events(key, 1)


def test_sigterm_soon_ends_a_task_that_is_stuck_in_c_with_an_unsent_event(run, key):
    run("""
    near, far = context.Pipe()
    def stick_at_once(pipe):
        rove._pump.Pump._send = lambda *args: time.sleep(99)
        pay("stuck"); pipe.send(0); re.match("(a+)+b", "a" * 99)
    with context.Pool(1) as pool:
        pool.apply_async(stick_at_once, [far]), near.recv(), time.sleep(0.1)
        [worker] = multiprocessing.active_children()
        worker.terminate()
        outlived = not multiprocessing.connection.wait([worker.sentinel], 2)  # since the pool may reap it first
        worker.kill()
    if outlived: sys.exit("it has outlived the signal")
    """)
    assert has_events(key + "stuck", 1)


def test_sigterm_ends_a_program_although_a_thread_with_no_python_takes_it(run):
    run("""
    if os.fork(): sys.exit(None if os.wait()[1] == signal.SIGTERM else "it has outlived the signal")
    c, thread = ctypes.CDLL(None), ctypes.c_void_p()
    pay(""), c.pthread_create(ctypes.byref(thread), None, c["raise"], 15), c.pthread_join(thread, None)
    """)


def test_a_worker_that_inherits_a_handler_in_c_loses_no_finished_tasks_event(run, key):
    run("""
    libc = ctypes.CDLL(None)
    libc.signal(signal.SIGTERM, libc._exit)  # as under uWSGI
    rove._pump.Pump._send = lambda *args, send=rove._pump.Pump._send: time.sleep(5) or send(*args)
    with context.Pool(1) as pool: pool.apply(pay, [""])
    os._exit(0)
    """)
    assert has_events(key, 1)
