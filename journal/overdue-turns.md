# A turn that runs out

**Problem.** On 60 overloaded machines, a key with 50 writers stood still for 90 s, mostly after the load had ended ([last-audit.md](last-audit.md)).
A home gives the hosts that want one monitor turns of about 100 ms, and took a commit only from the host whose turn it was.

**Wrong guess.** We first blamed hosts that had given up and still stood in the queue, each wasting a turn. In the simulator, 60 nodes recovered from seven
kinds of stall within 1.5 s, so that alone is not it.

**What we found.** If a grant and its commit always take longer than a turn, each commit arrives in the next host's turn and is refused, and nothing ever commits.
With a simulated round trip of 140 ms, 51 of 700 events were acknowledged in over a minute. A large state on a lossy network could do the same, since a
host that has given up is sent the whole state again. **We did not prove that this was the stall on the real machines,** which nobody has repeated.

| option | result |
|---|---|
| longer turns | On paper: any length is too short somewhere, and a dead host costs that much more. |
| turns that double until a commit comes | On paper: it works, but lengthens the wait behind each host that has given up. |
| **take a commit from a host whose turn has run out, unless another has committed since** | All 700 were acknowledged, the last 41 s after the writing ended. |

The version check alone makes a commit safe, and turns only make hosts equal, so this risks no verdict. It is still slow: 60 hosts take longer to serve than the 3.5 s
after which a sender tries another node. A host that could decline a grant would help, but that needs a new message.

**It is not fair there, either.** With 12 writers that never change nodes, at the same 140 ms, one got no acknowledgement in 60 s and two got 3 or 4, where others got up to 62.
Before the change none got any, and at 60 ms all are served alike. The likely cause is that an overdue commit ends the present host's turn too. That is not fixed.
