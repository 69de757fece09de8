# References, and how the nodes answer them

**Problem.** A header leaves before anyone knows whether its handler will emit again, and a commit can write events. The wrappers closed those gaps inside the program's traffic, with trailers, side calls and
statements at the commit, and 31 of the 52 known issues came from the clients. The plan was to send late news through the nodes: a header names a note, and the node asks for it once it has the event.
That had only been modelled, with the nodes as a lookup in memory. Two more clients are to come, so each line in a client is written four times.

## A reference is an entry of a clock

The model gave a token a set of references, and a second set that says which of them an event has already settled for which key, with a special rule for joins. It also gave events a new field.

A lossy token already had the same shape: it adds one entry to the clock of every key that it does not list. So a reference became such an entry, with the source `?WRITER?CALL` and what its holder saw as the `seq`.
An event replaces its key's clock, which settles it. A join takes the highest `seq`, so a reference that was read beats one that was not, and it is settled only if both sides had settled it.
Events keep their format, and the digest is as sent with no further code.

- *No settling at all* would be simpler still. But a parcel's nth service would then ask about all earlier transactions, and the monitor would have to tell old news from new by its whole order.
- *References inside `r1.` tokens,* as a clock with no entity, would pass through released clients. But one that cuts a token short keeps that clock and sets the lossy flag, which a new reader could not tell from its own. So they need `r2.`, which released clients take as lossy.
- The first rule for `since` left out a reference that the header already had. That loses edges at a streaming gateway, which goes on reading under the same reference. It was seen on paper, and unread references now always stay.

A note is a list of parts, each sure for the holders of one mark. That one rule covers bodies, half-closes, spills and transactions, and the nodes know of none of them.

## Finding the writer

The model put the writer's node in the reference. That is stale after a failover, and a relay has none that a transaction could know. Each name now has two desks, chosen from the view alone, and askers remember where a writer last replied.
The shard's leader was the first choice for a desk, but two nodes that send nothing to a shard can disagree about its leader for a long time.

## Waiting

*Leaving the event unacknowledged* until its notes are known needs nothing in the monitor. But a killed writer would then hold its readers' buffers and flushes for 15 s, and each retry at another node would start that time again.
So after 50 ms the event is stored with an edge to itself, and an answer replaces that edge.

The monitor could give up by itself at its deadline. But to admit an event may start a long search, which only a host can run in the background. So the deadline only makes the home ask, and even "unsure" comes as an answer through a host.
The home asks whenever the wait has doubled. A fixed second would cost each waiting key 15 commits, just when a relay is down.

## Stored notes

They are the memos of monitors with no rules, so copying, moving and expiry came for nothing. A table of their own would have needed each of those again.

The clients' authors both asked for a frame that lets a flow shed its references, since a poller's chain of notes grows for ever. That does not help a fast loop, whose next note is written before the news about the last one comes.
The writer's node now shortens a note before it stores it, which needs no code in any client. In the simulator, a node that knows nothing of a chain of 300 notes resolves it with at most 30 questions.
A chain whose notes are not empty, as after each transaction of a batch job, stays long. The cache counts the notes that name each key, so an event stops once it has seen those.
Merging a chain into one token was the other option, and copies the square of its length.

**A wrong guess.** Events did not share questions at first, since an open note is only right for the event that asked. Then 300 events behind a bulk transaction each read the same eight notes of 65 kB,
which moved 150 MB and took 20 to 40 s. Later questions now wait to see whether the first one's reply is final.

## Checks

In the simulator, random programs run through the usual storms, and each event carries its true past. Two rules let the monitors themselves report an invented edge and a lost one.
Four planted bugs are found within 50 seeds each: any mark counts as sure, an open note is cached, a cached chain is always passed over, and doubt is not inherited.

## Left open

- A token that lies unused for longer than `--retain-idle` has references whose notes are gone, so all keys of the flow that imports it wait for half of `--pending-timeout` and are unsure.
  A time in each reference would let a node ignore it for monitors that are younger.
- A node that has cached nothing follows a chain of notes that are not empty one round trip at a time.
- `rove explain` reads answers from the trace logs. If two nodes answered a repeat differently, it shows both answers' edges.
- The silent joins of released clients still mark a key that has expired. No present client sends one.

**An attempt at the edges that did not count (J22).** If the events shown had a match that the monitor did not find, the key was explained again without the logged answers. `TestAnAnswerThatDidNotCountLeavesAViolationItsCause` then held.
But in a chain of three events with one answer that had counted and one that had not, it blamed both links, and one of them was sound. That is a false cause in place of today's `undetermined`, so it was undone.
The logs are the same whichever of the two counted. A fix needs the commit to record the answer that it took, which was not built.
