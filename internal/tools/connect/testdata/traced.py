"""Three services that have only OpenTelemetry's SDK. The arguments are two OTLP endpoints."""

import sys
import time

from opentelemetry import propagate
from opentelemetry.exporter.otlp.proto.http.trace_exporter import OTLPSpanExporter
from opentelemetry.sdk.resources import Resource
from opentelemetry.sdk.trace import TracerProvider
from opentelemetry.sdk.trace.export import BatchSpanProcessor
from opentelemetry.trace import Link, SpanKind, StatusCode


def service(name, endpoint):
    resource = Resource({"service.name": name, "service.instance.id": name + "-1"})
    provider = TracerProvider(resource=resource)
    provider.add_span_processor(BatchSpanProcessor(OTLPSpanExporter(endpoint + "/v1/traces")))
    return provider.get_tracer(name).start_as_current_span


shop = service("shop", sys.argv[1])
payments = service("payments", sys.argv[2])
depot = service("depot", sys.argv[2])


def call(name, parcel):
    with shop("POST", kind=SpanKind.CLIENT, attributes={"http.response.status_code": 200}):
        headers = {}
        propagate.inject(headers)
        attributes = {"parcel.id": parcel, "amount": 12.5}
        with payments(name, propagate.extract(headers), SpanKind.SERVER, attributes) as span:
            if parcel == "declined":
                span.set_status(StatusCode.ERROR)
    time.sleep(0.002)


def order(parcel, *steps):
    with shop("checkout", kind=SpanKind.SERVER):
        for step in steps:
            call(step, parcel)
        with shop("send", kind=SpanKind.PRODUCER) as span:
            link = Link(span.get_span_context())
    attributes = {"parcel.id": parcel, "messaging.operation.type": "process"}
    with depot("released", kind=SpanKind.CONSUMER, attributes=attributes, links=[link]):
        pass


for i in range(20):
    order(f"good-{i}", "paid")
order("unpaid")
order("declined", "paid")
order("seized", "paid", "seized")
