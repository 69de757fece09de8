# An old identity that is reused passes as a repeat

**Recorded** by the project (R14). **This is still open** for every sender but [the outbox](bug-outbox-event-taken-for-repeat.md).

**How it shows.** A source sends 300 events on one key, and then a different event with the number 2. That one is acknowledged and ignored, and the key gets no mark.

**Cause.** A monitor keeps digests of each source's first event and of the key's latest 256. It has nothing to compare an older one with.

**Fix.** A build that kept the latest 10,000 digests was tried, and given up. A key with a long run of like events then had a state of 70 to 90 kB, and under a withdrawn rule of 140 kB,
which failed `TestRunOfScansIsOneEntry` and `TestAWithdrawnRuleKeepsNothing`. Any key of over about 1,100 events would pass 8 KiB, so that each of its commits waits for both holders and one slow node holds it up.
Digests in pieces would cost the same, since a state with pieces waits likewise.

No window ends the bug: to tell any reuse among n events, a monitor needs some bits for each, so a bounded state misses some on a long key. Marking every old repeat would mark correct senders that resend a long backlog.
The promises state the window of 256.

**Test.** `TestAnIdentityThatIsReusedMuchLaterIsAConflict` (verify/sim) is expected to fail. After 200 events the same reuse is refused and marked.
