# A released caller lost the sure edges of a response

Found by a tester who ran clients of `bb9736ec` beside new ones. No release had it.

**How it showed.** A new handler emitted first and then wrote 60 KB. An old caller's next event needed only that edge, and was `inconclusive` in 200 of 200 calls that had a reference. So a fleet in the middle of an upgrade judged little.

**Cause.** The old client takes an `r2.` token for damaged, and keeps none of its events. It does the same to a list of tokens that has one, so the references can't go in a second token.

**Fix.** That client names itself by an `@` in `Rove-Stream`. It now gets an `r1.` token with the same events, and `lost-context` in place of each reference. A sure match then decides, and all 200 were satisfied.

**What remains.** Its true violations after such a response are still `inconclusive`. Requests, queues and gRPC don't show their reader's release, so a token with a reference is still lost whole there.

**Test.** `TestAReleasedCallerKeepsTheSureEventsOfAResponse`, its like in Node.js, and the download in `TestAReleasedClientBesideThisOne`.
