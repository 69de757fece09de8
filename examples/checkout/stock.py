"""Reserves stock for each order on the topic, and leaves a row for the depot. Usage: stock.py BROKERS DATABASE"""

import signal
import sys

import confluent_kafka
import psycopg

import rove
import rove.psycopg

signal.signal(signal.SIGTERM, lambda *_: sys.exit())
client = rove.Client("stock")
database = psycopg.connect(sys.argv[2], autocommit=True)
orders = confluent_kafka.Consumer(
    {
        "bootstrap.servers": sys.argv[1],
        "group.id": "stock",
        "auto.offset.reset": "earliest",
        "enable.auto.offset.store": False,
    }
)


def reserve(order):
    held = order.startswith("risky")
    with rove.psycopg.transaction(database, client) as events:
        insert = "INSERT INTO shipments (id, held) VALUES (%s, %s) ON CONFLICT DO NOTHING"
        if not database.execute(insert, [order, held]).rowcount:
            return  # the message was delivered again
        events.emit("order", order, "reserved")
        if order.startswith("gift"):  # The bug: wrapping a gift reserves it again.
            events.emit("order", order, "reserved")
        if held:
            events.emit("order", order, "held")


orders.subscribe(["orders"])
while True:
    message = orders.poll()
    if message.error():
        print(message.error(), file=sys.stderr)
        continue
    record = rove.kafka_record(message.topic(), message.partition(), message.offset(), message.timestamp()[1])
    with client.flow(message.headers(), record):
        reserve(message.key().decode())
    orders.store_offsets(message)
