# Who votes, and when the group shrinks

It replaces [short-lived nodes](bugs/short-lived-nodes-take-votes.md) and [the node that was away](bugs/returned-node-has-no-vote.md).

## Problem

Three holders and two nodes without shards had five voters. All were killed, as for a backup, and only the holders came back. A restart needs four of five, so the cluster waited, and `rove recover` marked 200 of 200 keys.

And a voter that had been down for 3 s was removed. If another failed before it had its vote back, the group stopped. Random histories with at most two of five nodes down stopped so in 6 of 400 seeds.

## What can't be had

Both problems meet one limit. If some voters can commit without the others, then the others and one old disk can't show that nothing was committed.

- With three holders and two guests, the loss of two holders needs no operator only if one holder and the guests are a quorum. That quorum can admit a new holder, and take events.
  If that holder then comes back with an old disk while the guests are gone, the three holders look just as after a plain restart. So of "holders restart alone", "two holders may be lost" and "one old disk loses nothing", one must go.
- Among three, a voter that returns can stand in for the next that fails only if the other two can't restart without it.

## Options for guests

All but the last were weighed on paper.

| option | finding |
|---|---|
| Guests vote, and a restart does not wait for them | It gives up the third of those, which is a silent loss. |
| A lasting joint quorum: most of five, and most of the holders | Guests then vouch for a restarted holder. But a holder that dies as the guests go stops the group, which three holders alone would outlive. |
| No guest votes beside three holders | Four holders and a guest would stop outliving two failures, for nothing. |
| The lasting voters can restart alone | Chosen. It allows one guest among five, and none among three. With its guest gone, such a group bears all that four holders alone are promised to. |

So three holders and two guests now bear what three holders do, and no more. Before, they went on after the loss of two holders once a new one joined. `--stays` keeps that, for machines that are not short-lived.

## Options for shrinking

| option | seeds of 400 that stop | finding |
|---|---|---|
| After 3 s, as before | 6 | |
| Five with one down never shrink, and others after 30 s | 1 | `TestRestartsDuringAStateRecoveryNeedNoOperator` fails: two of five are lost, and a third restarts after 20 s. |
| The same after 10 s | 0 | Chosen. The difference between 1 and 0 is chance. |

Five voters with one down are as sturdy as three, so they keep it for the hour that the view does, unless a zone would hang on it. That closes the case for one absent node.
For a group with no voter to spare, the wait only moves the moment at which one risk becomes the other. A process that has ended is given up after 3 s as before, since its successor could not vote beside a second failure anyway.

The price is that a crash and restart, 3 to 10 s after another voter of such a group has lost power or been cut off, now waits for that one. A node that is silent for over 10 s is still of no help to the next failure.

We did not build learners or joint consensus. Every node already follows the state, so a new voter has nothing to catch up on, and the search found no fault in changes of one voter at a time. A lost zone later did, so a silent voter of five is now [replaced jointly](replacing-a-voter.md).

## The search

The choice of voters and the weighing of disks moved to `control/roster`, which keeps no state, so that `verify/votermodel` can run them with the real Raft voters. The search is the log's, and is now shared.
The shapes in the tests have about 5,700 states. One of five nodes, with two leaving and an old disk, had 120,886 and broke nothing.

It found a fault in our first rule: a group of two that grew again could take a guest as its third voter. A planted bug that it missed led us to another, that a shrinking group kept its guest to the last.

Planted bugs also showed two faults in the model. Its checks ran inside the voter, which recovers from panics, so no broken agreement was reported. And voters did not campaign again after a leader had removed itself. All ten planted bugs are now found.

The model leaves out timers and unsynced writes, and compares all disks at one moment. The control group's random tests cover those.

## A bug on the way

With three voters in place of five, a test met a new leader that let a leaving node go at once, although the only other holder had been down for 60 ms. A new leader now takes the last death from the view.
