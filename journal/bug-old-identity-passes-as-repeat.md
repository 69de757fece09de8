# An old identity that is reused passes as a repeat

**Recorded** by the project (R14). **This is still open** for every sender but [the outbox](bug-outbox-event-taken-for-repeat.md).

**How it shows.** A source sends 300 events on one key, and then a different event with the number 2. That one is acknowledged and ignored, and the key gets no mark.

**Cause.** A monitor keeps digests of each source's first event and of the key's latest 256. It has nothing to compare an older one with.

**Fix.** None was tried. The window is what the promises state. A digest for each event would make a monitor grow with its history, and marking every old repeat would mark correct senders that resend a long backlog.

**Test.** `TestAnIdentityThatIsReusedMuchLaterIsAConflict` (verify/sim) is expected to fail. After 200 events the same reuse is refused and marked.
