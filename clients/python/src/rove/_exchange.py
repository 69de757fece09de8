"""What a caller's wrapper does for one request, whatever the library."""

from urllib.parse import urlsplit

from . import _baggage as baggage
from . import _fields as fields
from ._bytes import Malformed
from ._client import Client
from ._fields import CONTEXT, KEEPS, LIBRARY, NOTE, Fields
from ._process import LOCK
from ._reading import Reading
from ._scope import current
from ._text import fit, is_plain, parse
from ._token import EMPTY, LOST, Token, lost_at


class Exchange:
    def __init__(self, client: Client, url: str, request: Fields, streams: bool, hosts: set[str]) -> None:
        """`streams` says that the body is still in the making. `hosts` is shared by a request and its redirects."""
        self._carrier = carrier = client._carrier
        self._flow = flow = current()
        self._request = request
        settings, target = carrier.settings, urlsplit(url)
        hosts.add(host := target.netloc.rpartition("@")[2])
        trusted = len(hosts) == 1 and fields.is_private(host) and fields.is_private(request["host"])
        self._sealed = settings.always_seal or not trusted
        self._target, self._host = target, host
        self._has_baggage = baggage.is_named(target.hostname or "", settings.baggage_hosts)
        self.fields = {LIBRARY: KEEPS}
        """What to set in the request, once any copies of rove's own fields are removed."""
        with LOCK:
            self._given = carrier.read_alone(request[CONTEXT])
            self.upload = carrier.open_call(flow) if streams else None
            self._sent = self._given.join(carrier.past(flow))
        if self._has_baggage:  # the service may hear more before it passes this on
            text = carrier.write(None, self._sent, True, baggage.TOKEN_BYTES, LOST)
            self.fields[baggage.FIELD] = baggage.with_token(request[baggage.FIELD], text)
        budget = settings.header_bytes or fields.request_token_bytes(url, {**request, **self.fields})
        if text := carrier.write(flow, self._sent, self._sealed, budget, self.upload.token if self.upload else EMPTY):
            self.fields[CONTEXT] = text
        if self.upload:
            self.fields[NOTE] = fields.digest_of(self.upload.source)

    def sending(self, size: int) -> None:
        if self.upload and size:
            self.upload.wrote(size)

    def sent(self) -> None:
        """Follows the last chunk of the request's body."""
        if self.upload and not self._request["content-length"]:
            self.upload.wrote(0)  # the handler sees the end only after this
        self.end()

    def end(self) -> None:
        if self.upload:
            self.upload.end()

    def lose(self, cause: str) -> None:
        with LOCK:
            self._carrier.lose(self._flow, cause, self._lost())

    def _lost(self) -> Token:
        return lost_at(self._carrier.settings.name, self._host)

    def answered(self, status: int, reply: Fields) -> Reading | None:
        """Takes a response's header, and returns what must count its body, if anything."""
        carrier, flow, upload = self._carrier, self._flow, self.upload
        with LOCK:
            token = carrier.read(reply[CONTEXT])
            if upload:
                token = token.without(lambda source: source == upload.source)
            given = self._given.beyond(flow.request if flow else EMPTY)
            carrier.follow(flow, token.join(given) if reply[LIBRARY] else token)  # it has left that out
            stamped = bool(reply[LIBRARY] or reply[CONTEXT])
            replaced = carrier.hosts.may_be_replaced(self._target, stamped, status if flow else 0)
            if not reply[LIBRARY] and self._has_baggage:
                carrier.follow(flow, self._lost())
            elif replaced:
                self.lose(
                    f"an answer from {self._host} has passed no middleware, so a handler's events may be "
                    "missing; put rove's outermost, or list a service that has no events in ROVE_UNINSTRUMENTED"
                )
            return Reading(carrier, flow, token, reply[NOTE]) if reply[NOTE] and token.refs else None

    def put_back(self, reply: Fields) -> dict[str, str]:
        """The response's token with what its sender has left out, since a gateway may copy it to another caller."""
        settings, text = self._carrier.settings, reply[CONTEXT]
        sent = self._sent.beyond(self._flow.request) if self._flow else self._sent
        if not reply[LIBRARY] or not sent:
            return {}
        sealed = self._sealed or fields.names_outsider(self._request) or (text and not is_plain(text))
        with LOCK:
            try:
                added = parse(text, settings.sealer)
            except Malformed:
                return {}
        budget = settings.header_bytes or fields.reply_token_bytes(reply)
        return {CONTEXT: fit(sent.join(added), budget, settings.sealer if sealed else None)[0]}
