# A message from before a pause hid an outage

**Found by.** The developer of the backtest, comparing it with real nodes.

**How it showed.** Two of three nodes were stopped. The third ran on for 7 s and was paused, the two started, and 6 s later it woke. Cluster time left those 6 s out, but in three runs of five the view noted no outage.
So ages were not cut, and answers passed that came up to 12.9 s after their triggers under `within: 8s`, though the outage began only after the answer.

**Cause.** A frame that waits for a link keeps waiting through its sender's pause. The starting nodes took its time, and its word that time had been steady. The sender's next message was 6 s ahead, but doubtful, so it changed nothing.

**First fix.** A starting process that heard a doubtful node with a later time forgot that word. Eight runs of eight then noted the outage. But a sender that dies between its old frame and its next still hid it.
In the simulator an answer then passed 1 s late under `within: 2s`, in seven random streams of seven, though most voters had run between the two emits. We did not repeat that on real nodes.

**Invariant.** A starting process gives the cluster its time as steady only on word that it knows to be fresh. One whose word may be old dates nothing before the last outage in its view.

**Fix.** A starting voter that hears a working node asks for its time, and only an answer within 0.5 s counts (`protocol/control/clock.go`). A starting leader with word but no answer waits up to 1 s, and then notes an outage. The first fix is gone. The question is an old message, so no format changes.

| option | finding |
|---|---|
| Every starter takes the word only from a round trip | Not built. Admission can overtake the answer, so each ordinary restart would have to wait or cut ages. |
| Only the leader checks, with its pings | Not built. A survivor that stops between its word and the election would cost an outage. |
| Voters ask, and every starter yields to the view's last outage | In 400 restarts of all nodes within 0.3 s, 693 of 1,600 processes cut ages, against 614 before. |
| The same, but one that has had an answer keeps its word | 627, and 145 outages as before. Within 1 s it is 145 against 131, and 34 outages against 33. Chosen. |

`TestRandomFaultsPassNoLateAnswer` passed 1,000 seeds before and after. In those, 5,602 timely answers were `overdue` before and 6,081 after, and in 653 more seeds 4,011 and 3,913. The difference over all is 4%, with a standard error of 3%, so a small cost is not ruled out.

**Another late pass, which was the test's.** The first scenario on busy cores still passed answers that came 13.1 and 12.4 s of cluster time after their triggers, under `within: 8s`. We first blamed the paused node, which both triggers had reached.
But the sender, a Python script with 1,200 threads, worked out `Rove-Age` before it connected, and up to 20 s passed until a post had left. A post's time on its way is [no part of its age](../../docs/concepts/promises.md#time).
Those two runs kept no record of their tries, so we ran it again with a log of each try and each stamp.

| the script works out the age | runs | answers that passed over 0.25 s late | the most that a trigger was dated late |
|---|---|---|---|
| before it connects | 12 | 18, by up to 4.7 s | 18.3 s, and never 0.2 s more than its post had waited in the script |
| once it has connected, and sends at once | 8 | 0 | 0.33 s |

Each of the 18 had a trigger that was dated late by more than that, from a post that had waited in the script. The 0.33 s was [a bug of its own](a-slow-start-lengthened-an-outage.md).

**Founding.** The first version also asked in a cluster with no rules, where no outage is noted. Three fault tests then failed, which the known issues name. They pass again now that nobody asks there.
They have no outage, so the questions probably only changed their random draws. That would mean that they miss their bounds under some draws, and we did not trace how.

**What is left.** An answer can be as old as its round trip. So up to 0.5 s can go unnoticed if all of a survivor's messages take that long and it then dies. We argued that bound, and did not test it.
If every survivor is further than 0.5 s there and back, a starting leader notes a needless outage.

**Tests.** `TestALateAnswerDoesNotPassAfterADeadNodesOldFrames` (internal/verify/sim) and `TestADeadProcessesLastMessageHidesNoOutage` (internal/protocol/control) fail with the first fix alone. Those beside the second have the waking sender, and the restarts that must note no outage.
