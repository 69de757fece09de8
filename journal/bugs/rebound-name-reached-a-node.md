# Any web site could use a node that had no token

**Found by.** A tester of the HTTP interface.

**How it showed.** With the headers that a browser sends once a site's name points at 127.0.0.1, a put replaced the rules, and raw attributes were read.

**Cause.** The node compared the origin with `Host`, and never asked whether `Host` was its own. The connector for spans had no check either.

**Fix.** With no token, both refuse any `Host` that a web site could own, also in the express lane.

**Cost.** A proxy that passes on a dotted name needs the node to have a token. The first fix allowed every name with no dot, since nginx sends its upstream's name by default. But a neighbour on the local network can answer for such a name. A browser always adds the port, and nginx does not, so such a name is now allowed only with no port, and never on port 80 or 443.

**Test.** `TestANodeWithNoTokenAnswersOnlyToItsOwnNames` and `TestANodeWithNoTokenRefusesAnothersNameThatHasNoDot` (internal/server/httpapi).
