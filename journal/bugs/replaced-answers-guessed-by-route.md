# A route's first replaced answer lost its edge

A known issue of `4e200e32`. A tester of the Go and Node.js clients found the case of baggage.

**How it showed.** An outer layer answered in a handler's place, and the caller stayed sure. With an id that has no digit, every call was a first one. A third party's first 500 made its caller unsure. Work with no flow stayed sure after a baggage host's answer.

**Cause.** Such an answer has the bytes of a service with no middleware, so the clients guessed by route and status.

**Fix.** The guesses are gone. An answer with no sign of the middleware is doubted if its host is private or has ever shown that sign, unless `ROVE_UNINSTRUMENTED` lists it. That holds with a flow and without. The report names the setting.
A gRPC answer is doubted only by its host's earlier signs, since its token is in the trailer.

**Cost.** Callers must list their private services that have no events, and health checks that a proxy may answer. A public host's replaced answer still passes until that host has shown the sign once.

**Tests.** `TestAPrivateHostsAnswerThatPassedNoMiddlewareIsDoubtedUnlessItIsListed` in the kit, and `client/hosts_test.go`.
