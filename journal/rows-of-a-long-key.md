# What a long key keeps outside its state

This supersedes the folders of [old-identity-passes-as-repeat.md](bugs/old-identity-passes-as-repeat.md), which are now only read. It goes with [cuts.md](cuts.md).

**Problem.** A state of bounded size can't list ten million sources. Yet a new source's first event looks just like the repeat of a forgotten one's, which must not count twice. Verdicts and digests also lasted as long as their key, and it got only one `*`.

## Retired sources

| option | why not |
|---|---|
| Forget them after `--retain` | A late repeat would enter a sum twice, and a source that comes back would wait for ever. |
| Pieces with a filter for each cut | On paper. Every host would fetch 20 MB of filters, and each new source would try a thousand of them. |
| Sorted runs of pieces that hosts merge | On paper. It is a second store inside the first, and a batch of 500 new sources would fetch about 10 MB. |
| **A row for each source at the home, under a hash of its name** | Chosen. The store's own filter answers for a new name. |

Unlike a piece, a row can be replaced, and the state has no hash of it. Three rules keep that safe when a commit's rows are logged and its state is not:

- A row is read only if the state lacks its source, and is made only if the stored state has that source.
- No row is made before a cut is stored, so every row has a monitor that knows to delete it. The simulator's check for pieces with no monitor led us to this.
- Keys are salted at the first cut, so a monitor that has lost its state does not read its predecessor's rows.

A host's answers hold for one version only, since another host may retire a name that was absent. It asks about a whole batch before it folds, and leaves later arrivals for the next commit.

`resumes` follows all earlier generations of a process, so each process has a row too. It leaves out what a later generation follows anyway.

The rows of sources stay until the key expires. That is the one part of such a key that is not bounded, and it is on disk. The witness, which has only headers, grew by 38 bytes for each source with its share of verdicts.

## Expiry by age

Digests go into rows of 16, each with its time. Verdicts form a chain from the newest back, so a home walks it four times in a retention, and deletes from the old end, 128 batches an entry.
It keeps what came last, since a drop filter could otherwise mark an idle key again and again, and keep it alive.

A `*` is renewed when it expires, and not at each cut. So a key never shows two, and `rove check` still agrees with the oracle. The header counts the renewals, since a state that is lost can't.

Pieces that a cut has made needless are blanked and not deleted, because expiry finds a monitor's pieces by their having no gaps. Each leaves its header.

## Cost on a cluster

Three nodes shared one core. One key had a new source for each event, and posts of 500 went to each node in turn. The figures are CPU time of all three for an event.

| change | µs |
|---|---|
| as first landed | 104 to 143 |
| A large fold goes to the background with its loaded monitor. It used to be begun on the loop, abandoned, and loaded again. | 65 to 77 |
| An event that follows every fact looks for no unlinked one. That helps only a key with no concurrent facts. | 35 to 39 |

Those runs had 100,000 events. Over ten million, with a node killed and started three times, each million took 55 to 64 µs an event with no trend, and no node passed 130 MiB when sampled. The holders' disks grew by 51 bytes an event.
A mistake in our script left that run's verdicts unread, so we ran it again. It took 52 to 63 µs. After 25,000 old events had been repeated, it had 3,333 violations, as many as were planted, and nothing `inconclusive`. A reused identity from its start got 409.

Under each of the three releases we also gave one key 15,000 events and another 39,000, which is past their limit, and then upgraded. The first took 33,000 more with no `inconclusive`. The second took 21,000 more, and 3 of its 14,000 new verdicts were `limit`.
