"""A wrapped object behaves as the one that it wraps, and one thread's work holds up no other."""

import io
import threading
from unittest.mock import Mock

import pytest
import requests

import rove._carrier
import rove._notes
import rove.requests
from rove._exchange import Exchange
from rove._fields import Fields
from rove._process import LOCK
from rove._scope import Scope
from rove._serving import Serving
from rove.wsgi import _Input


def test_an_adapter_takes_its_settings(bank):
    session = rove.requests.instrument(requests.Session(), bank)
    session.get_adapter("http://bank").max_retries = 3
    assert session.adapters["http://"].max_retries == 3


@pytest.mark.parametrize("lines", [lambda body: [next(body), *body], lambda body: list(io.TextIOWrapper(body))])
def test_an_upload_is_a_file_that_is_counted(lines):
    reading = Mock(size=0)
    assert len(lines(_Input(io.BytesIO(b"parcel\nP1\n"), reading, None))) == 2
    assert reading.size == 10
    assert reading.finish.called


def test_an_emit_does_not_wait_while_another_thread_writes_a_token(bank, key, monkeypatch):
    def fit_slowly(*args):
        other = threading.Thread(target=bank.emit, args=["parcel", key, "paid"])
        other.start(), other.join(1)
        if other.is_alive():
            raise TimeoutError
        return fit(*args)

    fit = rove._carrier.fit
    monkeypatch.setattr(rove._carrier, "fit", fit_slowly)
    bank.export()


@pytest.mark.parametrize("module", [rove._carrier, rove._notes])
@pytest.mark.parametrize("way", ["message", "request", "response"])
def test_a_header_and_its_note_are_encoded_without_the_lock(new_client, key, monkeypatch, module, way):
    client, held, fit = new_client(header_bytes=192), [], module.fit
    serving = Serving(client, Fields(), "127.0.0.1", "POST")
    ways = {
        "message": client.headers,
        "request": lambda: Exchange(client, "http://bank", Fields(), False, set()),
        "response": lambda: serving.stamp(Fields(), whole=True),
    }
    monkeypatch.setattr(module, "fit", lambda *args: held.append(LOCK._is_owned()) or fit(*args))
    with Scope(serving.flow):
        client.emit_all([("parcel", f"{key}{i}") for i in range(10)], "paid")
        ways[way]()
    assert held
    assert not any(held)
