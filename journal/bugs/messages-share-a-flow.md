# Messages with the request's token shared one flow

Found by a tester of the clients, as a lead.

**How it showed.** Two messages with empty tokens raced in one handler, and 20 of 20 were satisfied.

**Cause.** `Import` kept the flow if the text was the one that it had been imported from, for the sake of a second layer of middleware.

**Fix.** That case is deleted. [Gathering](import-in-handler-hides-events.md) serves the second layer.

**Test.** `TestMessagesWithOneTokenStayConcurrent` found the payment in the release's past without the fix. Its twin in `clients/node/test/edges.test.ts` failed too.

**Rerun.** 0 of 20 races passed.
