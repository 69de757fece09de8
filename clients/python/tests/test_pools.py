"""Order reaches a child process and comes back, or else is marked, and a pool still ends when it is told to."""

import subprocess
import sys
import textwrap

import pytest

from support import PATIENCE, has_events, outcome

PRELUDE = """
import asyncio, concurrent.futures, multiprocessing, operator, os, re, signal, sys, threading, time
import ctypes, enum, rove, rove.futures, rove.wsgi
client, context = rove.Client(), multiprocessing.get_context(sys.argv[2])
def pay(key): client.emit("parcel", sys.argv[1] + key, "paid"); return key
def release(key): client.emit("parcel", sys.argv[1] + key, "released")
def decline(key): raise KeyError(pay(key))
def pay_unpicklably(key): pay(key); raise KeyError(threading.Lock())
def pay_by_enum(key): client.emit(enum.StrEnum("Entity", "parcel").parcel, sys.argv[1] + key, "paid")
def call_bank(key): client.absorb(in_flow(pay, key, ""))
def give_up(key): sys.exit(pay(key))
def signal_aside(pipe): threading.Thread(target=lambda: pipe.recv() or signal.raise_signal(signal.SIGTERM)).start()
def in_flow(work, key, *tokens):
    with client.flow(*tokens): work(key); return client.export()
def delegate(key): child = context.Process(target=pay, args=[key]); child.start(), child.join()
def is_table(descriptor):
    try: return "rove-children" in os.readlink(descriptor)
    except FileNotFoundError: return False  # Another thread has closed it since the listing.
def close_tables(): [os.close(int(f.name)) for f in os.scandir("/proc/self/fd") if is_table(f)]
def delegate_as_daemon(key): close_tables(), delegate(key)
def delegate_by_fork(key): child = multiprocessing.get_context("fork").Process(target=pay, args=[key]); child.start()
def fork_unnoticed():
    rove._process.PROCESS.notice_fork = lambda **_: None
    if os.fork(): os._exit(os.waitstatus_to_exitcode(os.wait()[1]))
    del rove._process.PROCESS.notice_fork
def own_pool():
    with multiprocessing.get_context("fork").Pool(1): in_flow(release, "unpaid")
def own_executor():
    with concurrent.futures.ProcessPoolExecutor(1, multiprocessing.get_context("fork")) as pool:
        pool.submit(int).result(), in_flow(release, "unpaid")
def own_loop(tasks, results, *_):
    while task := tasks.get(): results.put((*task[:2], (True, task[2](*task[3]))))
def release_anew(key): in_flow(release, key)
def linger(pipe, *keys): list(map(pay, keys)); pipe.send(0); time.sleep(99)
def stick(pipe): pay("stuck"); client.flush(); pipe.send(0); re.match("(a+)+b", "a" * 99)
def stall(): send = rove._pump.Pump._send; rove._pump.Pump._send = lambda *args: time.sleep(0.2) or send(*args)
def handle(): signal.signal(signal.SIGTERM, lambda *_: sys.exit())
def signal_at_exit():
    sys.unraisablehook = lambda error: error.exc_type is SystemExit or sys.__unraisablehook__(error)
    multiprocessing.util.Finalize(None, signal.raise_signal, [signal.SIGTERM], exitpriority=0)
def is_handled(): return signal.getsignal(signal.SIGTERM) != signal.SIG_DFL
if __name__ == "__main__":
"""


@pytest.fixture(params=["fork", "forkserver", "spawn"])
def run(request, cluster, tmp_path, key):
    def run(program, **want):
        (tmp_path / "program.py").write_text(PRELUDE + textwrap.indent(textwrap.dedent(program), "    "))
        command = [sys.executable, "-Wignore::DeprecationWarning", tmp_path / "program.py", key, request.param]
        ended = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE)
        assert ended.returncode == 0, ended.stderr
        assert "Traceback" not in ended.stderr
        assert {name: outcome(key + name) for name in want} == want

    run.method = request.param
    return run


def test_an_executor_carries_each_flow_both_ways(run):
    program = """
    async def wait(): await asyncio.get_running_loop().run_in_executor(pool, pay, "awaited")
    with rove.futures.ProcessPoolExecutor(1, context) as pool:
        with client.flow():
            pay("out"), pay("other")
            pool.submit(release, "out").result()
            assert list(pool.map(pay, ["a", "back", "raced"], chunksize=2)) == ["a", "back", "raced"]
            assert pool.submit(decline, "failed").exception().args == ("failed",)
            asyncio.run(wait())
            with client.flow(): inner = pool.submit(pay, "inner")
            concurrent.futures.wait([inner])
            client.branch().run(pool.submit, pay, "unjoined").result()
            for key in "back", "failed", "awaited", "inner", "unjoined": release(key)
        with client.flow():
            pool.submit(release, "other").result()
            release("raced")
    """
    carried = dict.fromkeys(["out", "back", "failed", "awaited", "inner"], "satisfied")
    run(program, **carried, other="violated", raced="violated", unjoined="violated")


@pytest.mark.parametrize("scope", ["with client.flow():", "if True:"])
def test_a_pool_takes_carried_tasks(run, scope):
    program = f"""
    with context.Pool(2) as pool:
        {scope}
            pay("out")
            pool.map(rove.carry(release), ["out", "unpaid"])
            for key in pool.imap_unordered(rove.carry(pay), ["back", "a", "b"], 2): release(key)
            try: pool.apply(rove.carry(decline), ["failed"])
            except KeyError: release("failed")
    """
    out = "satisfied" if "flow" in scope else "inconclusive"  # as in any token after an event with no flow
    run(program, out=out, back="satisfied", failed="satisfied", unpaid="violated")


def test_a_task_with_no_token_neither_invents_an_edge_nor_loses_one(run):
    program = """
    other = rove.Client()
    with concurrent.futures.ProcessPoolExecutor(1, context) as pool:
        with client.flow():
            pay("other")
            pool.submit(int).result()
        with client.flow(None):
            pay("out"), pay("flow")
            pool.submit(release, "other"), pool.submit(release, "out"), pool.submit(in_flow, release, "flow")
            list(pool.map(pay, ["back", "onward"]))
            release("back"), release("unpaid")
            token = client.export()
        with other.flow(token): other.emit("parcel", sys.argv[1] + "onward", "released")
        with client.flow(None): pool.submit(in_flow, release, "by_hand", client.export())
    """
    unsure = dict.fromkeys(["other", "out", "flow", "back", "onward"], "inconclusive")
    run(program, **unsure, unpaid="violated", by_hand="violated")


def test_a_single_child_loses_no_edge_unmarked(run):
    program = """
    with client.flow(None):
        pay("out")
        for work, key in (release, "out"), (pay, "back"), (pay, "sibling"), (release, "sibling"):
            child = context.Process(target=work, args=[key])
            child.start(), child.join()
        release("back"), release("unpaid")
    """
    out = "satisfied" if run.method == "fork" else "inconclusive"
    run(program, out=out, back="inconclusive", sibling="inconclusive", unpaid="violated")


@pytest.mark.parametrize("tasks", [None, 1])
@pytest.mark.parametrize("tie", ["", "rove.carry"])
def test_the_end_of_a_pool_loses_no_event(any_ring, run, key, tasks, tie):
    run(f"""
    with context.Pool(2, stall, maxtasksperchild={tasks}) as pool:
        pool.map({tie}(pay), [""] * 3)
        pool.apply_async({tie}(decline), [""]).wait()
    """)
    assert has_events(key, 4)


def test_a_task_has_sigterm_as_the_program_left_it(any_ring, run, key):
    run("""
    with context.Pool(1, handle) as pool:
        pool.apply(stall), pool.apply(pay, ["handled"])
        assert pool.apply(is_handled)
    near, far = context.Pipe()
    with context.Pool(1) as pool:
        pool.apply(rove.carry(pay), [""])
        assert not pool.apply(is_handled)
        pool.apply_async(stick, [far])
        near.recv(), time.sleep(0.1)
        [worker] = multiprocessing.active_children()
    assert worker.exitcode == -signal.SIGTERM
    """)
    assert has_events(key + "handled", 1)


def test_a_signal_that_does_not_wake_a_worker_still_ends_it(in_memory, run, key):
    """One that comes just before a wait has this effect too, but only now and then."""
    run("""
    with context.Pool(1) as pool:
        [worker] = multiprocessing.active_children()
        near, far = context.Pipe()
        pool.apply(rove.carry(pay), [""]), pool.apply(signal_aside, [far])
        time.sleep(0.2), near.send(0)
        assert multiprocessing.connection.wait([worker.sentinel], 10)
        pool._inqueue._rlock.release()  # which an idle worker takes with it
    """)
    assert has_events(key, 1)


def test_a_carried_task_whose_result_is_dropped_loses_no_edge_unmarked(run):
    program = """
    with client.flow(None):
        with context.Pool(1) as pool:
            pool.starmap_async(rove.carry(operator.call), [(pay, "chunk"), (decline, "a")], 2).wait()
        with rove.futures.ProcessPoolExecutor(1, context) as pool:
            assert pool.submit(give_up, "exit").exception().code == "exit"
        pay("out")
        for work, key in (release, "out"), (pay, "back"):
            child = context.Process(target=rove.carry(work), args=[key])
            child.start(), child.join()
        for key in "chunk", "exit", "back", "unpaid": release(key)
    """
    run(program, chunk="satisfied", exit="satisfied", out="satisfied", back="inconclusive", unpaid="violated")


def test_a_handler_that_cuts_a_workers_finalizers_short_loses_no_event(in_memory, run, key):
    """The pool's own signal has this effect too, but only now and then."""
    run("""
    with context.Pool(1, handle) as pool:
        pool.apply(signal_at_exit), pool.apply(stall), pool.apply(pay, [""])
        pool.close(), pool.join()
    """)
    assert has_events(key, 1)


def test_whatever_a_task_hears_or_fails_to_tell_makes_its_parent_unsure(run):
    program = """
    with concurrent.futures.ProcessPoolExecutor(1, context) as pool, client.flow(""):
        assert pool.submit(rove.carry(pay_unpicklably), "unpicklable").exception()
        pool.submit(pay_by_enum, "enum").result(), pool.submit(call_bank, "called").result()
        for key in "unpicklable", "enum", "called", "unpaid": release(key)
    """
    run(program, **dict.fromkeys(["unpicklable", "enum", "called"], "inconclusive"), unpaid="violated")


def test_a_tasks_event_between_two_writes_makes_the_reader_unsure(run):
    program = """
    import httpx, rove.httpx
    def serve(_, start):
        start("200 OK", [])
        yield b"paying"
        yield pool.submit(pay, "streamed").result().encode()
    depot, server = rove.Client(), httpx.WSGITransport(rove.wsgi.Middleware(serve, client))
    with concurrent.futures.ProcessPoolExecutor(1, context) as pool:
        stored = httpx.Client(transport=server).get("http://bank")
    cache = httpx.MockTransport(lambda _: httpx.Response(200, headers=stored.headers, content=iter([stored.content])))
    with depot.flow(""):
        httpx.Client(transport=rove.httpx.Transport(depot, cache)).get("http://bank")
        depot.emit("parcel", sys.argv[1] + "streamed", "released")
    """
    run(program, streamed="inconclusive")


@pytest.mark.parametrize("run", ["forkserver", "spawn"], indirect=True)
def test_a_spawned_child_marks_its_parent_outside_linux(run):
    program = """
    sys.platform = "darwin"
    rove._family.FAMILY.__init__()
    sys.platform = "linux"
    with client.flow(""):
        child = context.Process(target=pay, args=["back"])
        child.start(), child.join(), release("back"), release("unpaid")
    """
    run(program, back="inconclusive", unpaid="violated")


@pytest.mark.parametrize("run", ["forkserver", "spawn"], indirect=True)
@pytest.mark.parametrize(
    "hiding",
    [
        "prctl(PR_SET_DUMPABLE, 0, 0, 0, 0), prctl(PR_CAPBSET_DROP, CAP_SYS_PTRACE, 0, 0, 0)  # as after setuid",
        "close_tables()",
    ],
)
def test_a_spawned_child_marks_a_parent_whose_descriptors_it_cannot_see(run, hiding):
    program = f"""
    prctl, PR_SET_DUMPABLE, PR_CAPBSET_DROP, CAP_SYS_PTRACE = ctypes.CDLL(None).prctl, 4, 24, 19
    {hiding}
    with client.flow(""):
        delegate("back"), release("back"), release("unpaid")
    """
    run(program, back="inconclusive", unpaid="violated")


@pytest.mark.parametrize("run", ["forkserver", "spawn"], indirect=True)
def test_a_spawned_grandchild_marks_its_grandparent_outside_linux(run):
    program = """
    sys.platform = "darwin"
    rove._family.FAMILY.__init__()
    sys.platform = "linux"
    with client.flow(""):
        child = context.Process(target=delegate, args=["back"])
        child.start(), child.join(), release("back"), release("unpaid")
    """
    run(program, back="inconclusive", unpaid="violated")


@pytest.mark.parametrize("run", ["spawn"], indirect=True)
def test_a_child_that_cannot_pass_its_parents_table_on_makes_that_unsure(run):
    program = """
    with client.flow(""):
        child = context.Process(target=delegate_as_daemon, args=["back"])
        child.start(), child.join(), release("back")
    """
    run(program, back="inconclusive")


@pytest.mark.parametrize("middle", ["delegate", "delegate_by_fork"])
def test_a_grandchild_marks_its_grandparent_through_a_child_that_emits_nothing(run, middle):
    program = f"""
    with client.flow(""):
        child = context.Process(target={middle}, args=["back"])
        child.start(), child.join(), release("back"), release("unpaid")
    """
    run(program, back="inconclusive", unpaid="violated")


@pytest.mark.parametrize("run", ["forkserver", "spawn"], indirect=True)
@pytest.mark.parametrize("owner", ["own_pool", "own_executor"])
def test_a_spawned_child_that_makes_a_pool_is_not_its_worker(run, owner):
    run(f"child = context.Process(target={owner}); child.start(), child.join()", unpaid="violated")


@pytest.mark.parametrize("run", ["fork"], indirect=True)
@pytest.mark.parametrize("owner", ["own_pool", "own_executor"])
def test_a_child_of_an_unnoticed_fork_that_makes_a_pool_is_not_its_worker(run, owner):
    program = f"""
    fork_unnoticed()
    {owner}()
    """
    run(program, unpaid="violated")


@pytest.mark.parametrize("run", ["fork"], indirect=True)
def test_a_child_of_an_unnoticed_fork_sees_the_marks_of_its_own_child(run):
    program = """
    fork_unnoticed()
    near, far = context.Pipe()
    with client.flow(""):
        child = context.Process(target=lambda: pay(far.recv()))
        child.start(), near.send("back"), child.join(), release("back"), release("unpaid")
    """
    run(program, back="inconclusive", unpaid="violated")


@pytest.mark.parametrize("run", ["forkserver", "spawn"], indirect=True)
def test_a_child_that_cannot_import_rove_runs(run):
    run("""
    del sys.modules["__main__"].__file__
    sys.path[:] = [path for path in sys.path if not os.path.exists(path + "/rove")]
    del os.environ["PYTHONPATH"]
    child = context.Process(target=abs, args=[1])
    child.start(), child.join()
    assert child.exitcode == 0
    """)


@pytest.mark.parametrize(
    "task", ["pool.apply(pay, ['']); pool.apply_async(linger, [far])", "pool.apply_async(linger, [far, ''])"]
)
def test_a_worker_that_is_terminated_within_a_task_loses_no_event(in_memory, run, key, task):
    run(f"""
    near, far = context.Pipe()
    with context.Pool(1, stall) as pool:
        {task}
        near.recv()
        [worker] = multiprocessing.active_children()
    assert worker.exitcode == -signal.SIGTERM
    """)
    assert has_events(key, 1)


OWN_POOL = """
    import multiprocessing.pool
    class Pool(multiprocessing.pool.Pool):
        Process = staticmethod(lambda context, target, args: context.Process(target=own_loop, args=args))
    pool = Pool(1, context=context)
    with client.flow(""): pay("own"), pool.{call}
    pool.close(), pool.join()
"""


@pytest.mark.parametrize("run", ["forkserver", "spawn"], indirect=True)
def test_a_mapped_task_is_unsure_in_a_pool_with_its_own_loop(run):
    run(OWN_POOL.format(call='map(release_anew, ["own"])'), own="inconclusive")


def test_any_task_is_unsure_in_a_pool_with_its_own_loop(run):
    run(OWN_POOL.format(call='apply(release_anew, ["own"])'), own="inconclusive")


@pytest.mark.parametrize("run", ["fork"], indirect=True)
@pytest.mark.parametrize("worker", ["child.daemon = True", "serve.__module__ = 'other.pool.process'"])
def test_a_worker_of_another_librarys_pool_doubts_the_flow_that_made_it(run, worker):
    program = f"""
    tasks = context.SimpleQueue()
    def serve(): release(tasks.get())
    with client.flow(""):
        child = context.Process(target=serve)
        {worker}
        child.start()
    with client.flow(""): pay("own"), tasks.put("own"), child.join()
    """
    run(program, own="inconclusive")


@pytest.mark.parametrize("run", ["fork"], indirect=True)
def test_a_flow_follows_a_result_that_has_come_though_it_is_never_read(run):
    program = """
    with rove.futures.ProcessPoolExecutor(1, context) as pool, client.flow(""):
        pool.submit(pay, "raced")
        client.branch().run(pool.submit, int).result()  # time passes
        release("raced")
    """
    run(program, raced="satisfied")
