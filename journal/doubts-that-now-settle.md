# Which of the clients' lost edges a doubt can cover, now that doubt settles

[The open bugs of the clients](bugs/what-a-client-cannot-tell-apart.md) stayed because any doubt would have made ordinary use inconclusive for good. A library's doubt [now settles](settling-doubt.md): a match decides at once, a violation comes 5 s late, and only a race is left `unordered`.
So each was weighed again. The rule is that whoever can see that an edge may be missing doubts it.

## Covered

| bug | what shows it | who pays |
|---|---|---|
| A cache gives a caller with no library a token that lacks its past. | Such a token ends in an empty one. If it comes back with nothing beside it, it is lossy. | A caller that truly had no past. Each shared response has 12 more bytes. |
| A gRPC message loses its edge behind an outer interceptor. | `ServerOptions` takes the one place that is always outermost. | A server with another `grpc.StreamInterceptor` fails at its start. One that installs rove's second by hand still gets only a report. |
| A proxy replaces a public host's first response. | The status 502, 503 or 504, in a flow. | Callers of a third party that is down. |
| A shared future's continuation runs in the completing flow. | The executor is called from `postComplete`. The task is then unsure of keys that its flow lacks and another has. | A chain that truly lacks a key which another flow has. |

The mark is a token, and not a flag or a reference, since the last two releases' libraries must read it as nothing. It always makes two parts, or `OWN,MARK` would look unjoined.

In 40 requests that shared futures, 36 were falsely violated, and are now inconclusive. Doubting all of a continuation's keys would have hit every chain.
Telling the adding flow of the continuation's events would need them among the work with no flow, whose filter a busy server fills, so that direction is still lost. So is a continuation with no executor, which runs with no call of ours.

A gateway's error with no flow stays undoubted for a public host. It would make all that the process later forks from no flow unsure.

## Doubt that stays, and settles

An outer layer's 401 or 429 looks needless to doubt, since the request was not applied. But a gateway may ask an instrumented service first, which emits, and then answer 401 itself. The caller gets the same bytes, so dropping the doubt would give a false violation.
The same holds for [a failed poll](bugs/failed-poll-leaves-forks-unsure.md) with no flow. Both now only delay a violation, which `TestARefusalOrAFailedPollHidesNoViolation` shows on a cluster.

## No safe default

| bug | why doubt does not help |
|---|---|
| A flow follows a task or a result that it has not waited for, and an abandoned generator's flow stays with its task. | The edge is true of this run. With a doubt in its place, a program that does wait, by a latch or `join`, has two concurrent events of which one is unsure. Those never settle, so its healthy keys would be `unordered`. |
| A flow sends on another's gRPC stream. | `SendMsg` has no context, and a handler's own goroutine makes the same calls. Doubting every message would make each stream's races `unordered`. |
| A public host's answer with another status is replaced. | It has the bytes of any third party's answer, as when a proxy drops the token. |
| A cache ignores `Vary`. | The service must give a caller its token back, and gets the same request whether or not a cache then breaks its standard. The replayed edge is an extra one, which no doubt takes away. |
| `http.MaxBytesReader` can't close the connection. | It asks for a private method of net/http, and is no matter of edges. |
