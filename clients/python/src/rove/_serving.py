"""What the middleware does for one request, whatever the server."""

from . import _fields as fields
from ._call import Call
from ._client import Client
from ._fields import CONTEXT, KEEPS, LIBRARY, NOTE, Fields
from ._flow import Body
from ._process import LOCK
from ._reading import Reading
from ._token import EMPTY, LOST, unread_of

MARKER = "rove.served"
"""Shows a middleware further in, as that of a mounted application, that it has nothing to do."""


class Serving:
    def __init__(self, client: Client, request: Fields, address: str) -> None:
        self._carrier = carrier = client._carrier
        self._request = request
        self._address = address
        self._call: Call | None = None
        self._ended = False
        library = request[LIBRARY]
        with LOCK:
            self._received = carrier.read(fields.token_text(request))
            if library and not library.startswith(KEEPS) and request["transfer-encoding"]:
                self._received = self._received.join(LOST)  # an earlier release tells nothing during its upload
            # A server can leave one request's context to the next on its connection, so the current flow is ignored.
            self.flow = carrier.begin(None, self._received)
            counts = request[NOTE] and self._received.refs
            self.upload = Reading(carrier, self.flow, self._received, request[NOTE]) if counts else None

    def stamp(self, reply: Fields, whole: bool) -> list[tuple[str, str]]:
        """The fields that take the place of any that a gateway has copied. `whole` says that the body is known."""
        carrier, flow, library = self._carrier, self.flow, self._request[LIBRARY]
        released = "@" in library  # a caller of that release would lose a whole token over one reference
        sealed = carrier.settings.always_seal or fields.is_from_outside(self._address, self._request)
        budget = carrier.settings.header_bytes or fields.reply_token_bytes(reply)
        with LOCK:
            relayed = carrier.read(reply[CONTEXT]).join(LOST if reply[LIBRARY] == "open" else EMPTY)
            flow.absorb(relayed)
            if not (whole or released or self._call):
                self._call = carrier.open_call(flow)
                unread = {source: mark for source, mark in unread_of(relayed.refs).items() if not flow.has_read(source)}
                if reply[NOTE] and unread:
                    flow.hold(Body(unread, lambda: self._ended))
            past = carrier.past(flow)
            # A cache would give what the caller has sent to others. A lossy token may stand for more.
            if (released or library.startswith(KEEPS)) and not self._received.lossy:
                past = past.since(self._received)
            if released:
                past = past.with_references_lost().join(EMPTY if whole else LOST)
            text = carrier.write(flow, past, sealed, budget, self._call.token if self._call else EMPTY)
        own = {CONTEXT: text, NOTE: self._call and fields.digest_of(self._call.source), LIBRARY: library and "whole"}
        return [(name, value) for name, value in own.items() if value]

    def wrote(self, size: int) -> None:
        if self._call and size:
            self._call.wrote(size)

    def end(self) -> None:
        """Follows the end of the response."""
        if self._call:
            self._call.end()
        self._ended = True

    def close(self) -> None:
        """Follows the end of the handler."""
        self.end()
        if self.upload:
            self.upload.close()
