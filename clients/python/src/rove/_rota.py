"""Says which node to dial, and when. It does no I/O."""

import random

MIN_PATIENCE, _MAX_PATIENCE = 1.0, 4.0
"""How long a line may be silent. Each failed round of the nodes doubles it."""
_MIN_PAUSE, _MAX_PAUSE = 0.02, 1.0
"""Between those rounds."""
_MIN_RETURN, _MAX_RETURN = 2.0, 60.0
"""Between attempts to go back to the first node."""

_jitter = random.SystemRandom()  # which leaves the program's seeded numbers alone


class Rota:
    def __init__(self, nodes: int) -> None:
        self.next = self.failures = 0
        self.dial_at = self._return_at = 0.0
        self._nodes = nodes
        self._return_after = _MIN_RETURN

    @property
    def _rounds(self) -> int:
        return min(self.failures // self._nodes, 10)

    @property
    def patience(self) -> float:
        """A new line to a client's only URL may reach the same busy node, so that gets longer."""
        return min(MIN_PATIENCE * 2.0 ** max(self._rounds, self._nodes == 1), _MAX_PATIENCE)

    def fail(self, index: int, now: float) -> None:
        self.failures += 1
        if now > self._return_at + _MAX_RETURN:
            self._return_after = _MIN_RETURN
        self.next, self.dial_at, self._return_at = (index + 1) % self._nodes, now, now + self._return_after
        if self.failures % self._nodes == 0:
            self.dial_at += min(_MIN_PAUSE * 2 ** (self._rounds - 1), _MAX_PAUSE) * _jitter.uniform(0.5, 1)

    def may_return(self, now: float) -> bool:
        """Counts an attempt to go back to the first node, if one is due."""
        if is_due := now >= self._return_at:
            self._return_after = min(2 * self._return_after, _MAX_RETURN)
            self._return_at = now + self._return_after
        return is_due
