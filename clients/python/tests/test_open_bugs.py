"""Bugs that docs/known-issues.md lists. Each test is expected to fail."""

import asyncio

import pytest

import test_signals
from support import known_bug
from test_pools import run as run


@known_bug("'inconclusive'")
@pytest.mark.parametrize("run", ["fork"], indirect=True)
def test_a_childs_key_leaves_its_parents_others_sure(run):
    program = """
    rove._family._slot = lambda name, slot=rove._family._slot: 1 + slot(name) % 1000  # which shortens the search
    def slot(key): return rove._family._slot(("parcel", sys.argv[1] + key))
    mine = slot("mine")
    other = next(key for key in map(str, range(10**9)) if slot(key) == mine)
    with client.flow(""):
        child = context.Process(target=pay, args=[other])
        child.start(), child.join(), release("mine")
    """
    run(program, mine="violated")


@known_bug("it has outlived the signal")
@pytest.mark.parametrize("run", ["fork"], indirect=True)
@pytest.mark.parametrize(
    "test",
    [
        lambda run, _: test_signals.test_sigterm_ends_a_child_of_a_fork_in_c_that_cancels_alarms(run),
        lambda run, _: test_signals.test_sigterm_ends_a_program_although_a_thread_with_no_python_takes_it(run),
        lambda run, key: test_signals.test_sigterm_ends_a_program_that_gives_it_to_faulthandler(
            run, key, "unregister(15)", ""
        ),
        test_signals.test_sigterm_soon_ends_a_task_that_is_stuck_in_c_with_an_unsent_event,
    ],
)
def test_with_no_drainer_sigterm_soon_ends_a_program(in_memory, run, key, test):
    test(run, key)


@known_bug("it has listed")
def test_an_abandoned_generator_costs_no_scan_of_the_loops_tasks(bank, monkeypatch):
    async def messages():
        with bank.flow():
            yield

    async def read():
        scans, all_tasks = [], asyncio.all_tasks
        monkeypatch.setattr(asyncio, "all_tasks", lambda *loop: scans.append(1) or all_tasks(*loop))
        async for _ in messages():
            break
        await asyncio.sleep(0.01)
        return scans

    assert not asyncio.run(read()), "it has listed all tasks"


@known_bug("they are neighbours")
def test_clusters_behind_one_proxy_keep_their_rings_apart(spool, new_client):
    clients = [new_client(nodes=[f"http://127.0.0.1:1/{cluster}"]) for cluster in ("test", "live")]
    assert len({client._carrier.sender.ring.place.prefix for client in clients}) == 2, "they are neighbours"


@known_bug("its ring has no end")
@pytest.mark.parametrize("run", ["fork"], indirect=True)
def test_a_busy_worker_ends_its_ring_as_its_pool_ends_it(spool, run):
    run("""
    def work(): pay(""), client.flush(), worker.send(0), time.sleep(99)
    def start(): global client; client = rove.Client()
    client.close()  # or else it would deliver any ring that is left
    parent, worker = context.Pipe()
    with context.Pool(1, start) as pool: pool.apply_async(work), parent.recv()
    """)
    assert not any(spool.iterdir()), "its ring has no end"
