"""Every event is acknowledged, or counted and marked as dropped."""

import contextlib
import ssl
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

import rove
from support import Proxy, events, monitor, outcome, until


def is_marked(key):
    return any(verdict["rule"] == "*" and verdict["reason"] == "dropped" for verdict in monitor(key)["verdicts"])


@pytest.mark.parametrize("fault", ["frozen", "deaf", "down"])
def test_it_leaves_a_failing_node_and_returns(in_memory, new_client, cluster, proxy, key, fault):
    client = new_client(nodes=[proxy.url, cluster.urls[1]])
    until(lambda: client.stats().connects)
    proxy.state = fault
    client.emit("parcel", key, "paid")
    client.emit("parcel", key, "released")
    client.flush()
    assert (client.stats().acked, outcome(key)) == (2, "satisfied")

    def reaches_first_node():
        client.emit("parcel", key + "b", "scanned")
        client.flush()
        return any(arrival["node"] == "n1" for arrival in monitor(key + "b", "/events")["events"])

    proxy.state = "open"
    until(reaches_first_node)


def test_threads_share_a_small_key_table_and_window(any_ring, new_client, key):
    client = new_client(keys=3, window=64)

    def work(number):
        with client.flow():
            client.emit("parcel", f"{key}-{number}", "paid")
            for i in range(200):
                client.emit("parcel", f"{key}-{i % 16}", "scanned")
            client.flush()
            client.emit("parcel", f"{key}-{number}", "released")

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(work, range(16)))
    client.close()
    assert client.stats().acked == 16 * 202
    assert {outcome(f"{key}-{number}") for number in range(16)} == {"satisfied"}


@pytest.mark.parametrize("value", [float("nan"), object(), "x" * 300_000], ids=["nan", "object", "large"])
def test_a_bad_event_is_dropped_and_marked(any_ring, bank, key, value):
    bank.emit("parcel", key, "paid", value=value)
    with pytest.raises(rove.RoveError, match="1 events were dropped"):
        bank.close()
    assert [error.code for error in bank.errors] == ["dropped"]
    assert is_marked(key)


@pytest.mark.parametrize(("entity", "name"), [("pracel", "P1"), ("parcel", None), ("parcel", "\ud800")])
def test_a_refusal_is_reported(any_ring, bank, entity, name):
    bank.emit(entity, name, "paid")
    with pytest.raises(rove.RoveError, match="nodes refused 1"):
        bank.close()
    assert any(error.code == "refused" and entity in str(error) for error in bank.errors)


@pytest.mark.parametrize(
    "options", [{"buffer_bytes": 1}, {"buffer_bytes": 1, "drop_bytes": 1}, {"give_up": 0.01}], ids=str
)
def test_drops_in_an_outage_are_marked_afterwards(new_client, depot, proxy, key, options):
    proxy.state = "down"
    bank = new_client(nodes=[proxy.url], **options)
    for i in range(20):
        bank.emit("parcel", f"{key}-{i}", "paid")
    assert bank.stats().filtered == (20 if "drop_bytes" in options else 0)
    with pytest.raises(TimeoutError):
        bank.flush(0.05)
    proxy.state = "open"
    bank.flush()
    assert bank.stats().dropped == 20
    for i in range(21):
        depot.emit("parcel", f"{key}-{i}", "released")
    depot.flush()
    assert [is_marked(f"{key}-{i}") for i in range(21)] == [True] * 20 + [False]


def test_a_closed_client_counts_what_it_can_not_send(in_memory, new_client, proxy, key):
    proxy.state = "frozen"
    client = new_client(nodes=[proxy.url])
    client.emit("parcel", key, "paid")
    with pytest.raises(TimeoutError, match="1 events"):
        client.close(0.05)
    client.emit("parcel", key, "paid")
    assert (client.stats().dropped, client.stats().buffered) == (2, 0)
    assert "the client is closed" in str(client.errors[-1])


def test_a_wrong_token_is_reported(any_ring, new_client, cluster):
    client = new_client(nodes=cluster.urls, token="wrong")
    assert "401" in str(until(lambda: client.errors)[0])


def test_tls(new_client, cluster, tmp_path, key):
    certificate, private = tmp_path / "cert.pem", tmp_path / "key.pem"
    request = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=localhost -addext subjectAltName=DNS:localhost"
    subprocess.run([*request.split(), "-out", certificate, "-keyout", private], check=True, capture_output=True)
    server = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    server.load_cert_chain(certificate, private)
    with contextlib.closing(Proxy(cluster.urls[0], server)) as proxy:
        wary = new_client(nodes=[proxy.url])
        assert "CERTIFICATE_VERIFY_FAILED" in str(until(lambda: wary.errors)[0])
        client = new_client(nodes=[proxy.url], tls=ssl.create_default_context(cafile=certificate))
        for i in range(40):  # more than a socket takes at once
            client.emit("parcel", f"{key}-{i}", "scanned", label="x" * 200_000)
        client.close()
    assert len(events(f"{key}-39")[0]["attrs"]["label"]) == 200_000


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        ({"nodes": []}, "ROVE_URL"),
        ({"nodes": ["127.0.0.1:7701"]}, "not a URL"),
        ({"nodes": "http://127.0.0.1:port"}, "not a URL"),
        ({"name": "a b"}, "only letters"),
        ({"token": "a\r\nb"}, "control character"),
        ({"window": 0}, "window"),
        ({"header_bytes": 10}, "at least 128"),
        ({"baggage_hosts": ["http://gateway"]}, "baggage host"),
    ],
)
def test_a_bad_option_names_its_cause(in_memory, options, cause):
    with pytest.raises(ValueError, match=cause):
        rove.Client(**options)
