# Node.js added to `Vary: *`

**Found by** a tester of the clients, by reading.

**How it showed.** A handler's `Vary: *` left as `*, Rove-Context, Rove-Stream`. A cache that knows only the bare star would store that response.

**Cause.** Node.js joins its names to the handler's line, where the other three clients add a line.

**Fix.** A bare star is left alone, since it already covers every field. That costs nothing.

**Test.** "a response that varies on everything keeps its bare star" in crossings.test.ts.
