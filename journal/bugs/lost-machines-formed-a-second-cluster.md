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
| Telling the nodes that we dial too | An upgrade that is rehearsed on a backup would end the live cluster. For the same reason nobody is told within 3 s of a link's closing, which makes its peer dial again. |
| A problem in `rove status` | The violations would still pass. |

**Cost.** A finalized node reads a caller's preamble before it writes its own, which adds half a round trip to a connection. A backup can't be restored with the old binary while a finalized cluster runs at its addresses.

**What the fix broke.** A tester restored four machines with the old binary, and then booted the fifth as it was. That stale node ended all four within 1.5 s. So only a process that a leader has admitted now dismisses others (`TestOnlyAnAdmittedNodeDismissesOthers`). Asking that it hear a leader was tried first, and failed the test below, whose old machines were most of the voters.

**Still open.** If every node that the old machines knew has been replaced, they call nobody, and go on alone (`TestAnOlderNodeThatIsOnlyCalledIsDismissed`).

**Tests.** `TestLostMachinesThatMissedTheFinalizingFormNoSecondCluster`, with the released binary and with an imitation of the next, and `TestAnOlderCallerIsDismissedUnlessItsLinkHasJustBeenClosed`.
