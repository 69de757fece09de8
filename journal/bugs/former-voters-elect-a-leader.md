# The former voters elect a leader, and a restarted voter forgets it

**Found by** a second reader of the joint consensus, who then scripted it in `verify/votermodel`. It is older than that change. It has not been seen on real nodes.

**How it showed.** A change of voters is committed, and a cut comes before the followers hear of that. Raft's library goes by the former voters until then, so a majority of those elects one of them, in a later term.
Another of that majority restarts with an old or empty disk, on the old leader's side. It weighs the answers by the new voters, is sure, and helps the old leader to commit. After the cut the later term overwrites that commit.

**Cause.** Every commit with a payload is with a majority of the new voters, and we had asked no more. But the vote was lost too, and a former majority can be just half of the new voters.
That holds for three that become four, five that become four or six, and a replacement that is weighed by its new five alone. The searches had missed it, since it takes three different cuts in a row.

| option | finding |
|---|---|
| A candidate with a change in its log needs both majorities | On paper: two of three could elect nobody before the newcomer has heard of its appointment. |
| The state keeps the former voters for one more commit, and a restart waits for them | On paper: it needs a new format, and waits for a voter that is dead. |
| Such answers are only `Likely` | Chosen. The voter waits 1.5 s for the others and begins a new era, whose terms outrank the hidden one. |

**Cost.** The wait comes only to an even group that has no majority without the restarted voter, or to a replacement whose former five have none.

**Test.** The model's three shapes `former_*` each failed before, and two planted bugs undo the fix.
The hidden leader has committed an empty entry, and rejects the next leader's until it gets the state. The model passed states on only when no message was under way, so its check of progress now passes them on between its tries.
