# Detours

## The problem

Two working nodes may be unable to reach each other. The first release had the home report such a member as stalled, and the control group took the member's seat away.
Among three nodes that left two members, so verdicts were published on two machines while three were up. A test with a proxy between real nodes showed it: it cut one link,
published 1,000 verdicts, destroyed two disks and recovered. The quorum protocol keeps the quorum at three, so there the same cut would stop the shards instead.

## The options

| option | why not |
|---|---|
| Take the seat away, as before | It breaks the promise among three nodes, and does nothing for a host that cannot reach a home. |
| Move the lead to a node that reaches both | Every request from the far side of the cut still fails, and every shard has to move. |
| Send everything both ways | It triples the frames of a well cluster. |
| **Probe, then send through a third node** | Chosen. It costs nothing until an answer is missing, and covers every kind of message. |

Only the last was built. The others were rejected on paper.

## What counts as unanswered

"Sent something and heard nothing" is the simplest test, but the last message of every exchange has no answer. With 400 nodes, almost every exchange would end in a probe.
"Heard anything" is no proof either: across a one-way cut a node keeps getting pushed pages. So `routing/traits.go` sorts messages into requests and answers, and only an answer clears a request.

## Telling a cut from an overload

A slow node is slow by every way, so the direct ping gets four times as long as the one through the third node took. A full link could still lose that race, so a detour also needs
one end to have had no direct frame at all. Probes slow down from 40 ms to 500, and a peer that answered slowly is left alone for eight times as long, so they add little to an overload.
`TestSlownessCausesNoDetour` has overload, a stuttering process, a late link and a slow disk. Each is probed, and none causes a detour.

## What was wrong at first

- Detours never ended. One end went direct, and the other's next ping told it to take the detour again. A node now ignores that for a second after the link has healed.
- The control group's frames were left out, on the guess that a node cut off from its leader is fairly called down. But then the other two go on with two copies, which is the same fault.
  The leader now has such a node probed 50 ms after its ping, and the detour is in place before the 420 ms after which it would give up.

## Results

Simulated, with three nodes and a cut in one direction or both: events that meet the cut are acknowledged within a second, later ones within 30 ms, and the view does not change.
With real nodes and the proxy, none of the 1,000 verdicts is lost.

A process that starts while cut off from the control group's leader has no view, so it cannot answer through a third node, and stays out until the link heals.
