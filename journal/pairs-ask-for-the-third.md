# Two nodes that publish alone ask for the third themselves

## The problem

Two disks may publish alone only when neither hears a third. The view alone decided that, and the view is made by a leader. Random faults found two breaches:
a pair [went on while there was no leader](bugs/a-pair-without-a-leader.md), and one [published just after its second node was admitted](bugs/a-pair-at-a-nodes-admission.md).
The simulator's check had been loosened for the second, and also to count its 200 ms from the end of a cut, in place of the last lost frame.

## The invariant

A shard that commits on two disks shows no verdict while either node hears a holder that is down in the view, or has yet to ask for it.

While at most four holders work, each exchanges beats with all the others, up or down. It begins as soon as it has any view that names it, so usually before its admission.
Each beat lists the holders that its sender hears. A holder counts as heard until it has been silent for 420 ms, or for 120 ms with a refused connection.
One that is leaving or restarting, or whose disk hangs, says so and does not count. Otherwise it would hold verdicts back without ever taking a copy.

## Options

| option | outcome |
|---|---|
| A voter stands as soon as it hears another again. | Not built. It only shortens the gap. |
| The pair holds its commits. | Not built. Events need only two disks, so they can go on. |
| The leader delays an admission while it pings through the joiner. | Not built. It lengthens the outages in which the third is really gone. |
| The pair withholds verdicts, as it does for a learner. | Kept. |

## What went wrong on the way

- At first any process with a view sent beats. Then 400 nodes that waited for admission sent 50,880 messages in 2 s, and `TestNodesThatStartTogetherLeaveBusySeedsTimeToWork` failed.
- At first any beat counted as the partner's word. A node with an empty disk answers beats before it has a view, and so said that it heard nobody. A beat now says whether its list is complete.
- Our first script of an admission passed with the mechanism switched off. The present one allows no time at all, and fails on all six seeds without it. It is what found the empty disk.
- By reading: a shard with only two members trims its log, and trimmed verdicts counted as safe to show. A seat then remembered the first that it had withheld, which [did not work](bugs/two-members-withhold-nothing.md).

## Cost

If a third is heard and no leader can be elected, a pair takes events but answers no reads of its recent verdicts, for as long as that lasts. That is the promise.
A node that is new, or has an empty disk, delays its pair's verdicts by up to 420 ms once. Each of a few holders sends ten beats a second to each that is down, and a pair up to 20.

Both allowances are gone from the check. The planted bug is `pair-ignores-the-third`.

## A third that no leader can admit

`TestThreeHoldersPublishAgainWhileThereIsNoLeader` is expected to fail. We tried having a third that has heard no leader for 5 s say that it can't take a seat. The hang ended, but the pair then published 300 verdicts on two disks beside it, so that was undone.
A fix must let a process with no view store copies, and a later election must find them although no view names that process. That was not built.
