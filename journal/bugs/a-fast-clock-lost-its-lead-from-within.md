# A fast clock lost its lead from every `within`

**Found by** a tester of the fixes, before any release had it. This corrects [A fast clock passed its own late answers](a-fast-clock-passed-its-own-late-answers.md).

**How it showed.** A service whose clock was 1.5 s ahead answered its own spans in 0.1 s, and 20 of 20 were `overdue` under `within: 1s`. Separately, a new connector made nodes of 13add524 pass 20 of 20 late answers.

**Cause.** The monitor cut a trigger down to when it was sent, and forgot by how much, while the answer kept its lead. The connector passed leads on to nodes that cut nothing down.

**Fix.** An instance keeps its trigger's lead. An answer counts if it is timely by both stated times, and also by the earlier of each event's time and arrival.
A connector passes a lead on only if its node's greeting says that the cluster has format 7. Nodes end their streams once at finalize, so that running connectors learn that.

**Cost.** Such an instance takes 3 more bytes. Until finalize, a fast clock can pass a late answer, as in 13add524. An answer that arrives after its time, and seems late only by its clock's lead, stays `overdue`.

**Not chosen.** Undoing the first fix would bring a silent pass back. Shifting each export by its own lead fails where a delay has hidden the trigger's.

**Tests.** `TestAnAnswerMayShareItsTriggersLead`, `TestOnlyAClusterThatTakesLeadsHearsOne` and `TestAStreamLearnsOfLeadsOnceTheUpgradeIsFinalized`.
