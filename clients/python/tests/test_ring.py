"""An event is in its ring once `emit` returns, and reaches the cluster however its process ends."""

import contextlib
import hashlib
import json
import os
import random
import signal
import sys
from zlib import crc32

import pytest

import rove._spool
from rove._reports import Reports
from rove._ring import Ring, encode_header
from support import PATIENCE, PROJECT, has_events, outcome, running, until
from test_processes import run

VECTOR = json.loads((PROJECT / "../testdata/ring.json").read_bytes())["ring"]
KILLED = "both(); os.kill(os.getpid(), signal.SIGKILL)"


@pytest.fixture
def ring(spool, new_client):
    settings = new_client(nodes=["http://127.0.0.1:1"])._carrier.settings
    with contextlib.closing(Ring(settings, "bank", Reports(None))) as ring:
        yield ring


def test_the_file_is_that_of_the_other_clients(spool, monkeypatch):
    monkeypatch.setattr(rove._sender.Sender, "wake", lambda _: None)
    client = rove.Client(nodes=[VECTOR["node"]], token=VECTOR["token"])
    settings = client._carrier.settings
    client.close()
    assert (
        encode_header(settings, VECTOR["process"], VECTOR["salt"], VECTOR["boot"]).rstrip(b"\0").hex()
        == VECTOR["header"]
    )
    with contextlib.closing(Ring(settings, VECTOR["process"], Reports(None))) as ring:
        ring._salt = VECTOR["salt"]
        for sizes in VECTOR["first"], VECTOR["second"]:
            for size in sizes:
                ring.append_body(bytes((size + i) % 251 for i in range(size)))
            ring.take(bytes.fromhex(VECTOR["progress"]))
        ring.list_entities(VECTOR["entities"])
    file = (spool / VECTOR["name"]).read_bytes()
    assert hashlib.sha256(file[4096:]).hexdigest() == VECTOR["slotsSha256"]
    assert file[2048:4096].rstrip(b"\0").hex() == VECTOR["entityList"]
    assert file[192:320].hex() == VECTOR["progress"]


def test_a_handler_may_append_in_the_midst_of_an_append(ring):
    """Python runs handlers at calls, so one comes at a random call of each append."""
    draw, bodies, countdown = random.Random(1), [], 0

    def append():
        bodies.append(body := draw.randbytes(draw.choice([9, 100, 5000, 70_000])))
        ring.append_body(body)

    def interrupt(*_):
        nonlocal countdown
        if (countdown := countdown - 1) == 0:
            append()

    for _ in range(300):
        countdown = draw.randrange(1, 60)
        sys.setprofile(interrupt)
        append()
        sys.setprofile(None)
    data, found, at = ring.read(0, ring.tail), [], 0
    while at < len(data):
        size, check = (int.from_bytes(data[i : i + 4], "little") for i in (at, at + 4))
        found.append(data[at + 8 : at + 8 + size])
        assert crc32(found[-1]) ^ ring._salt ^ at == check
        at += 8 + size
    assert sorted(found) == sorted(bodies)
    assert len(bodies) > 400


def test_a_descriptor_that_the_program_has_used_again_is_left_alone(ring, tmp_path):
    ring.append(2)
    with (tmp_path / "ledger").open("w+b") as own:
        os.dup2(own.fileno(), ring.file._fd)
    ring.file.memory[rove._spool.ASLEEP_AT] = 1
    ring.append(2, bytes(200_000))
    assert (tmp_path / "ledger").read_bytes() == b""
    os.close(ring.file._fd), ring.file.listener.close()


def test_a_node_delivers_what_a_killed_process_has_emitted(cluster, tmp_path, key):
    assert run(tmp_path, key, KILLED).returncode == -signal.SIGKILL
    assert outcome(key) == "satisfied"


def test_a_drained_process_has_no_handler(cluster, tmp_path, key):
    program = "pay(); client.flush(); release(); print(ctypes.pythonapi.PyOS_getsig(signal.SIGTERM))"
    assert run(tmp_path, key, program).stdout == "0\n"


def test_with_no_drainer_the_next_start_delivers_it(spool, tmp_path, key):
    run(tmp_path, key, KILLED)
    assert any(spool.glob("*.ring"))
    run(tmp_path, key, "pass")
    assert outcome(key) == "satisfied"
    assert not any(spool.iterdir())


def test_a_program_beside_an_agent_needs_no_url(binary, spool, tmp_path, key):
    run(tmp_path, key, "both()", "import os; del os.environ['ROVE_URL']")
    with running(binary, "agent"):
        assert outcome(key) == "satisfied"
        until(lambda: not any(spool.glob("*.ring")))


def test_a_program_goes_on_as_its_agent_stops_and_returns(binary, spool, new_client, key):
    with running(binary, "agent") as agent:
        client = new_client()
        until(lambda: client._carrier.sender.pump.is_drained)
        for count, sent in enumerate([signal.SIGSTOP, signal.SIGCONT, signal.SIGKILL], 1):
            agent.send_signal(sent)
            for _ in range(1000):
                client.emit("parcel", key, "scanned", label="x" * 100)
            client.flush(PATIENCE)
            assert has_events(key, 1000 * count)
            until(lambda sent=sent: bool(client._carrier.sender.pump._dialled) == (sent != signal.SIGCONT))
    assert client.stats().dropped == 0


def test_a_ring_goes_on_in_memory_once_its_tmpfs_is_nearly_full(new_client, key, monkeypatch):
    client = new_client()
    monkeypatch.setattr(rove._spool, "_has_room", lambda _: False)
    for _ in range(500):
        client.emit("parcel", key, "scanned", label="x" * 1000)
    assert client._carrier.sender.ring.in_memory
    client.close()
    assert has_events(key, 500)


def test_a_directory_that_can_hold_no_ring_is_reported(new_client, key, monkeypatch):
    monkeypatch.setenv("ROVE_SPOOL", "/proc/self")
    client = new_client()
    client.emit("parcel", key, "paid")
    client.close()
    assert "not on tmpfs" in str(client.errors[0])
    assert has_events(key, 1)


@pytest.mark.parametrize("pause", [0, 1])
def test_a_program_that_closes_all_descriptors_loses_no_event(any_ring, tmp_path, key, pause):
    """A daemon does that, and its own files then get the same numbers."""
    program = f"""
    pay(); client.flush(); os.closerange(3, 1024)
    files = [open("{tmp_path}/own", "ab", 0) for _ in range(20)]
    time.sleep({pause}); release(); client.flush(10); client.close()
    for file in files: file.write(b".")"""
    run(tmp_path, key, program)
    assert outcome(key) == "satisfied"
    assert (tmp_path / "own").read_bytes() == b"." * 20


def test_a_program_that_closes_all_descriptors_gets_a_new_ring(cluster, tmp_path, key):
    run(tmp_path, key, "pay(); client.flush(); os.closerange(3, 1024); time.sleep(1); release(); os._exit(0)")
    assert outcome(key) == "satisfied"


def test_every_close_tells_of_events_that_stay_in_the_ring(spool, new_client, key):
    client = new_client(nodes=["http://127.0.0.1:1"])
    client.emit("parcel", key, "paid")
    for _ in range(2):
        with pytest.raises(TimeoutError, match="1 events"):
            client.close(0)
