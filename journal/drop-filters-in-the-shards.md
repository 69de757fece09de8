# Drop filters live in the shards' logs

**Problem.** In a soak test one client dropped 3.1 million keys during an outage. Then 6.9% of the parcels that had ended before, and 7.0% of new ones from another sender, were marked, and would have been for a month.
The filter had 2 MiB, because it lived in the view, which every node gets and every voter saves whole. That place had cost five other mechanisms too: changes with filters were held back, each shard reported
when it had cleared a filter, a node that came back from a gap added its filters again, the leader raised each filter's wait, and a recover without most voters reset every shard.

**The invariant.** A report is acknowledged only once it is in the log of each shard that may have one of its keys. So it is as durable as those keys' monitors, and whatever loses it resets that shard, which marks its keys anyway.
Four of the five mechanisms are gone, and the home raises the wait. An [earlier entry](bugs/recover-loses-a-drop-filter.md) rejected this on paper, since no report can be acknowledged while one of its shards is out of reach. That is true,
and is the price. The node goes on sending the parcel after it has told the client to retry, so a client that ends meanwhile loses nothing unless that node ends too. A client sends no further report until its last is acknowledged.

## The filter's form

The promise is one stranger in 1,000 at 10 million keys, and the client may never have reached a node, so it can't know the number of shards.

| option | finding |
|---|---|
| The old filter, larger | On paper. Its hash has 32 bits, so 10 million keys claim 0.23% of all others at any size. And nothing in it tells a key's shard. |
| A Bloom filter of 32 MiB, in 4,096 parts by the shard's hash | On paper. A few thousand keys touch every page, so the smallest overflow costs 32 MiB. |
| Whole 64-bit hashes | On paper. They split for any number of shards, but take 80 MB, and have no bound. |
| 4,096 sorted lists of 32-bit fingerprints, each of which becomes a Bloom filter at 8 KiB | Chosen. Memory follows the keys up to a bound, and a union is a merge. |

Measured in the Go client's filter, with 10 million strangers, by CPU time on a busy machine:

| keys | memory | strangers claimed | an addition |
|---|---|---|---|
| 100,000 | 0.7 MiB | 0 | 230 ns |
| 1 million | 4.6 MiB | 0 | 290 ns |
| 8 million | 32 MiB | 8 | 950 ns |
| 10 million | 32 MiB | 690 | 770 ns |
| 20 million | 32 MiB | 22,183 | 415 ns |

An addition takes 3.8 µs in Node.js, which computes the hash with `BigInt`. The bits for keys' shapes are gone, since they only mattered in a full filter.
The shard is the hash modulo the number of shards, and the client keeps its lowest 12 bits. With 1,000 shards each part would go to 125 of them. So a new cluster's number is rounded up to a power of two times at most 7. An older cluster with such a number is right, but pays that factor.

## Released clients

Any bit of their filter may matter to any shard.

| option, all on paper | finding |
|---|---|
| Log it in every shard | 2 MiB × 1,024 shards × 3 copies for each report. |
| Fold it down for each shard | At 8 KiB it is full at about 20,000 keys, and such a client has already named 55,000. |
| Leave those in the view | All five mechanisms stay, for old programs alone. |
| Shard 0 keeps it, the others log its name and revision, and each node fetches one copy | Chosen. A shard that finds the keeper without its revision claims every key of the entity, so a loss is never silent. |

The first idea was to delete a kept filter by time, which needs the reports of all shards again. It now stays until its room is needed. The second was to delete it when an operator ends it.
A report under way would then name a filter that is gone, and so claim every key. The keeper draws a new origin instead, and later reports begin a new filter. A reset of the keeper does the same.
Stored views' filters take the same way. These clients' filters are as full as ever, so an operator can now see a filter and end it.

## Results

Three real nodes, one run each. Healthy parcels are 100,000 from before the outage and 100,000 from after it.

| client | keys dropped | healthy parcels marked | sampled dropped keys marked |
|---|---|---|---|
| before (the soak's figures) | 3.1 million | 6,900 and 7,000 | |
| now | 3.1 million | 0 and 0 | |
| now, with a restart of all nodes between | 10.1 million | 1 and 7 | 10,000 of 10,000 |
| `bb9736ec` with new nodes, likewise | 967,000 | 175 and 181 | 10,000 of 10,000 |

The client with 10 million drops peaked at 414 MiB, since a report is copied twice before it is sent. The largest node had 155 MiB.
A Node.js client dropped 1.45 million keys while one, two or all of five nodes were killed twelve times. All 4,864 sampled keys were marked, and none of 50,000 others.

In a lasting overflow, 20 clients dropped 50,000 keys a second for 30 s at five nodes with 200,000 monitors. The figures are sums over the nodes, of which 9 s of CPU are idling.

| nodes, clients | CPU, s | written, MB | sent, MB | healthy monitors marked |
|---|---|---|---|---|
| `bb9736ec`, two runs | 35, 35 | 1,390, 1,356 | 557, 545 | 1,283, 1,395 |
| new, two runs | 32, 31 | 103, 104 | 44, 45 | 0 |
| new, with parts merged by search | 28 | 104 | 45 | 0 |
| new nodes, clients of `bb9736ec`, before that change | 38 | 214 | 355 | 1,705 |

We had expected the CPU to fall as the bytes did. It did not: in a profile a quarter went into applying entries, of which each report makes up to 1,024, and a sixth into walks. Throughput under overload was not measured again.

**A mistake on the way.** Each home counted the bits of the node's one copy for `rove status`, so a third of the shards missed the survey's second.

## Two filters in the clients

A client's own copy of its dropped keys has the new form, so four million drops no longer leave 2% of new keys unjudged.
The filter of evicted keys claimed 58% of new keys after 10 million. It now grows in three stages, to 26 MiB, and claims under 1% there (0.26% in Node.js). That moves the limit and does not remove it: no bounded memory can.
A process that began after a restore could say so, and be judged at any count. That takes a new field in events, and was not tried.

## A refused notice

A client of `fd5eef8` forgets a notice that is refused because its entity has no rules. On the released nodes 0 of 200 such live keys were marked. That had been left, since each frame would have been a change of the view.
A node now puts the key in a filter before it refuses, and 200 of 200 are marked. It still refuses, since the client must also remember that the monitor can't name the drop.
