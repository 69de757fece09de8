"""Sends events to a rove cluster, and carries their causal order between services.

The adapters are in `rove.wsgi`, `rove.asgi`, `rove.requests`, `rove.httpx`, `rove.futures` and `rove.psycopg`.
"""

from ._carried import carry
from ._client import Branch, Client
from ._kafka import kafka_record
from ._ledger import Stats
from ._reports import RoveError

__all__ = ["Branch", "Client", "RoveError", "Stats", "carry", "kafka_record"]
