# Review against the manuals

The finished code was read against the documentation and source of what it relies on. The public interface was then
tried, sentence by sentence, with scripts on local clusters of three and five nodes. The machine was shared and busy, so
the times are rough, and each is from one run unless it says otherwise.

## A slow search could take a cluster down with it

**Problem.** The manual warned that other keys wait while a search runs. The warning hid worse. The test: one key with
4,900 facts and 4,900 triggers, all waiting for one event, three rules with `where: t.path.startsWith(x.path)`, and five
nodes. The sender retried at the next node after each 503. In the busy variant, another node committed a cheap event to
the same key every 50 ms.

| | the event is acknowledged after | slowest other key | log lines of nodes going down | verdicts |
|---|---|---|---|---|
| before, quiet key | 11 s | 4.4 s, the 503 | 2 | right |
| before, busy key | 32 s | 4.4 s, the 503 | 6 | all 14,700 `missing_event` |
| after, quiet key | 22 s | 12 ms | 0 | right |
| after, busy key | 21 s | 30 ms | 0 | right |

On the busy key it was a livelock. Each try froze a node, its commit was stale when it came, and the next try froze the
next node. It ended only when the pending timeout closed the triggers, which left nothing to search for. The bound on
work did not help: it applies to each search, and one event can release thousands.

| option | result |
|---|---|
| A smaller bound | Weighed on paper. It gives `limit` within the promised sizes. |
| A search that can be suspended, as a coroutine on the core | Weighed on paper. It is deterministic, but every fold pays for it or is done twice, and it still takes the core's time. |
| Abandon the fold and repeat it on another goroutine | Chosen. |

A monitor asks a supervisor after each 50,000 units whether to go on. Ordinary folds never get that far. If the turn is
5 ms old, the host drops the half-done monitor and repeats the fold in the background, on copies of the state and
events. Eight such folds share one processor, and further ones queue. Two more things make it end:

- When the senders are told to try again, the fold goes on with its copies, and its commit makes their next try a repeat.
- The host tells the home that it is still folding, and the home keeps its turn open. So the second attempt is not stale.

The slow key itself took twice as long as before. That was not looked into; the retries start the same fold on several
nodes, and the machine was busy. These paths are covered by the tests in `internal/host`, one on real processes, and
simulated runs in which turns are late at random.

Work alone was a poor measure of time. A key with 10,000 shuffled events, each with a full clock of 1,000 entries, got a
node marked down in one run of three while doing almost no matching. Edges, and bytes that CEL reads, now count towards
the supervisor's question but not towards the limit. No node went down in two further runs. A loop within an expression
[can be stopped too](matching.md#loops-in-cel).

## Other faults

| read against | fault | now |
|---|---|---|
| Pebble's read errors | A failed `Get` returns no entry, and the process ends a moment later. In that moment a home could take a first event as a birth and send it to the backup, over the real monitor, or a feed could step past verdicts. Found by reading; the race was not reproduced. | No frame or verdict leaves once the store has failed. |
| The Go scheduler | The core waits in a raw system call and keeps its processor. With `GOMAXPROCS=1`, each sync waited for preemption: 54 ms for an acknowledgement. | It keeps the processor only if there are three or more: 3 ms. |
| "A repeat changes nothing" | A repeat at another node changed `host` and `hops`. | A commit that leaves the state as it was leaves them too. |
| The command line | With `--listen 127.0.0.1:PORT` and seeds that say `localhost`, or the reverse, no cluster was founded. | A node advertises the seed that resolves to its own address. |
| "The answer comes within 5 s" | A body of no stated length could wait 400 ms for room at each of five sizes. Found by reading; it has no test. | 400 ms in all. |
| `net/http` has no write timeout | A sender that never read a long 409 held its share of memory for good. Found by reading; it has no test. | 10 s. |
| No `limit` within the promised sizes | By calculation, all pairs of 10,000 events under `startsWith` pass the bound on work. | `startsWith`, `endsWith` and `contains` bypass CEL: 2 s. |

## What held

- **Pebble.** The ingested file is synced before `Ingest`, as it demands. A failed sync of the journal is never tried again.
  Segments are written in full and synced before use, so `fdatasync` after a direct write is enough.
- **Raft.** With asynchronous storage, answers wait for the save that holds their entries and vote, in order. Changes of
  voters are applied when they commit.
- **The poller.** Only its own goroutine closes a descriptor, after writes have been shut out, and new ones join only
  between dispatches, so a reused number never gets an old event. An interrupted wait is an empty turn. The collector can
  stop a raw wait, because the runtime repeats its signal. `openssl s_client` asked for a TLS key update on an adopted
  stream and got it with the next write. A stream ends with a goodbye frame but no `close_notify`, which OpenSSL reports.
- **The race detector** found nothing in the tests of `poll`, `transport`, `api` and `e2e`, nor in three nodes with TLS,
  a token and a cluster key, under both kinds of load, a SIGTERM and a slow fold.
- **CEL.** Loops visit a map's keys in order. **Alertmanager** gets both times, and a redirect is a failure.
- **The interface.** Status codes, counts, sizes, cursors, retention of 3 s, SIGTERM, one of three nodes down and exit codes
  were as documented. Ids and outcomes equalled those of `rove check` on a key with over 5,000 verdicts.

## Left as it is

- No deadline fires in a home's first 2 s. On a new cluster, a pending timeout of 1 s took 1.8 s.
- The keys `.` and `..` must be written `%2E` in a path, or `net/http` redirects the call.
- The other warnings in the manual need two or more failures, an operator's `recover`, or events that were never acknowledged
  or are past retention. The exceptions are the drop filter, which errs towards `inconclusive`, the 32-bit digest that
  detects conflicts, and Alertmanager's own memory.

## Second review: the changes since the first release

This one covered what came after 2a34841: the express lane for small posts, the matcher's indexes and abridged values, the
index of unfinished monitors, packed rules, pacing and the client's slabs.

### Two versions in one cluster

Both new stored forms were thought safe because the first release "refuses" them. Running it showed what refusing means.

| form | what the first release did | now |
|---|---|---|
| An abridged state | Its home takes a state that it can't load for a lost one, and commits a new one over it. With one of three nodes upgraded, 6 of 9 keys with 1.2 MB of values got `state_lost` at their first deadline. | No state is abridged while the view lists an older process: 0 of 9. |
| Packed rules | They were already withheld during an upgrade. But a node taken back afterwards said that it was ready, and answered good events with 400 `unknown_entity`, which senders take as final. | The leader does not admit it, so it answers 503. |

We had first only documented the second case, as a stall that loses nothing. The run that was to confirm that sentence refuted it.

| option | result |
|---|---|
| Refuse an older process only once something new was written | Weighed on paper. The view shows packed rules, but an abridged state would need a mark agreed by the control group before each cluster's first. |
| Refuse it once every node is upgraded | Chosen. It needs no new state. The price is that a harmless step back is refused too. |

An older process that becomes the leader still admits itself. Raising the store's format version would stop that, but not a node with an empty disk; it was not built.

### The express lane against `net/http`

| read against | fault | now |
|---|---|---|
| RFC 9112, 9.6 | A sender that shut down its writing half lost its last answer, with TLS too. Its events were taken. | The connection pauses at the end of its input while an answer is owed. A cut body gets its 400. |
| RFC 9112, 3.2 and 5.1 | `http.ReadRequest` makes fewer checks than `http.Server`. The lane took `Host: ro ve`, and `Transfer-Encoding : chunked` beside a length, which a proxy may frame otherwise. | Such heads go back to `net/http`, which refuses them. |

Both tests fail on the code before. Tokens, origins, `Expect`, chunks, two lengths, pipelining, deadlines and the count of refusals were right.
One difference remains: a panic in the lane ends the node, as one in a stream does. Another, [at shutdown](small-posts.md), was mended later.

### What held

- **States pass between the versions.** In 9,000 random cases each event went to either version's matcher at random, on the other's state, and the verdicts equalled the
  brute force's. The two wrote different bytes in 405 of them. The harness needs a copy of the old code, so it is not in the repository.
- **Views and abridged values.** We added some thirty forms of `where` (times, durations, types, bytes, conditionals) and awkward values (2^53 + 1, `-0.0`, `null`) to the
  random test. Three of 3,000 cases differed, each with a sum of `double(x)` where `x` could be `"NaN"` or `"Inf"`. On those the brute force gives an error, and both versions
  compute as IEEE 754 does. Without those two values, 9,000 cases agreed.
- **A rolling change.** Three nodes were upgraded, taken back and upgraded again, by SIGTERM and by SIGKILL, under three loads: the old library, the new one, and HTTP.
  All 25,332 verdicts were right. This ran before the leader refused the step back. An upgrade alone, repeated afterwards, gave 15,093 right verdicts.
- **By reading only:** the index's notes against copies and expiry, the store's writes in place after a checkpoint, the bell, the slabs' counts and zstd's raw dictionaries.
- **Changed tests.** Three have another rule, since the old one became fast or small: the two on slow folds, and
  `TestFarPastTheSizes`. The parser's fuzz tests had become looser, by skipping every input over 10,000 bytes. They now skip only those with 10,000 brackets.

The most shards stood in four constants with three values, and messages could name a shard whose tables are now the index's. There is one constant.
`internal/compat` has a second fixture, with an index, packed rules and an abridged state.

## Third review: warnings, and the time of a lookup

| a warning covered for | now |
|---|---|
| A Node.js program that ended without `close()` lost its last events. | It flushes when its event loop runs dry, for at most 10 s. |
| Without `OnError`, a wrong token or a misspelled entity lost every event with no word. | Both clients log each kind of problem, at most once a minute. |

The express lane now [answers at shutdown](small-posts.md), and checks heads with the functions that `net/http` uses. Reading the poller against epoll and `crypto/tls`, the
voter against Raft's asynchronous storage, and the journal and checkpoints against Pebble showed no new mismatch. Restarting a large store did: see [slow holders](slow-holders.md).

Lookups were timed on five nodes that shared three busy cores, with six million idle monitors, and with 10,000 events/s beside them. The counts of events and verdicts in each monitor's answer were checked.
These are medians in ms, of 30 calls, 10 commands and 3 explanations. Starting the program took 18 ms, and 44 under load.

| key | `GET` | under load | `rove status` | under load | explanation | under load |
|---|---|---|---|---|---|---|
| live | 1.6 | 2.9 | 24 | 38 | 35 | 63 |
| cold | 1.5 | 6.7 | 20 | 65 | 44 | 98 |
| 10,000 events from 1,000 sources, each sent three or four times | 1.4 | 4.5 | 22 | 49 | 346 | 546 |
| 10,000 verdicts from as many commits | 51 | 105 | 196 | 290 | 235 | 409 |
| the cluster | 0.4 | 3.5 | 21 | 67 | | |

A small store was timed only while other work filled the same cores, and was no faster. The worst gap is a key with many verdicts. The command searched its 2 MB of
output with a regular expression; without that it took 202, 163 and 215 ms, against 272, 290 and 198. The home still reads such a key's verdicts in one turn, with a lookup for
each commit. The first call on a cold one took 199 ms, and the next two 98 and 67.

## Fourth review: the commands, the clients and the forwarder

These were used as the docs describe, on five local nodes, and then read. Each fault below has a test.

| read against | fault | now |
|---|---|---|
| Alertmanager's manual: clients re-send active alerts | Each alert was sent once, so a restart before the notification lost it. The first review had left this as a warning. | Firing alerts go again every minute. With Alertmanager killed inside its `group_wait`, all 605 verdicts were paged. |
| "`follow` misses nothing" | A stream from `now` had no cursor for 0.4 s. If its node failed then, the reader could only ask for `now` again. | It starts with a cursor. |
| A shell's pipeline | `rove replay bad.csv \| rove check` exited with 0, having checked nothing. | A failed replay writes a line that is no event. |
| A CSV file sorted newest first | False violations, with a note for ISO 8601 times and none for others. | Refused, with both lines. |
| "Other numbers are doubles" | Tracking numbers of 22 digits in a CSV file became numbers, which rules round. | They stay text. |
| `net/http` has no write timeout | An unread trace or explanation was held for good. | A minute. |
| Signals | A command that waited for standard input ignored the first one. | It ends. |
| "Flags after `--` go to every node" | With TLS there, `rove up` waited for nodes that it could not call. | It has the two flags itself. |

**Times that go backwards.** Sorting by time was weighed on paper. It needs the whole log in memory, lets a clock set the order, and turns
ties the wrong way round in a file that is newest first. `01/02/2026` is read both ways, and a row is refused only if every reading agrees. None of
the three public process logs that we have goes backwards.

**Reminders that outlast the forwarder** would need the stored cursor to lag by `--alert-for`. That was weighed on paper: each restart would page the last hour again.

**A wrong guess.** Pebble does not sync the manifest that it recovers from, so a kill inside a checkpoint, a restart and a power cut looked as if they could
leave an old checkpoint without its files. The test that was to show it passed: the newer checkpoint is on the disk within the first few writes of the restart. It stays as a guard.

### What held

- **The Node.js client.** Three services, 14,000 parcels, every verdict compared: with a node killed, and with a node frozen while the buffers overflowed. No verdict was wrong.
  With room for about ten notices, 54 of 325 keys with a drop had no verdict at the end. That is the drop filter's stated limit for keys with no monitor.
- **gRPC and OpenTelemetry,** alone and nested either way with the real instrumentation. A stream's later replies carry no order, which only the package's comment had said.
- **Files** saved in 214 ways: CSV, events, rules, rule tests and clocks. None was misread in silence. A rule's name in another Unicode form is another name.
- **The page** over HTTPS with a token, and the store's and the trace log's handling of failed writes, syncs and reads.

### Left as it is

- With four nodes up there are three voters. Killing two of them gave no `state_lost` in 24 s, at a timeout of 5 s.

## Fifth review: parts, relays, block labels and loops

This one read the last changes of the fourth release. It found no wrong verdict, loss or stall. It did find claims that no test held, and each now has one.

| read against | question | answer |
|---|---|---|
| Pebble's notes on block properties | Can a filtered scan miss a key, or bring back a deleted one? | No. Pebble warns of that for a filter that looks at more than the key, and a label lists deletions too. Range deletions and unlabelled files are never filtered. `TestLabelsChangeNoScan` fails if deletions get no label, or if an empty label excludes. |
| cel-go's folds and conditionals | Do the two inserted variables change a loop's result? | No: 1,350 nested loops gave what plain CEL gives, errors included. |
| "A cursor behind the horizon gets 410" | Does a part get it for another part's verdicts? | No, and it does for its own. Until now only a fake backend had given a 410 in a test. |
| A relay that fails | Can a lane stay on it, or go from one bad relay to the next? | It leaves. With every relayed page lost, the worst verdict came 101 ms late in three simulated runs. |

The rule for repairs, the lists of lost monitors and the longer rests were only read.

### Left as it is

- A listing of one part still asks every shard for its end, so any shard that is down makes it 503.
- A lane no longer rests after a relay has failed. While none works, it tries one whenever it is busy again, and each try asks its shards anew.
- A holder that answers probes but never sends its states is awaited for good. Its shards answer 503 meanwhile, past the 15 s in which marks are otherwise due.
- Deadlines run during a long search or fetch. So a trigger can get `missing_event` while the event that it lacks is at a node, not yet acknowledged.
- The limit on nested lists counts items, not bytes. A `map` that makes a long string for each item can still take much memory.

## Sixth review: the changes since `fd5eef8`

This one read the store, the trace log, the server, the commands and their tools, the rules, most of the matcher, both clients, the gRPC and OpenTelemetry adapters and `deploy`.
Of the protocol it read only `query`, `replica`, and the catalog and expiry in `shard`. It did not read `replication`, `routing`, `host` or `control`.

| read against | fault | now |
|---|---|---|
| `time.Duration` has 292 years | With `retain-idle: 2562047h`, the longest that parses, a tombstone's end overflowed. In the simulator, an event for the expired key was judged as its first and got two false violations. By reading, the marking after a recovery and the wait for a holder overflowed too. | Flags and rules are cut to 100 years as they come in. |
| PostgreSQL's `client_encoding` defaults to the database's, and pgx does not set it | In a LATIN1 database, an event with an accent in its key stayed in the outbox, and was logged as if its entity had no rules. | The relay asks for UTF-8. |
| PostgreSQL checks the text that it sends for that | With that fix alone, one bad byte in an SQL_ASCII database would fail every query of the relay. | `rove.emit` refuses such an event. |
| The YAML library's numbers | A rule test rounded `12345678901234567.89` and took a 24-digit integer for text. It failed on a rule that `rove check` satisfied with the same event. | Numbers reach the rules as they are written. |
| A removal is durable only after a sync of its directory | The mark of a restore could come back after a power cut, and declare a second restore. Found by reading; it has no test. | The directory is synced. |
| `follow` may come in a posted form | A node that was short of descriptors refused a follower only if `follow` was in the URL. Readers post it once their cursor is long. | The handler refuses both. |

**Long times.** Saturating each sum was weighed on paper. There are at least five of them, and the next one would be forgotten. Refusing long values would stop a node that starts today.

**Repeats and dead code.** `deadcode -test` lists nothing. It passes over exported methods that reflection might call, and a count of names found one of those unused.
Of the 99 pairs that a search for six equal lines gave, some 60 are lists of imports. The others are tables, declarations, the decoding of one message after another, and the opening lines of tests.
Three pairs led to a real repeat: eight loops read a listing of verdicts to its end, and they now share `EachVerdict`. Reading found shorter ones: the connection's settings in three commands, and parts of two verdicts' messages.

### The time of the tests

These are single runs on eight cores that other work also used.

| | before | after |
|---|---|---|
| `storage/store` under the race detector | 585 s | 119 s |
| `TestFilterGrowsWithItsKeys` in that | 468 s | 68 s, beside five other tests |
| the simulator's tests that run one at a time | 194 s | 91 s |
| all of the simulator's tests | 303 s | 307 s |

The filter's test stored 1.5 million keys under the detector too. The filter's least size is now an option for tests, so the same growth takes a twentieth of the keys there.
The simulator's total did not fall, since its eight cores were full in both runs. Running more of it side by side can only help a machine with idle cores.
`GOGC=400` took the CPU time of six long tests from 50 to 39 s, but their memory from 1.8 to 3.8 GB. The cluster of 1,000 nodes already takes 4.4 GB, so it was not kept.

### Left as it is

- A service that writes to a database that is not UTF-8 must set `client_encoding` itself. The libraries use its connection, and don't check that.
- A quarter of the time of the simulated cluster of 1,000 nodes is in `state.Diff`.

## Seventh review: the protocol

This one read `replication`, `shard`, `replica`, `control`, `host`, `routing` and `query` beside [the protocol's page](../docs/internals/protocol.md).
It also read `core`, and the latest changes to ingest, the store, the poller and the Go client.
Each of the first three faults has a test that failed before the fix. The random runs had found none of them.

| read against | fault | now |
|---|---|---|
| "Founders that come back empty never found a second cluster" | A node that waits to be admitted had been slowed to one request in 2 s, but founders listen for only 1 s. A restarted member counted as such a node. With every voter gone, three empty founders began a second cluster beside two members. | Only a node that its own view does not name slows down (`TestWipedFoundersHearOfRestartedMembers`). |
| "Shards answer 503 until the restore is declared" | The keepers went back to a backup, and the spares knew that the log had since been trimmed past it. The keepers counted as bad disks even after the declaration, so the shard stayed lost. | That evidence is ignored until the shard has been reset (`TestDeclaredRestoreGoesOnFromDisksThatShowTheirAge`). |
| "Any two machines failing still ends with no operator" | After a reset the home had to hear from every acceptor's first process. If any member restarted or died before that election, the shard waited for a second `rove recover`. | Such a member counts as if it had failed just before the reset (`TestFailureDuringAResetNeedsNoSecondOperator`). |
| The manual's limits | `rove rules check` passed a file of up to 4 MiB, and a node refused one of over 1 MiB. The commands had a third limit of 16 MiB. | `rules.Read` has the only limit. |

The earlier test of a declared restore missed the second fault, because a spare learns of a trim only with a new leader's first entry. Its script had no new epoch after the last commit.

**A failure during a reset.** Comparing the disks again, with no operator, was weighed on paper. If the failed member is the home, the others may have dropped their tables already, and a brief restart would then cost the whole shard.
So the home is still awaited with its disk. The epoch that a reset makes up also no longer stands in for the real one after it, which is sealed like any other.

**Syncs of a restored directory.** They now have a test. It checks which paths are synced before and after the mark, and cuts no power.

**The streams' own thread.** A build with the race detector was made to move the streams out and back every three seconds. One run of `rove demo` on it, with 39,858 events and a kill, showed no race and broke no promise.
Folds at the home, detached events and gathered syncs were only read, and showed no fault.

**Repeats and dead code.** Two functions that kept a message for the next view had the same body. Nothing was left of fetching a monitor from its last host.

### Left as it is

These were found by reading, and have no test.

- When a node's earlier disk comes back, its mark as replaced is lifted in every past epoch that had one. That is too much if the node had a third disk in one of those, or if two epochs share an entry. The disk then counts as restarted, which still covers one bad disk.
- A machine that starts twice on different empty disks, and then on its own, stays marked. Three such machines in one shard need an operator.
- The Go client sends its stalled events in one queue. An event of a well key that has had one `Retry` can wait there behind those of a shard that is down.
