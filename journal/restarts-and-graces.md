# How long to wait for a node

## Problem

A keeper that was down for 3 s was replaced, whatever it stored. On a cluster with 15 million parcels, `fd5eef8` copied 6 GB for one restart. SIGTERM copied everything away first and back afterwards.

## The grace (weighed on paper)

A short fixed grace copies for every reboot, and a long one leaves a small cluster short of copies for no reason. Waiting as long as the copy would take never costs more than twice the better choice.
Each node puts that time in the view, because the node that dies may be the leader that knew it. It is rounded to 3 s times a power of two, so that the view seldom changes. The rate of 32 MiB/s is an estimate.

A node keeps its place in the ring while it is awaited. Otherwise the load would be evened out without it after 10 s, and again with it after its return.

The log is kept for a keeper for at most 131,072 entries of a shard. The shard's leader counts them from the keeper's last answer, or from its own first entry if that is later.
So the count begins again at each takeover. With the limit lowered to 300 and a link from the home to the witness cut, the simulator replaced the witness. The planner then tried it again,
and dropped it again, for as long as the link was cut. The shard stayed fully copied on the others.

## Announcing a restart (weighed on paper)

| option | finding |
|---|---|
| SIGTERM means restart | A machine that is thrown away after it would have been the only other holder. |
| A call over HTTP | It needs a token in the supervisor, and lets any caller with that token stop nodes. |
| SIGUSR1 | Chosen. systemd has `RestartKillSignal`. For images with no `kill`, `rove restart PID` sends it. |

Kubernetes can't tell a hook whether a pod will return. So the leader grants a restart only while the node's shards are whole, and a node that is refused for a minute leaves in full.
`TestAnnouncedRestartsCopyNothing` restarts 3, 5 and 9 nodes in turn, and no view has a seat to fill. Five that all ask at once take turns. The unit and the manifest were not run under systemd or Kubernetes.

## What went wrong

A lost zone gets the longest grace. The planner first asked each time whether the whole zone was down. The simulator showed that the first node to come back ended the others' grace, and their shards were copied
at the moment of healing. The planner's own test had brought all back in one step. A node now keeps the longer grace once it has had it.
