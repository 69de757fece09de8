# Real logs, on a cluster and in `rove check`

**Question.** Our generated workloads share our assumptions. Do logs that other people recorded give the same verdicts
on five nodes, in a random order, as in `rove check`, and the counts that are known for them?

**Method.** `rove replay` turned seven logs into 312,078 events. We shuffled the lines, dealt them into five files, and
ran five `rove emit` commands at once, one for each node of `rove up`. We compared the verdicts with those of
`rove check` on the unshuffled events, and did this for three shuffles.

| log | events | rule | verdicts | indicative count |
|---|---|---|---|---|
| Chord | 1,235 | `Received Put reply` requires `Responding to put` | 1 satisfied | 1 holds |
| | | `Received reply from join` requires `Responding to Join request` | 4 satisfied | 4 hold |
| Reliable broadcast | 61 of 116 name a message | for each message, `RBDeliver` requires `Initiating RBBroadcast` | 9 satisfied | 9 hold |
| | | never two deliveries on one host | none | holds |
| BPI Challenge 2012 | 262,200 | `A_APPROVED` requires `A_ACCEPTED -> A_FINALIZED` | 2,246 satisfied | 0 of 2,246 fail |
| | | `A_ACTIVATED` requires `A_APPROVED` | 1,587 satisfied, 659 violated | 659 of 2,246 fail |
| Traffic fines | 34,724 | collection requires notification, then penalty | 3,387 satisfied | 0 of 3,387 fail |
| Permit receipts | 8,577 | `T05` requires `T02 -> T04` | 1,299 satisfied, 1 violated | 1 of 1,300 fails |
| | | `T10` requires `T04` | 975 satisfied, 308 violated | 308 of 1,283 fail |
| Voldemort | 863 | `Protocol negotiated` requires `Server now listening` | 12 violated | the clocks show none of 12 |
| WiredTiger | 4,418 of 5,000 name an address | for each address, never two concurrent writes | 3 violated | 3 addresses break it |

The indicative counts come from the notes that we had with the data, not from rove.

**Result.** In all three runs the cluster gave the same 10,491 verdicts as `rove check`: the same ids, outcomes and
reasons, and none inconclusive. No count differs from the indicative one. Each run took 1.3 to 1.5 s and about 215,000
hops; in the first, Chord's one monitor hopped 142 times. Two messages differed in each run. With `rove check` on
shuffled lines, too, two `write || write` verdicts named their pair the other way round, since a message lists the pair
by arrival.

**What the violations mean.** A verdict is about the recorded order, and two of these show its limits.

- In all 659 BPI cases, activation and approval carry the same timestamp. The file lists the two in either order, and
  replay takes the file's. That is a tie in the log, not evidence of a loan activated unapproved.
- Voldemort's server did listen before it negotiated, but its clocks do not record the link.

Chord shows the opposite: all five instances hold by the clocks, though each reply stands above its cause in the file.

**To repeat it**, with a rules file that says what the table does:

```sh
rove replay --entity chord chord.log \
  --type 'put-reply=^Received Put reply' --type 'put-response=^Responding to put' \
  --type 'join-reply=^Received reply from join' --type 'join-response=^Responding to Join request'
rove replay --entity message reliable-broadcast.log --key 'DataMessage\((\d+),' \
  --pattern '\[akka://Broadcast/user/(?<host>\w+)\] (?<clock>\{.*?\}) (?<event>.*)' \
  --type 'broadcast=^Initiating RBBroadcast' --type 'deliver=^RBDeliver'
rove replay --entity loan bpic2012.xes.gz
```

**Credit.** None of these logs is part of this repository.

- Chord, reliable broadcast, Voldemort and WiredTiger: the ShiViz project (`DistributedClocks/shiviz`), University of
  British Columbia, MIT licence.
- B. F. van Dongen, BPI Challenge 2012, doi:10.4121/uuid:3926db30-f712-4394-aebc-75976070e91f.
- De Leoni and Mannhardt, Road Traffic Fine Management, doi:10.4121/uuid:270fd440-1057-4fb9-89a9-b699b47990f5; the
  10,000-case subset in `bupaverse/eventdataR`, Hasselt University.
- J. C. A. M. Buijs, CoSeLoG project, receipt phase, doi:10.4121/uuid:a07386a5-7be3-4367-9535-70bc9e77dbe6.
