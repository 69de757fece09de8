# The service that a forbidden match blamed depended on arrival

**Recorded by the project** as a known issue.

**How it showed.** Under `forbid: a`, a trigger followed an `a` of each of two services. Its verdict blamed the one whose event had arrived last.

**Cause.** The search takes the newest facts first, and stops at its first match.

**Fix.** The verdict blames the service that sorts first among the first events of all sure matches. After a match, the search runs again with only the services that sort before it (`monitor/culprit.go`). That costs nothing if one service sends all such events. It begins with format 5, since `TestGoldenStatesAndVerdicts` showed that the message would otherwise differ from that of `4e200e32`.

**What it does not cover.** The further searches share about a millisecond, since one that fails can take hours. Past that, or after a cut, arrival can still choose. So it does among the events of the blamed service, which the message names.
A `never` rule gives its verdict at its first match. A run that ends there and one in which another match follows are the same until then, so its blame can't be independent of arrival.

**Tests.** `TestWhatAForbiddenMatchBlamesDoesNotDependOnArrival` failed before. `TestTheFindingsOfRandomHistoriesDoNotDependOnArrival` now has five `forbid` rules.
`TestNoMatchBlamesByArrival` is an expected failure for `never` and for the events of one service.
