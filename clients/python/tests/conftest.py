"""A real cluster for all tests. ROVE_BINARY may name the program, which is otherwise built."""

import contextlib
import json
import os
import subprocess
import tempfile
import uuid
from pathlib import Path
from types import SimpleNamespace

import pytest

import rove
from support import PROJECT, Proxy, remove_rings, running, until

RULES = """
entity: parcel
settle: never
rules:
  - {name: paid-first, when: released, require: paid}
"""


@pytest.fixture(scope="session")
def binary(tmp_path_factory):
    if "ROVE_BINARY" in os.environ:
        return os.environ["ROVE_BINARY"]
    path = tmp_path_factory.mktemp("bin") / "rove"
    subprocess.run(["go", "build", "-o", path, "../../cmd/rove"], cwd=PROJECT, check=True)
    return path


@pytest.fixture(scope="session")
def cluster(binary, tmp_path_factory):
    rules = tmp_path_factory.mktemp("rules") / "rules.yaml"
    rules.write_text(RULES)
    with pytest.MonkeyPatch.context() as patch:
        patch.delenv("ROVE_SPOOL", raising=False)
        patch.setenv("ROVE_TOKEN", uuid.uuid4().hex)
        patch.setenv("PYTHONPATH", os.pathsep.join([str(PROJECT / "src"), str(PROJECT / "tests")]))
        with running(binary, "up", "--nodes=3", "--port=0", "--rules", rules, stdout=subprocess.PIPE) as up:
            urls = [node["url"] for node in json.loads(up.stdout.readline())["nodes"]]
            patch.setenv("ROVE_URL", ",".join(urls))
            yield SimpleNamespace(urls=urls)
        for url in urls:
            remove_rings(url)


@pytest.fixture
def spool(cluster, monkeypatch):
    """A directory for rings that nobody drains."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        monkeypatch.setenv("ROVE_SPOOL", directory)
        yield Path(directory)


@pytest.fixture
def in_memory(cluster, monkeypatch):
    monkeypatch.setenv("ROVE_SPOOL", "off")


@pytest.fixture(params=["cluster", "spool", "in_memory"])
def any_ring(request):
    """Rings that the first node drains, that nobody drains, and that are in no file."""
    request.getfixturevalue(request.param)


@pytest.fixture
def new_client(cluster):
    """Each client stands for a process. Unless it is given nodes, it has the cluster's secret before it is used."""
    clients = []

    def make(**options):
        errors = []
        client = rove.Client(on_error=errors.append, **options)
        client.errors = errors
        clients.append(client)
        if "nodes" not in options:
            until(lambda: client.stats().connects)
        return client

    yield make
    for client in clients:
        with contextlib.suppress(rove.RoveError, TimeoutError):
            client.close(0)


@pytest.fixture
def bank(new_client):
    return new_client(name="bank")


@pytest.fixture
def depot(new_client):
    return new_client(name="depot")


@pytest.fixture
def key():
    return uuid.uuid4().hex


@pytest.fixture
def proxy(cluster):
    with contextlib.closing(Proxy(cluster.urls[0])) as proxy:
        yield proxy
