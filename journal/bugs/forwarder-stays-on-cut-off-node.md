# The forwarder stayed with a node that was cut off

**Found by.** A tester of the connectors (connectors-8).

**How it showed.** Its node was cut off from the other four. It logged nothing, and delivered 0 of 100 new violations, with two working nodes in `--url`.

**Cause.** The node went on sending cursors, and a reader left a node only for silence.

**Fix.** A follower's cursor lines say `"ready":false` while the node's `/readyz` fails. After 2 s of those, rove's readers resume at their next node.

**Other ways.** Ending the stream would also help readers that ignore the field. But a node can't tell being cut off from the others being down, and `follow` is
promised to go on then.

**Test.** `TestAFollowerIsToldWhileItsNodeIsNotReady` (internal/server/httpapi) and `TestAFollowerLeavesANodeThatIsNotReady` (internal/tools/apiclient). Without
the fix both timed out.

**Rerun.** The script held: all 100 were delivered.
