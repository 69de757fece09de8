# Which limits hold for any such system

**Problem.** The page of promises calls several things limits. For some the journal had a proof, and for others only a sentence.

**Rule.** A limit needs two runs that nothing in the system can tell apart, and that need different answers. If one answer is right in both runs, even a wait or a mark, then it is a choice and no limit.
The arguments below are on paper, unless they say that something was built.

| case | a true limit? |
|---|---|
| A restore that nobody declares | Yes, until a reader or sender shows evidence. After that, **no**. It is fixed for cursors. |
| Two old disks, or a lost change of the view, while a node that has the data is absent | Yes, as long as a power cut that kills one machine must heal with no operator and no mark. |
| A dropped key that nobody can name | Yes. |
| A key past its last horizon, or expired by `fd5eef8` | Yes. |
| Marks that end before lost rules would have forgotten a key | **Yes,** if the marking is to end by itself. It [no longer does](a-new-identity.md#after-the-loss). |
| A repeated trigger passes after a restore, by a new deadline or by older rules | Yes, as long as marked keys are judged and no verdict may read in two ways. [Timed rules now give that up](a-new-identity.md#after-the-loss), and the operator confirms the rules. |
| An instance is judged again after a reset | Yes, as long as marked keys are judged. So is that one id then has two texts, as long as ids are those of `rove check`. |
| A cursor repeats verdicts after a 410 | Yes for a bare cursor. For `rove forward`, **no**. It is fixed. |
| `rove recover` behind a cut | Yes. |
| Empty seeds behind a cut | Only because one command line both founds and restarts. |
| Context that is dropped on the way, and a wrong `sync` | Yes. |
| gRPC callers send no baggage | **No.** It is fixed. |
| Two failures among three voters, a restart beside a silent voter, and guests | Yes. |

## Disks that go back

**All of them.** In run A the power fails at time T. In run B the cluster works on, and all disks are later put back to T. The nodes start from the same bytes.
A must have no mark, since nothing was lost, and B needs one. [The first entry](bugs/undeclared-restore.md) says so, and `TestARestoreIsAPowerCutUntilItIsDeclared` runs both.

That argument ends when a reader brings a cursor from after T. Cursors are now signed, and such a one gets the keys marked. Signed acknowledgements would let senders do the same, and were not built.

**Two of a shard's five, while the third that had a commit is absent.** The four that are present look as they do after a power cut which killed one machine. To wait is safe in both runs, and so is a mark. But the promises say that one failed machine needs no operator and causes no `inconclusive`, and that four disks resume after 10 s.
Both were built, and run against the simulator's 17 tests of power cuts and old disks.

| what the shard does | what broke |
|---|---|
| It waits for the absent member. | With nothing lost and one machine dead, the key still answered 503 when the test gave up, about a minute later. It would until `rove recover`, which marks it. |
| It goes on after 10 s, and is reset. | That key was `inconclusive`. So was one in `TestPowerCutWaitsForEveryDiskThatMayHaveACommit`, where every machine returns and nothing is lost. |

The run with no loss allows only an answer with no mark, and the run with two old disks allows anything but that. `TestTwoOldDisksAreNoticedOnceTheAbsentMemberReturns` starts both from the same disks. So neither was kept.

A change of the view is the same. It is beyond help if all that had it are old, and a choice if one of them is only absent.

## A key that nobody can name

`Emit` returns at once, an outage has no bound, and a client's room has one. So there are more sets of dropped keys than states of the client, and two sets end in one state.
Take a key that is in only one of them, and that nobody ever mentions again. One run owes it a verdict, and in the other it never existed. The nodes get the same bytes in both.
[A disk would only move the bound](bugs/drop-filters-are-inexact.md). Where it lies, at about 55,000 notices, is a choice.

## Keys that are forgotten

**Past the horizon.** A bounded disk that sees ever new keys must end in one state for two sets of them. A key in only one set is old in one run and new in the other. Its next event needs `expired` in the first, and a true verdict in the second.
The horizon is the operator's choice, and the manual promises that a key may be used afresh after it.

**Expired by `fd5eef8`.** That release left nothing, so its disk is the same as if the key had never been.

**Lost rules with longer times.** The backup does not show them, as [the entry](bugs/marking-ignores-lost-and-earlier-rules.md) says. Only marking without end covers every such run. We built that and undid it, since it leaves all new keys `inconclusive` after any restore.

## Passes on keys that may have lost something

Take four runs with one backup. In A a trigger is answered in time, and is `satisfied`. In B it is answered late. In C it breaks rules that were put after the backup. In D it has not been sent yet.
After the restore all have the same disks, and get the same trigger and answer. B and C must not pass. A allows only `satisfied` or silence, since a verdict reads the same every time. D is owed a verdict. No answer is right in all four.

**Built.** A monitor that may have lost events gave `inconclusive`, `state_lost` in place of each `satisfied`. The late answer no longer passed, and the violation became `inconclusive`.
But so did A and D, and the two tests in which a recover keeps a key's past lost their right verdicts. Every new key is marked, so no rule would pass until the operator stops the marking. It was undone.

Sparing the instances that provably began after the restore was weighed on paper. A posted event proves nothing: its `time` is optional, is by another clock, and may be set anew in a repeat.
A client library repeats nothing that was acknowledged, but relays and connectors use the same stream and do. The key has its `*` in all four runs, so the pass is never silent.

## Verdicts that come again

**Judged again.** In run A an instance was judged, and every disk that knew is gone. In run B its trigger never arrived before the same loss. The trigger now comes.
A allows no further verdict, and B owes one. So a system must risk a second verdict, or judge nothing on a marked key, which would end all checking in that shard for as long as new keys are marked.

The second verdict need not have the first one's id. **A fix** is to put the shard's reset into the id, so that one id always has one text.
[That was declined](ids-that-read-one-way.md), since ids would then differ from those of `rove check`. A reader could also no longer see by the id that two verdicts are of one instance.
With ids as they are, nothing else helps: in A the lost verdict was `missing_event`, and B owes `satisfied` under the same id.

**Read again.** A backup can be from before any number of elections, and each may or may not have kept its predecessor's last entries. A bounded cursor is thus the same for two readers, of which only one has had an entry that the backup brings.
To skip it loses a verdict for one, and to give it repeats one for the other. [The entry on cursors](cursors-that-remember-lost-logs.md) shows that.

This binds only a reader whose whole memory is its cursor. `rove forward` now [keeps digests of what it has delivered](bugs/forwarder-repeats-after-a-restore.md). An instance that two homes have each judged has two texts, and both are delivered.

## Two clusters

**`rove recover`.** Nodes that hear no majority get the same messages whether it is dead or cut off, and the command must go on if it is dead. The other side sees only a minority fail, and must go on too ([entry](bugs/recover-during-a-cut.md)).

**Empty seeds.** At the first start, and behind a cut after all have lost their disks, the seeds have the same flags, the same empty disks and the same messages. They must found a cluster in the first run, and must not in the second.
That holds only because the same line founds and restarts. **A fix** is a separate command that founds, which an operator runs once. It would break that promise of the interface, and every deployment that relies on it.
Today the second cluster judges nothing until somebody gives it rules, which is nearly such a command unless a script does it.

## Order that was not recorded

**A dropped token.** In run A a payment and a release are really concurrent. In run B the payment's message caused the release, and a queue dropped its token. Both programs make the same calls with the same arguments.
A is a violation and B is none. The verdict follows the recorded order, and `unlinked` lets a rule choose doubt for both.

The same goes for a private host's answer that passed no middleware. It [has the bytes of a replaced one](edges-that-no-design-can-see.md), so either both are doubted or an edge is lost. Only `ROVE_UNINSTRUMENTED` tells them apart.

**A wrong `sync`.** A server that answers early, and ends before its answer has been read, leaves the same spans as one that answers last, since their clocks can't be compared with the caller's. The setting is the operator's word for which it is, and its default is safe.

**gRPC and baggage.** The operator has named the host, so the caller knows all that it needs, as an HTTP caller does. This was missing code, and [is fixed](bugs/grpc-callers-sent-no-baggage.md).

## Voters

**Two of three are silent.** They are dead in run A, and go on behind a cut in run B, as they must to outlive one failure. The third sees the same, so it waits in both ([entry](bugs/two-failures-among-three-voters.md)).

**One restarts while another is silent.** In run A, X restarts and Y dies. In run B, Z is cut off while X and Y commit a change, and then Y dies and X returns with its earlier disk.
X and Z see the same in both, and going on loses B's change. So a system that bears one old disk must wait in A too.

A planned restart is no different. In run B, X stops as planned, starts, commits with Y, and then returns with the disk of its planned stop.
Only a bound on time, or a counter outside the disk, could rule that out. [A single witness](forked-histories.md#a-planned-restart-beside-a-silent-voter) does so only by making X wait for Z, which moves the hang to Z's death. A group can escape by removing X before it stops, but Y and Z are then a majority only together, so Y's death stops it all the same.
Since format 7, [a note in the machine's memory](bugs/death-beside-a-planned-restart.md) is such a counter. The argument still holds for a reboot.

**Guests.** [Who votes](who-votes.md#what-cant-be-had) shows that one of three wishes must go. Which one is a choice, and `--stays` makes the other. The 10 s before a silent voter is removed are a choice too, which only moves the moment at which one risk becomes the other.

## A second reading

A reader who wrote none of these arguments has checked three, and agrees. Each is now a sentence of the promises, with a test of that sentence.

| limit | what the reader tried | test |
|---|---|---|
| Two old disks while the third is absent | A counter on each disk goes back with it. Only a running host or a reader's cursor knows more, and both are heeded already. | `TestTwoOldDisksAreNoticedOnceTheAbsentMemberReturns` |
| A planned restart beside a silent voter | A note of the clean stop is in the old disk too, and the one voter that saw it used up is the silent one. | `TestAPlannedRestartWaitsForAVoterThatFallsSilent` |
| One id with two texts across a reset | The restored disks are the same whether or not the first text was given. | `TestAnIDHasOneTextBetweenTwoResets` |

Two others are **no** limits, and stay known issues. Two holders with no leader could send their log to a returned third without any change of the view, and then publish. And a large state that is aside could be offered in several steps, under a name of its own.

## A reading of every proposed limit

Another reader, who wrote none of the proofs or of the code, tried to refute each. That reader agrees with the three above, and with these, which are now sentences of the promises.

| limit | what the reader tried | test |
|---|---|---|
| [A reused identity on a long key](bugs/identity-reused-past-the-retention.md) | A mark would be safe in both runs, but the manual promises that a repeat is recognised while its key lives, and that its space is bounded. | `TestALongKeyTakesAReusedIdentityForARepeatOnceItsDigestIsGone` |
| [A task that nobody waits for](bugs/what-a-client-cannot-tell-apart.md) | An agent could watch latches and fields, but no file or socket. The edge is also true of the run that happened. | `aFlowFollowsATaskThatHasEndedThoughItHasNotWaitedForIt`, `test_a_flow_follows_a_result_that_has_come_though_it_is_never_read` |
| [An event before its connector's first start](bugs/event-before-a-connector-misleads.md) | Doubt that settles does not help, since a roll call reaches only senders that the cluster has met. | `TestOnlyAConnectorsFirstStartBringsDoubtTowardsItsRecords` |
| [A connector that is gone](what-connectors-cannot-tell.md) | Any time after which it is forgotten gives false violations in a longer outage. | `TestDoubtTowardsATopicSettlesOnceItsConnectorsAreHeard` |
| [A key that a named record does not mention](what-connectors-cannot-tell.md) | Ordering the whole partition would invent edges for a program that handles its keys side by side. | `TestANamedRecordOrdersOnlyTheKeysThatItMentions` |
| [A lost twin span](what-connectors-cannot-tell.md) | Neither times nor attributes need differ from a sound trace's. | `TestASpanGetsTheChildOfALostOneWithItsID` |
| [A cache that replays a past](bugs/what-a-client-cannot-tell-apart.md) | A caller with no library can check no nonce, and a cache that ignores one header can ignore `no-store`. | `TestOnlyVaryKeepsACacheFromReplayingThePastOfACallerWithNoLibrary` |
| [A slow link beside a standstill](bugs/clock-that-stood-still.md) | A round trip bounds a clock only to within its own length, and a standstill voids all earlier ones. | `TestALateAnswerDoesNotPassAfterAStandstillBehindASlowLink` |

These are **no** limits. Their two runs differ in something that a system could see, or one answer is right in both. They are known issues unless fixed, and the first two came back from the page of promises.

| bug | what would do better |
|---|---|
| A trigger and its late answer wait out a restart of all nodes. | Both stamps are moved up to the restart, so an answer that was 58 s late passed in the simulator, with no mark. Their ages still show how far apart they were. The answer is surely timely if that is within its time, and may be `overdue` otherwise. Wall clocks, or a sender that noted when it last heard a node, would bound the outage too. [That pass is now fixed](ages.md#one-time-was-not-enough), and the needless `overdue` is left. |
| An answer overtakes its trigger at a clock that has stood still. | The home could check every stamp of an answer, as it checks those near a deadline. [That costs round trips](ages.md#a-clock-that-has-stood-still), which is no proof. It is [fixed](ages.md#clocks-that-differ-and-answers-that-overtake). |
| A broker loses what a killed connector has read. | Storing the landmark first [finds it](bugs/kill-between-commits-hid-a-loss.md). That was too dear in the control group, but a shard could store it with the batch. Only the loss of unread records is a limit. |
| A producer is slow to learn of new partitions. | Reading all partitions to their ends narrows it to records in flight, and finds the test's case. |
| Partitions were added under a partitioner of one's own. | The growth can't be seen, but a wrong verdict needs a key in two partitions, and the logs show that before the second is judged. |
| A type's first unsealed event races its announcement. | While a relay is known, a violation could wait for its answer to a roll call, as a doubt does. Only a database that has never had a relay is a limit. |
| A public host's answer is replaced. | The proof is from before doubt settled. The doubt that a private host's answer gets is now right in both runs, at the price of 5 s for a violation and `unordered` for a race. |
| A flow sends on another's gRPC stream. | Where one goroutine emits and sends, its identity tells the runs apart. That is dear, and no help after a channel. |
| A continuation runs in the completing flow. | An agent that instruments `CompletableFuture` sees who adds it. |
| An abandoned generator's flow stays. | Its finalizer tells the runs apart. [Two fixes failed](bugs/abandoned-generator-kept-its-flow.md) by their details. |
| A task in a pool with its own loop, and Python's wait at `SIGTERM` | Neither has two equal runs. A hook for that pool, or a drainer that the library starts, would end them. |
| A search delays its trigger's acknowledgement. | The event could be stored as waiting, and searched afterwards. |
| A source has a connector's form. | The ambiguity is our own format's. A connector's lines could say that they are one's. |
| `http.MaxBytesReader` can't close the connection. | The proof binds only a middleware that wraps the writer. One that kept the header current at each emit would not need to. |
| A cache shows a plain token. | The token could be sealed. |
| Span connectors share services' names. | A keyed digest would serve as well, after one upgrade's cost. |
| A recovery publishes what a home logged behind a cut. | A recovery may give a verdict up, so `state_lost` for [its undecided passes](bugs/refused-events-passed-after-a-recovery.md) is right in both runs. |
