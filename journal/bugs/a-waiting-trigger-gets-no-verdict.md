# A trigger that waited across a put got no verdict

**Found by** a tester of the changes to puts for existing keys.

**How it showed.** A payment of 50 waited for an earlier event while a put lowered its rule's threshold from 100 to 10, or only renamed the rule. None of 20 such payments got a verdict, and no key was marked.

**Cause.** A waiter stayed a trigger only under the same name and guard. It got `no_start` only if the old rule of that name had it as a trigger. The name mattered because that `no_start` was given at the adoption, and a second adoption must not give it again. The random test owed no verdict to an event that had arrived before its rule.

**Fix.** A waiter's instances get their verdicts only as it stops waiting. So any old role with the same guard and values can make it a trigger. If none can, and it may have the trigger's type, the rule is flagged, and the instance is `no_start` once the event is ready, times out or loses a predecessor. Format 4 has no such flag, so there the key is marked.

**Cost.** A waiter whose type no old rule named may be anything. It gets a `no_start` from each new rule whose trigger's type is new too, even if it is no trigger. A mark would avoid that, but plain reordering would then raise alerts.

**A wrong first draft.** It took a waiting `rove.join` for a possible trigger of `when: "*"`. Seed 3995 of the random test showed that. It also gave `missing_event` to such a doubtful instance at a timeout, which the simulator refused, since the event may be no trigger.

**Recorded runs.** Their checker complained of `no_start` with no cause on waiting triggers. The put had changed which attribute the rule reads, and the waiter had not kept it. That is as documented: the checker's model dated from when keys with waiters took no new rules.

**Tests.** `TestNoAdoptionFlipsOrRepeatsAVerdict` now owes a verdict to each trigger that becomes ready after its rule came. `TestNoRulePassesOnEventsThatItDidNotSee` has three more cases.
