# A suite that starved its own nodes

**The problem.** The suite failed three times in three, in tests that passed alone: the audit's scenarios, a test of the outbox, and one of the client kit. Their nodes logged stalled disks and answers that took seconds. `go test ./...` ran 32 packages at once, each with 32 parallel tests, and the load was 80 to 140.

**A wrong guess** was that the latest fixes had made nodes slower. The scenario `kill-in-flight` took 30 and 33 s of CPU, against 28 and 59 s at `4e200e32`, run alternately on a busy machine.

**What was found.**

- Each test copied the 109 MB binary to a folder of its own, and each test of the kit compiled the Java and Node.js clients again. Those writes shared a disk with the nodes' syncs.
- The virtual machine lost 30 to 50% of its processors' time to its host. The packages that only compute had a lower priority, which the host knows nothing of.
- The scenarios carry a fixed load. Four at once need several cores, and with fewer they never catch up.
- The outbox's failure was the product's: its relay sent 30,000 stand-in events again and again to a slow node.

**The choice.** Each program is built once for a package. `.ci/suite` runs the scenarios alone, then the other tests of real nodes a few at a time, and then all that only compute. No scenario's limits, load or seed changed.

**What lost.** Keeping the nodes' folders in memory would have made syncs free, and so the fault tests weaker. Computing on a few cores beside the real nodes would save some minutes, but takes from the same share of the host. Neither was measured.
