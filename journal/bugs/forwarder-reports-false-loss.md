# One node with another scheme made the forwarder report a loss, and ended relays

**Found by.** A tester of the connectors (connectors-15). Another found the same in the relay.

**How it showed.** The first node in `--url` had HTTPS and answered plain HTTP with 400. The forwarder sent a notice of a loss, advised removing its cursor, and
exited. Relays exited too.

**Cause.** Any 400 counted as a refused cursor, and as the whole cluster's answer.

**Fix.** Only the codes `cursor_gone` and `bad_cursor` are a loss. A refusal with no code of rove's, other than 401 and 403, and a certificate or scheme that
does not fit, end a reader or a relay only when every node has given one in a row.

**Test.** `TestOnlyARefusedCursorIsALoss` (internal/tools/forward) failed without the fix with "the forwarder sent 2 notices", and
`TestTheRelayPassesOverANodeWithAnotherScheme` (internal/tools/outbox) with the relay's exit. The stand-in node of the forwarder's older tests now gives its 400
the code that a real one does.

**Rerun.** The script held: no notice, and 10 of 10 later violations.
