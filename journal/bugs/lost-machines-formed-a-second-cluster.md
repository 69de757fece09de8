# Lost machines with the old binary formed a second cluster

**Found by** a tester of the operator's tools.

**How it showed.** Four of five machines of `4e200e32` were lost. The survivor was recovered, upgraded and finalized. The four then booted, elected a leader, and acknowledged 40 second deliveries with no verdict or mark.

**Cause.** A finalized node refused their handshake. That keeps empty nodes from founding a cluster, but one with a disk takes it for silence.

**Fix.** An old member that reaches a finalized node ends. The old binary exits with "upgrade it" when it is shown a whole state of a newer format, before it stores any of that. So the new node completes the handshake, with its proof of the key, and sends the smallest such state. It delivers nothing from the caller. A node with no cluster ignores that state, so it is also dialled back with the preamble that it refuses.

**Weighed on paper.**

| option | why it lost |
|---|---|
| Sending the real state | The old release rejects values that it does not know, and asks for the rules' texts before it looks at the format. |
| Refusing and accepting in turns | Several callers share an address, and one could take every turn. |
| Telling every node that we dial too | An upgrade that is rehearsed on a backup would end the live cluster. For the same reason nobody is told within 3 s of a link's closing, which makes its peer dial again. |
| A problem in `rove status` | The violations would still pass. |

**Cost.** A finalized node reads a caller's preamble before it writes its own, which adds half a round trip to a connection. A backup can't be restored with the old binary while a finalized cluster runs at its addresses.

**What the fix broke.** A tester restored four machines with the old binary, and then booted the fifth as it was. That stale node ended all four within 1.5 s. Asking that it hear a leader failed the first test below, whose old machines were most of the voters.
So we let only an admitted process dismiss others. A tester of the fixes broke that both ways. A finalized node that had restarted with no leader let lost machines form a second cluster, and one that was frozen during a restore still ended all the restored nodes.

**The invariant.** A node ends another only if its own side is to go on, by the order that holds between any two [lines](../the-later-restore-goes-on.md). Our mistake had been to look only at the finalized node, which has no quorum in either case.
The cases differ in the old node's control messages, which name its last restore. So the finalized node now reads those first.

| the old node has | it is ended |
|---|---|
| the same restores, and a later recovery | Only if that was [left unfinished](a-failed-recovery-is-carried-out-later.md). Otherwise [the finalized node ends](finalized-nodes-ended-the-side-that-went-on.md). |
| the same restores otherwise | Always, even if it is only dialled. A second connection then asks it for its line. |
| only earlier ones | If it has called. Otherwise this node may be a copy that is being tried out. |
| a later one, or a disk that is marked as restored | If it has called, and a majority confirms this node's leader after its message. |

**What can't be told apart.** Lost machines that return, and machines that are put back from a backup with no `RESTORED` file, start from the same bytes. Both are ended, since to go on would pass violations with no mark (`TestAStaleFinalizedNodeEndsNoNodeOfAnUndeclaredRestore`, expected to fail).
For the same reason, a copy with the live key that nobody has marked ends the live nodes, if it is finalized out of their reach and then reaches them. If neither side dials the other, the old machines see only a power cut, and go on.

**Not reproduced.** In one of the tester's runs the finalized node died too. The tests would fail if it did, and it has not.

**Tests.** `TestLostMachinesThatMissedTheFinalizingFormNoSecondCluster` and the three in `e2e/dismissal_test.go` run with the released binary and with an imitation of the next. `TestOnlyTheSideThatIsToGoOnDismissesOlderNodes` has the whole table.

**Both sides ended.** On busy cores `TestFinalizedMachinesThatReturnYieldToARecoveredSurvivor` failed, when a node yielded and dismissed the survivor within a millisecond. A node that has failed now dismisses nobody.
That hid only one order of the two. Frames wait for a connection for 200 ms or more, so the first that a finalized node reads can be from before the recovery.
Busy cores alone no longer showed it, in 14 runs. Pausing the survivor as it was recovered did, and a trace showed a dismissal for a frame with index 13.
A node of the same line is now dismissed only on its answer to a question, which repeats the asker's incarnation. We ask for its disk, since a whole state might not cross a slow link in time. That costs a round trip.
The tests are `TestAMessageFromBeforeARecoveryDoesNotEndTheSurvivor` and `TestFinalizedMachinesYieldToASurvivorThatPausedAsItWasRecovered`.

**No fix is possible if neither side has an address of the other.** In one run, five machines of `4e200e32` lose power, and four start again. In another, the cluster has meanwhile moved to other addresses and been finalized.
The four have the same disks and flags in both, and get no message in either. The first run needs them to serve, and the second forbids it. They run the released binary, and the finalized side can't tell the second run from one in which they stay off.
`TestLostMachinesFormNoSecondClusterBesideAFinalizedOneThatHasMoved` is expected to fail.

**A review of the table.** A developer who had not written it compared it with `TestOnlyAnAdmittedNodeDismissesOthers`, which it replaced. It keeps the case behind that test, a restarted node against a later restore.
It reverses the rule for the same and earlier lines on purpose. It had no node without a state on either side, so those cases were added.
