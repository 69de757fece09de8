# One format number, and an upgrade that stops every node

## The problem

A process announced its release in the top bits of its random incarnation, and the view noted large states as an event type named
`release 4`. Three of the four releases were never made, and `fd5eef8` took any tag that it did not know for the second, so it would have
refused its successor as too old. The control group gave every field by position, so the view could not gain one.

## What was chosen

**One number.** `cluster.Format` is in the store's `FORMAT` file, the peers' handshake and the view. `fd5eef8` already checks the first two, so
raising them makes it refuse a newer disk and a newer peer with its own messages. Deleting the code and tests for the unmade releases removed about 600 lines.

**No mixed clusters.** A rolling upgrade would have frozen every peer message while replication is being replaced. Clients buffer, so a short stop loses nothing.

**Protobuf's wire format through struct tags** (`protostruct`). Two other ways were considered, and not built. Generated code needs `protoc`, and a
second set of types with conversions both ways. Hand-written `protowire` calls need two edits for each field, and a forgotten one loses it silently.
With tags a new field is one line, and a missing tag panics in the first test. The price is reflection:

| a whole view of 1,024 shards, one run on a busy machine | by position | with tags |
|---|---|---|
| bytes | 15,282 | 34,702 |
| to encode | 0.11 ms | 0.99 ms |
| to decode | 0.17 ms | 1.4 ms |

A node encodes a whole view when it saves one, which happens only round a change of the view. Events never use this encoding.

The saved state of format 1 may hold Raft entries that were never committed. Dropping them could lose one that another voter has committed, so
`format1.go` converts them. Every voter converts an entry to the same bytes.

## How to stop the old nodes

`TestUpgradeUnderLoad` runs five nodes of `fd5eef8` under that release's own `rove load`, at 2,000 events/s, and replaces them in mid-run. Three runs each:

| signal, to all at once | all stopped after | longest time with no verdict | wrong, missing, doubled or inconclusive, of 3,222 |
|---|---|---|---|
| SIGKILL | 0.01 to 0.02 s | 0.33, 0.37, 0.38 s | 0 |
| SIGTERM | 3.6 s | 4.5, 4.4, 4.7 s | 0 |

After SIGTERM every node tries to hand its shards to the others, which are leaving too. So the changelog says SIGKILL. The test at first
killed the nodes before the load's measured window, and reported a stall of 65 ms.

A new node among old ones hears no leader, and the control group's advice for that is `rove recover`, which would split the cluster. So a node
with no view gives the refused handshake as its cause instead.

## The fixture

`fd5eef8` wrote it, with `TestWriteFixture` moved to that commit's import paths. Its three journals hold 33 to 548 appends, 2 to 4 copy records and an
uncommitted Raft entry each. They hold no record of the kinds `States`, `Assume` or `Drop`, and no uncommitted change of voters.

`e122053` wrote the fixture of format 2, with the same test. Its workload also has totals, stored triggers, sealed tokens, a withdrawn rule, an expired key and zones.

## Timeouts in the view

Each node used its own `--pending-timeout`, `--retain` and `--retain-idle`, so one node's typing mistake expired its shards' monitors early.

| way to change them | why not |
|---|---|
| The founders' flags count, and a new command changes them | Restarting with a new flag, which worked before, would do nothing. |
| The newest node's flags win | One node's mistake would expire the whole cluster's monitors. |
| The longest value always wins | The value would drop when the one node that asks for it fails, while the others still differ. |

So each process tells the leader its flags, and a value changes once all working nodes agree on it. At founding and after the upgrade there is no
value yet, and the longest holds. A node that is down has no say, or a lost machine would block a change for the hour until it is forgotten.
The trace log is a node's own, and still follows its own `--retain`.

## Compiling rules aside

Every node compiled new rules on its loop. Five nodes on a machine with a load of about 40 on 32 cores were given 861 KB with 7,000 rules, while
one sender wrote an existing key and another wrote new keys:

| slowest acknowledgement | `fd5eef8` | compiled aside |
|---|---|---|
| the existing key | 3.5, 4.9, 4.8 s | 0.13, 0.09, 0.06 s |
| new keys | 3.6, 4.9, 4.8 s | 8.0, 4.3, 3.8 s |
| nodes declared down | 0, 2, 0 | 0, 0, 0 |
| the answer to the put | 503 each time | 200 each time |

New keys still wait, since no monitor may be born under older rules once the put is answered. Holding the new version back from a node's view until it
is compiled would let a new home accept such a birth. Ending that wait needs a version that all nodes compile before it comes into force, which was not built.
The answer to the put at first waited for the node's own compilation, and ran into the call's time limit once in three runs. It now waits a second at most.
