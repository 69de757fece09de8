"""A process is taken for finished only once it has ended, and what it leaves is delivered."""

import pytest

import rove._spool
from support import has_events, until
from test_pools import run as run
from test_processes import run as run_program


@pytest.mark.parametrize("run", ["fork"], indirect=True)
def test_a_pools_worker_appends_no_end_while_it_lives(in_memory, run):
    run("""
    def has_ended(): pay(""), client.flush(), time.sleep(0.3); return client._carrier.sender.ledger._end[1] >= 0
    with context.Pool(1) as pool: assert not any(pool.starmap(has_ended, [()] * 2, 1))
    """)


@pytest.mark.parametrize("run", ["fork"], indirect=True)
def test_an_idle_worker_ends_its_ring_as_its_pool_ends_it(spool, run):
    run("""
    def work(): pay(""), client.flush(), time.sleep(0.1)
    client.close()  # or else it would deliver any ring that is left
    def start(): global client; client = rove.Client()
    with context.Pool(1, start) as pool: pool.starmap(work, [()] * 2)
    """)
    assert not any(spool.iterdir())


def test_a_parent_delivers_the_rings_of_children_that_open_no_line(spool, tmp_path, key):
    program = f"""
    client.emit("parcel", sys.argv[1] + "parent", "paid"); client.flush()
    for _ in range(20):
        if not os.fork(): rove._pump.Pump._dial = lambda _: None; pay(); os._exit(0)
        os.wait()
    while len(os.listdir("{spool}")) > 2: time.sleep(0.01)
    os._exit(0)"""
    run_program(tmp_path, key, program)
    assert has_events(key, 20)


def test_a_program_that_closes_its_descriptors_is_never_dead_and_keeps_its_file(spool, tmp_path, key):
    program = f"""
    client.emit("parcel", sys.argv[1] + "first", "paid"); client.flush()
    stem = client._carrier.sender.ring.file.stem
    with rove._process.LOCK:  # which keeps the pump from listening anew
        os.closerange(3, 1024); pay()
        assert not rove._spool.is_orphan(stem)
    client.flush(); release()
    assert [name for name in os.listdir("{spool}") if name.endswith(".ring")] == [os.path.basename(stem) + ".ring"]"""
    run_program(tmp_path, key, program)
    assert has_events(key, 2)


def test_a_child_does_not_keep_its_parents_ring_alive(spool, tmp_path, key):
    program = """
    pay()
    with rove._process.LOCK:
        os.closerange(3, 1024)
        if os.fork(): print(client._carrier.sender.ring.file.stem, flush=True); os._exit(0)
    os.close(1), os.close(2)
    while os.path.exists(os.environ["ROVE_SPOOL"]): time.sleep(0.05)"""
    stem = run_program(tmp_path, key, program).stdout.strip()
    until(lambda: rove._spool.is_orphan(stem) or not (spool / f"{stem}.ring").exists())


def test_sigterm_ends_the_ring_of_a_new_process_whose_first_node_is_down(spool, tmp_path, key):
    first = """import os, rove._pump; rove._pump._HOPE = 999
os.environ["ROVE_URL"] = "http://127.0.0.1:1," + os.environ["ROVE_URL"]"""
    run_program(tmp_path, key, "pay(); client.flush(); os.kill(os.getpid(), signal.SIGTERM); time.sleep(99)", first)
    assert not any(spool.iterdir())
