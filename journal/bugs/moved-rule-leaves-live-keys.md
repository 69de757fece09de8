# A moved rule left live keys, or came back

**Found by.** A tester of the operator's tools.

**How it showed.** Plain puts moved `starts` and a rule to a team's set. A later change of one label in the old set, for existing keys, took both off those keys in silence. In another order, removing the moved rule brought its first text back.

**Cause.** An edition has each set's last put for existing keys, and a put was compared only with the newest rules.

**Fix.** A put for existing keys is refused if it would take away what has only moved, or uncover another set's old rule. A rule that is just the same may come from its new set first, so a move loses nothing.

**Cost.** A team may have to wait for another's put. A rule that changes as it moves needs a new name, or two puts.

**Tests.** `TestWhatMovesToAnotherSetStaysOnLiveKeys` and `TestRemovingAMovedRuleBringsNoOldOneBack`.
