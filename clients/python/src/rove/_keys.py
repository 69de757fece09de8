"""Numbers each key's events, in bounded memory."""

from collections import OrderedDict

from ._frames import encode_subject
from ._token import NOTHING, Name

_STAGE_BYTES = (2 << 20, 6 << 20, 18 << 20)
_BITS_FOR_A_KEY = 20
"""Makes a full stage claim under one new key in 500."""


class KeyState:
    """This process's place in one key's order."""

    __slots__ = ("followed", "name", "seq", "source", "subject", "used_at")

    def __init__(self, name: Name, source: str) -> None:
        self.name = name
        self.source = source
        self.subject = encode_subject(name, source)
        self.seq = 0
        self.followed = NOTHING
        """The other sources' events that the latest event followed."""
        self.used_at = 0.0


class RetiredKeys:
    """A Bloom filter of the keys that have had an earlier source.

    A monitor that may have lost events can't judge one that resumes a source, so a new key should not say that it does.
    """

    def __init__(self) -> None:
        self._stages: list[bytearray] = []
        self._room = 0

    @staticmethod
    def _probes(name: Name) -> range:
        value = hash(name)
        first, step = value & 0xFFFFFFFF, value >> 32 | 1
        return range(first, first + 4 * step, step)

    def __contains__(self, name: Name) -> bool:
        for stage in self._stages:
            for probe in self._probes(name):
                if not stage[(probe >> 3) % len(stage)] >> (probe & 7) & 1:
                    break
            else:
                return True
        return False

    def add(self, name: Name) -> None:
        if name in self:
            return
        self._room -= 1
        if self._room <= 0 and len(self._stages) < len(_STAGE_BYTES):
            self._stages.append(bytearray(_STAGE_BYTES[len(self._stages)]))
            self._room = 8 * len(self._stages[-1]) // _BITS_FOR_A_KEY
        stage = self._stages[-1]
        for probe in self._probes(name):
            stage[(probe >> 3) % len(stage)] |= 1 << (probe & 7)


class KeyTable:
    """Evicts the keys that were least recently used.

    One that returns gets a source of a later generation, which the monitor puts after the earlier ones.
    """

    def __init__(self, process: str, limit: int) -> None:
        self.retired = RetiredKeys()
        self._process = process
        self._limit = limit
        self._states: OrderedDict[Name, KeyState] = OrderedDict()
        self._generation = 0
        self._source = f"{process}#0"

    def use(self, name: Name, now: float, retention: float) -> KeyState:
        """The cluster may have forgotten a key that was idle for so long, and would wait for its earlier events."""
        state = self._states.get(name)
        if state and state.used_at < now - retention:
            self._evict(state)
            state = None
        if state is None:
            if len(self._states) >= self._limit:
                self._evict(next(iter(self._states.values())))
            state = self._states.setdefault(name, KeyState(name, self._source))
        self._states.move_to_end(name)
        state.used_at = now
        return state

    def _evict(self, state: KeyState) -> None:
        self._states.pop(state.name, None)
        self.retired.add(state.name)
        if state.source == self._source:
            self._generation += 1
            self._source = f"{self._process}#{self._generation}"
