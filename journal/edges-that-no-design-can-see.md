# Edges that no design can see

This adds to [edges that the clients could not see](edges-that-the-clients-could-not-see.md), whose choices stand.

**Problem.** Three expected-to-fail tests show an edge that is lost with no mark: a route's first replaced response, a gRPC message with no token, and a released client's upload.
We wanted one mechanism in place of the guesses by route, in which the callee or the nodes raise the doubt. We built one, and it was worse. No design has all of these:

1. **No wrong verdict,** also while a machine is paused, cut off or dead.
2. **Ordinary use is judged:** an event that lacks its step after a call to a third party is `violated` in the end.
3. **No harm:** neither `Emit` nor a wrapper waits for a node, and a wrapper adds only a header or a token field.

## The proof

Take the rule that a release requires a payment, and two runs in which a receiver gets the same bytes and then releases.

- In run A the sender is ordinary, and nobody pays. By 2, `violated` is published at some time T.
- In run B the sender pays before it sends, but nothing of that is in the bytes. It has reached no node since it started, and reaches none before T. By 3 it sends all the same.

Up to T the receiver and all nodes have the same input in both runs. So B publishes `violated` too, which breaks 1, and no later event overturns a verdict.
This holds for any wait, any message from the sender to the nodes, and anything learnt from earlier calls. It remains to show that the bytes can be the same.

| case | run A | run B | why B's sender can't change the bytes |
|---|---|---|---|
| A replaced response | A third party answers 200. | A layer outside the middleware answers 200 in the handler's place. | The layer makes them, and may be another process. |
| A gRPC message | A plain server sends a header and a message. | An outer interceptor sends the header, and takes the message, whose type keeps no unknown fields. | The header can leave before rove's interceptor runs. Each way round that we found breaks 3, as listed below. |
| The same, to a released client | The sender has gained nothing since the header. | It has, and its message can have no token. | The header left before the message's type was known, and that client takes no field for no news. |
| A released client's upload | It posts a body of stated length. | It pays while the body is read. | That code is released. It writes the header once, and never looks at the body. |

In the last two rows the sender is cut off in run A too. For gRPC the argument rests on what grpc-go 1.85 offers, so a new hook there could end it.

With status 503 in both runs, the first row also shows that a design must choose between a needless doubt after a third party's first error and a false violation. We keep the doubt.

**What the proof does not say.** A design that waits can be right whenever the sender reaches a node in time. So the tests as written, whose senders are well, can be made to pass.

## The trial: the callee claims a note

It is in the commit "Let the callee claim each request's note, in place of routes", for Go, and ran against the stand-in node.
Each request names a note. The middleware stores what its handler gained there. A caller whose answer has no stamp holds a reference to that note, and stores an empty one after a second.
The first note that is stored stands, so the nodes need no change, and no route is remembered. It took about 50 lines.

| test | routes | claims |
|---|---|---|
| A route's first response is replaced | edge lost | unsure |
| A third party's first answer is 500 | needlessly unsure | sure |
| A layer answers 502, and the callee is cut off | unsure | **edge lost** |
| An outer `TimeoutHandler` answers | unsure | **edge lost**, though a claim at the first gain would mend that |
| The wait of an event after a third party's answer | none | 1 s |

So it passes both known issues' tests, and loses an edge where a callee fails behind a proxy, which we take to be far more common. The third row is now a test.
To doubt every status from 500 on as well would bring the routes back, or make each outage of a third party unsure.
Claims also cost a stored note for each call with events, and put a reference in each flow that calls a third party, which a released client downstream takes as doubt.

## Weighed on paper

| option | why it lost |
|---|---|
| The callee's events name the request, and the monitor doubts the caller's | The callee's event may come second, so each would-be violation must wait. That is the trial again, with state in the monitor. |
| Wait until every connected client has reported its claims | One paused process in a fleet makes all calls to third parties unsure, and one that has never connected is still missed. |
| Middlewares tell the cluster their routes, and nodes tell all clients | It narrows the hole from each process's first call to the cluster's first. It is global state with no bound. |
| The operator lists the instrumented hosts | That is exact, but the default would be as it is. |
| gRPC: set the header before any interceptor runs | An error then comes with a header, so neither gRPC nor a proxy retries it. |
| gRPC: signal by `grpc-encoding: identity`, which would keep the retries | A plain server may send that too, and a compressed stream can't. |
| gRPC: give the outer interceptor a `PreparedMsg` | It may check, redact or assert the message's type. |
| gRPC: add the token in a codec of the server's | Forcing one overrides all other content types, and registering one is a global patch. |
| gRPC: send a message with only the token | A gateway that copies metadata would hand it to its program. |
| gRPC: keep events waiting until the trailer | A third party's long or cancelled stream would be unsure. |

The gRPC server is the one sender that knows when it happens after an outer header. It now reports that as lost context, and names the cure, which is to put rove's interceptor first. That is no fix.

## Three needless doubts

We found no fix for these either.

- **A damaged token with no flow.** It may have named any key, and a later `Fork` may go on from that call. In its test the fork does wait for the call. To make it sure would lose that edge.
- **A token that is older than its notes.** A time in the reference is not enough. A key that looks younger may have been forgotten together with a note that named its event.
  Only keeping empty notes for ever tells the two apart. Keeping them for longer than others only narrows it.
  Two attempts were later built and taken back. With a note that nobody has taken for empty, the test passed, but seed 6 of `TestRandomProgramsRecordTheirTrueOrder` gave a false violation. A writer that died with its note looks like one whose note has expired.
  With notes kept for twice `--retain-idle`, the test passed too, but only because its token is younger than that. It also broke the stated retention, in `TestStoredNotesLastWhileTheyAreRead`.
- **A plain server's newer field.** Only a codec sees the bytes that a type drops, and forcing one would override a later interceptor's choice. Doubt that ends at the trailer would narrow it, but a released server's trailer does not repeat its messages' tokens.
  Forcing the codec behind a later interceptor was then built. The test passed, but a stream whose later interceptor chooses JSON failed with `Internal`, since its message left as protobuf under JSON's content type. It works without the change, which was undone.
