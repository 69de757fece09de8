"""Tells the stall of some keys from an outage of all, by the order of the answers to events and notices.

An acknowledgement alone shows nothing, since it may be the first after an outage. So only a retry can make a client
drop stalled events: one that follows a new item's acknowledgement, when for a second only new items have gone through.
"""

import math

_PROOF_TIME = 1.0


class Stall:
    def __init__(self) -> None:
        self._begun = False  # an item has got a retry since a stalled one last went through
        self._since = math.inf  # when the first new item went through
        self._passed = False  # one has since the last retry
        self._proven = False

    def retried(self, now: float) -> None:
        """Follows an answer that asks for an item again."""
        self._proven |= self._passed and now - self._since >= _PROOF_TIME
        self._begun, self._passed = True, False

    def taken(self, was_stalled: bool, now: float) -> None:
        """Follows any other answer."""
        if was_stalled:
            self._begun, self._since, self._passed, self._proven = False, math.inf, False, False
        elif self._begun:
            self._since, self._passed = min(self._since, now), True

    def take_proof(self) -> bool:
        """Returns whether there has been such a retry since the last call."""
        proven, self._proven = self._proven, False
        return proven
