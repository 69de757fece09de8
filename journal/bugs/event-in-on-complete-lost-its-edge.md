# An event in a servlet's onComplete lost its edge

**Found by.** A reader of the Java client, with no run.

**How it showed.** The caller's next event was sure, and did not follow it, although Tomcat answers only after its listeners.

**Cause.** The reply ended at `complete()`, or with the last dispatch.

**Fix.** If the program has added listeners, the reply ends after the last of them. Rove's own listener is added again behind each.

**Cost.** Where a container answers before its listeners, such a response has a reference in place of the whole flow.

**Test.** `anEventInOnCompleteIsCarried`, in three ways of ending.
