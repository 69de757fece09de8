# A deadline counts from stored arrivals

**Problem.** A `within` runs from when its trigger is ready. A trigger with a reference becomes ready only once its note is known, which can take half of the pending timeout. [Late answers passed](bugs/note-restarts-a-deadline.md) by that much.

**Invariant.** Delaying a note changes no verdict.

**Options.**

- Count from when the trigger itself was stored, which follows from its pending timeout and needs no new record. But the note may name an event that came later, as a parent span does, and a timely answer is then `overdue`.
- Store the time of every event. That is exact, and costs every key about 6 bytes an event, though few keys ever ask.
- Store times only while a question is open. Whatever a question holds up can't have been ready before that question arose, so older times never matter. This was chosen.

The times of one source form a staircase, rounded down to 25 ms, so a busy source adds at most 40 records a second. They name their source by a hash, so neither a cut nor an adoption has to renumber them. A compaction drops those that no open question can need.

An answer needs its arrival too, although the instance that it may miss is not open yet. So a monitor keeps the arrival of any answer that is late for the shortest `within`, counted from its oldest question.

A rule with `unlinked` still waits from the fold, since its timeout gives `violated`, and the longer wait is the safe one.

**Not done.** Late answers are still kept by their hosts and folded again, and not kept in the state. So an answer is still `overdue` if its first try was refused behind a cut and the host of its retry crashes.
