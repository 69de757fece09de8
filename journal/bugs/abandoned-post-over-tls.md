# A post that its sender gave up loses its age over TLS

A tester of the core paused a node for 9 s, sent it 20 triggers with `rove emit`, and sent their answers to another node as it woke.
Under `within: 5s` all 20 were `satisfied`, in five runs of five. Without TLS all were `overdue`, and so they were with TLS and a pause of 6 s.

A node dates a post by the kernel's time of the connection's last data. We took that for the time of the post.
`rove emit` closes after 7 s, and over TLS a close is data. The second try states the true age, but a repeat moves no cutoff.

## The cause is wider than the close

The kernel's time is only the latest at which a post can have come. Looking for other ways to make it late, we found three, and each passed an answer on real nodes:

- A proxy passes the close on as data, with no FIN.
- Another request follows on the same connection.
- The connection is new, so the post waits in its sender until the node wakes and shakes hands. Its age was stated before that.

## Options

| option | finding |
|---|---|
| Refuse a post whose connection has ended | It mends one case of the four, and a sender that closes its side and waits would never be served. |
| The kernel's timestamp for each segment | Not built. TCP joins queued segments, and keeps the later time. |
| Count every post from the start of the node's stall | Safe, but a trigger that was sent late in a long pause loses that much of its `within`. |
| The same, and past 2 s refuse a post that states an age | Chosen. Its next try is exact, and the refusal holds its keys' deadlines. |

A goroutine notes a sign of life every 50 ms. A post's triggers may be older by all stalls that ended under a second before its last data came. That second covers a handshake, and a proxy's queue.
Its answers still count from the kernel's time. Stalls of under a second never add up to a refusal, so a starved node goes on taking posts.
A handler can also starve while the process runs. So a closed TLS connection's post may have come at any time since the node last wrote to it.

A plain post with no age is dated as before. It is promised only its arrival, and a close is no data there.
A proxy that tries a second node with the first try's header hides the wait from both. That is time in the network, which no node can measure.

**Tests.** `TestATriggerThatWaitsForAPausedNodeGivesItsAnswerNoMoreTime` pauses a real node, with and without ages. `TestRandomStallsBoundAPostsWait` and `TestAPostThatItsSenderGaveUpKeepsItsAge` check the two bounds.

## What the fix cost

A tester of the cluster paused a node for 12 s, and posted triggers with no age over TLS half a second after it woke. They were dated before the pause, so 20 of 20 prompt answers were `overdue`.
Such a post now gets the 503 too, since its next try loses at most a second (`TestAPostWithNoAgeIsNotDatedBeforeALongStallThatItFollows`).

Under 2 s the backdating stays, and is a known issue. Trusting a connection that was opened after the stall would end it, but would let a post pass late that had waited in a proxy's queue.
Refusing sooner would leave a starved node with no posts at all.
