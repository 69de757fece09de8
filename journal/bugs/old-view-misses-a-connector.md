# A node with an old view ignored a connector

**Found by.** A tester of earlier leads.

**How it showed.** A connector announced its type while one node was cut off. 200 triggers of live keys were then `violated` there, and inconclusive at any other node.

**Cause.** A host took the connectors from its own view, and a commit did not show which that was.

**Fix.** An announcement gives the keys of its entities a new edition, which a node can't load without that view.

**Cost.** Each such key is rewritten once for each announcement that changes something. A control leader of the earlier release does not do this.

**Tests.** `TestANodeWithAnOldViewJudgesByNoReplacedRule`.
