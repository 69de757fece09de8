# The simulator excused whole classes of wrong answers

**Recorded by the project** (R54). After three keepers of one shard were lost, every key of the run could lose events and verdicts, or get two. And a key with any event that was held up near a timeout could get any `missing_event` or `overdue`.

**Fix.** Both excuses are now in `verify/sim/excuses.go`.

- Only the keys of a shard that has lost most of its members may lose a verdict. Those of a shard that has lost both holders may be marked. All others must be judged in full.
- A timeout needs an event that this very instance waited for, answered no sooner than a second before the timeout would end, counted from when the trigger was first sent.

**A wrong guess.** We first asked that a shard with a majority and a holder left be never marked. Seeds 33 and 57 failed: most voters were among the three, and `rove recover` then resets shards that look whole.
That is right, since nobody who is left can know whether those voters gave the shard other members in the end. Such keys may now be marked, but must keep their verdicts.

Seed 9003007, one in 12,000, showed another: a routine move seated the third lost machine as a spare before its loss was known. That shard has then lost most members of an epoch too, so the check now looks again after 2 s.
A reviewer noted that this also excused an epoch that was sealed, and a lost machine that was back and seated by then. It no longer does.

**Result.** The narrower checks found no fault in rove. A declared restore still excuses every key that came before it, except that each which lacks an event must be marked, as the contract says.
