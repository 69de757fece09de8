# In a trace, a call through a proxy did not follow its server

**Found by** a tester of the clients, with files in the shapes that nginx and Envoy write.

**How it showed.** A server's span whose parent was a proxy's server span, or a span made by hand, gave a false `violated`. No flag helped.

**Cause.** Only a client with its server counted as a call, and only spans with no kind as unknown. Every other pair counted as surely not awaited.

**Fix.** Only a consumer, or a producer's child, is surely not awaited. Any other child in another process needs `--calls`. A trace that has a flaw does not ask for it, since nothing of it is judged.

**A first version refused too much.** A tester of the fix found that Zipkin's sample from Yelp, which both releases read, now needed the flag. It names one process's spans after two services.
So a file is refused only if the parent is a client, the child is a server, or neither has a kind. Otherwise it is read, and what follows the parent's end is `inconclusive` (`TestAChildElsewhereThatNoKindCallsLeavesOnlyItsParentsEndOpen`).
Leaving that end unordered, as the releases did, would bring the false violation back.

**Cost.** Files with such spans are refused, or have such marks, until they get `--calls`.

**Test.** `TestACallThroughSpansOfOtherKindsNeedsToBeTold` failed without the fix. In the tester's script all three shapes are refused with no flag, and satisfied with `--calls sync`.
