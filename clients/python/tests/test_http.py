"""What the conformance kit does not ask of the HTTP adapters."""

import io
import wsgiref.util

import httpx
import pytest
import requests
import urllib3
from opentelemetry import propagate

import rove.httpx
import rove.requests
from rove.wsgi import Middleware
from support import outcome, serving

LIBRARIES = {
    "requests": lambda client: rove.requests.instrument(requests.Session(), client),
    "httpx": lambda client: httpx.Client(transport=rove.httpx.Transport(client), follow_redirects=True),
}


@pytest.fixture(params=LIBRARIES)
def caller(request):
    return LIBRARIES[request.param]


def app(work=lambda environ: None, status="200 OK", *headers):
    def serve(environ, start_response):
        work(environ)
        start_response(status, list(headers))
        return [b"done"]

    return serve


def emitting(client, key, type, *answer):
    return Middleware(app(lambda _: client.emit("parcel", key, type), *answer), client)


def test_a_redirect_carries_order_and_is_sealed_for_another_host(new_client, bank, depot, key, caller):
    seen = []

    def release(environ):
        seen.append(environ["HTTP_ROVE_CONTEXT"][:3])
        depot.emit("parcel", key, "released")

    shop = new_client()
    with (
        serving(Middleware(app(release), depot)) as second,
        serving(emitting(bank, key, "paid", "303 See Other", ("Location", second))) as first,
        shop.flow(),
    ):
        caller(shop).get(first)
    assert (seen, outcome(key)) == (["s1."], "satisfied")


@pytest.mark.parametrize(
    ("headers", "prefix"),
    [
        ({}, "s1."),
        ({"Rove-Stream": "keeps", "X-Forwarded-For": "10.0.0.1, [::ffff:10.0.0.2]:80"}, "r1."),
        ({"Rove-Stream": "keeps", "X-Forwarded-For": "192.0.2.1, 10.0.0.1"}, "s1."),
        ({"Rove-Stream": "keeps", "Forwarded": 'proto=https;for="[2001:db8::1]:80"'}, "s1."),
    ],
)
def test_an_outsider_gets_a_sealed_token(bank, key, headers, prefix):
    with serving(emitting(bank, key, "paid")) as url:
        assert requests.post(url, headers=headers).headers["rove-context"].startswith(prefix)


def test_an_answer_that_a_retry_hides_is_marked(bank, depot, key):
    apps = [Middleware(app(), bank), emitting(bank, key, "paid", "503 Busy")]
    session = LIBRARIES["requests"](depot)
    session.mount("http://", requests.adapters.HTTPAdapter(max_retries=urllib3.Retry(status_forcelist=[503])))
    with serving(lambda *request: apps.pop()(*request)) as url, depot.flow():
        assert session.get(url).status_code == 200
        depot.emit("parcel", key, "released")
    assert outcome(key) == "inconclusive"


def test_a_servers_own_error_is_marked(bank, depot, key, caller):
    def fail(_):
        bank.emit("parcel", key, "paid")
        raise RuntimeError("the bank has failed")

    with serving(Middleware(app(fail), bank)) as url, depot.flow():
        assert caller(depot).get(url).status_code == 500
        depot.emit("parcel", key, "released")
    assert outcome(key) == "inconclusive"


def test_a_listed_service_leaves_no_doubt(new_client, key, caller):
    depot = new_client(uninstrumented=["127.0.0.1"])
    with serving(app()) as url, depot.flow():
        caller(depot).get(url)
        depot.emit("parcel", key, "released")
    assert outcome(key) == "violated"


def test_a_script_with_no_flow_follows_its_replies(bank, depot, key, caller):
    with serving(emitting(bank, key, "paid")) as url:
        caller(depot).get(url)
    depot.emit("parcel", key, "released")
    assert outcome(key) == "satisfied"


def test_order_passes_a_service_that_has_only_opentelemetry(new_client, depot, key, caller):
    def forward(environ):
        headers = {}
        propagate.inject(headers, propagate.extract({"baggage": environ["HTTP_BAGGAGE"]}))
        assert "tenant=7" in headers["baggage"]
        requests.get(last, headers=headers)

    shop = new_client(baggage_hosts=["*.0.1"])
    with serving(emitting(depot, key, "released")) as last, serving(app(forward)) as between, shop.flow():
        shop.emit("parcel", key, "paid")
        caller(shop).get(between, headers={"Baggage": "tenant=7"}).raise_for_status()
    assert outcome(key) == "satisfied"


@pytest.mark.parametrize("body", [[b"done"], wsgiref.util.FileWrapper(io.BytesIO(b"done"))])
def test_the_server_gets_a_list_or_a_file_as_it_is(bank, body):
    def serve(_, start_response):
        start_response("200 OK", [("Content-Length", "4")])
        return body

    assert Middleware(serve, bank)({"wsgi.file_wrapper": wsgiref.util.FileWrapper}, lambda *_: None) is body


def test_the_write_callable_is_counted(bank, depot, key, caller):
    def serve(_, start_response):
        write = start_response("200 OK", [])
        write(b"paying")
        bank.emit("parcel", key, "paid")
        return [b", paid"]

    with serving(Middleware(Middleware(serve, bank), bank)) as url, depot.flow():
        assert caller(depot).get(url).text == "paying, paid"
        depot.emit("parcel", key, "released")
    assert outcome(key) == "satisfied"


def test_a_file_that_emits_is_read_in_its_flow(bank, depot, key):
    class Receipt(io.BytesIO):
        def read(self, size):
            if not self.tell():
                bank.emit("parcel", key, "paid")
            return super().read(size)

    def serve(_, start_response):
        start_response("200 OK", [("Content-Length", "4")])
        return wsgiref.util.FileWrapper(Receipt(b"done"))

    headers = []
    environ = {"wsgi.file_wrapper": wsgiref.util.FileWrapper}
    assert list(Middleware(serve, bank)(environ, lambda _, fields: headers.extend(fields))) == [b"done"]
    with depot.flow(headers):
        depot.emit("parcel", key, "released")
    assert outcome(key) == "satisfied"


@pytest.mark.parametrize("streams", [False, True])
def test_a_response_carries_another_flow_that_writes_it(bank, depot, key, caller, streams):
    other = bank.branch()

    def serve(_, start_response):
        write = start_response("200 OK", [])
        if streams:
            write(b"waiting")
        other.run(bank.emit, "parcel", key, "paid")
        other.run(write, b"paid")
        return []

    with serving(Middleware(serve, bank)) as url, depot.flow():
        assert caller(depot).get(url).text.endswith("paid")
        depot.emit("parcel", key, "released")
    assert outcome(key) == "satisfied"
