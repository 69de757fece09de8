# The last audit

The promises were listed afresh from the README, the docs and the contract, and checked from outside at `5d19718`, without
having written any of the code. **No verdict was wrong, lost or doubled. One kind of post got no answer, overload caused
inconclusive verdicts, and some time limits were missed.**

| run | what |
|---|---|
| one machine | All 35 scenarios in full form, and `random` on 3 and 7 nodes (seeds 61001 to 61037), at 4,000 events/s. Up to six clusters shared six cores. 4.6 million events and 658,180 verdicts. |
| a script | What no scenario covers, on the same cores. The script is not kept. |
| 47 machines | Two cores each, and the load on another of eight. Four audits: 1.2 million events and 139,955 verdicts. Three had `rove load` beside them, with 3.4 million more verdicts. |
| one idle machine | Eleven scenarios at their own rates on eight cores, for the time limits (seeds 61032 to 61042). |

Every promise of `rove audit` held in every run, and no node crashed. The conformance cases passed at `ebe1615`.

## On 47 machines

| faults | events/s, audit and load | longest wait for an acknowledgement | inconclusive |
|---|---|---|---|
| Power lost on the leader, on one, on two and on all; a pause; an old and an empty disk | 3,000 and 8,000 | 7.0 s | none |
| Partitions of 3 against 44 and 23 against 24, and one-way in each direction; a disk of 20 operations a second; 3% packet loss; clocks 12 hours apart | 3,000 and 8,000 | 10.6 s | none |
| Full speed, with power lost on the leader, a pause and an empty disk | 2,000 and 343,000 | 8.7 s in the audit, 27 s in the load | none |
| Both holders of 22 shards back with empty disks; SIGTERM | 3,000 | 30.9 s | 1,058 `state_lost`, most of earlier runs' monitors; 30 `missing_event` |

The waits include the faults' own lengths. All 22 idle monitors that were known to be on the lost pair were marked.
At full speed the audit's subscriber had verdicts up to 36 s late (p99 23 s), far behind the acknowledgements. We did not find out
whether the nodes or the load machine held them up.

## What the script checked

| subject | result |
|---|---|
| Small posts on kept-alive connections, with and without TLS: bad lines, wrong tokens, pipelining, pieces, stalls and node failures | **A sender that half-closed after a run of small posts got no answer, 20 times of 20.** Fixed in `655e75e`, and passed at `ebe1615`. With all peers frozen, 503 came in 3.5 s. |
| 7,500 timeouts with no query, after empty disks, after killing all, and on the first release's disks | All had fired within 3.2 s of their time. |
| `state_lost` for about 400 unfinished monitors | Marked after 8.3 s, with a timeout of 6 s |
| 60 versions of 33 kB of rules, through empty disks and an upgrade | Each monitor kept its own. |
| 10,000 events from 1,000 sources, and 1,500 values of 60 kB, through lost disks | The same 5,091 verdicts as `rove check` |
| A rolling upgrade from `2a34841` under the audit, with a kill at each step; large keys on a mixed cluster | All held, and again at `ebe1615`. |
| 500,000 events waiting at the senders, with a kill and a pause | **206 and 24,107 `missing_event` over streams, and 292 over HTTP.** None was wrong. Posts were answered within 4.5 s, and nodes took at most 232 MiB. |

In the worst overload, the traces show events first reaching a node 45 s after others of their key, which is the limit that
[overload.md](overload.md) describes. With a timeout of 3 minutes, streams, HTTP and the library (200,000 waiting) had no inconclusive
verdict. One run put 500,000 on only 100 libraries, which overflowed: the nodes counted 237,966 drops, exactly the events never acknowledged.

**A wrong guess.** The `state_lost` check first required a mark on every monitor whose holders were destroyed, and failed in four runs.
The unmarked monitors that we then looked at were whole: they had their event counts, and later verdicts showed their pasts. Most likely
a former holder supplied them, as the repair allows. The check now requires a mark in time or that proof.

## Time limits

A bold figure is a miss.

| figure | shared cores | the idle machine |
|---|---|---|
| affected keys, in the eight faults and on three nodes (2 s) | **2.5 s** with a stuck disk, **2.1 s** on three nodes | at most 0.74 s |
| other keys (250 ms) | **0.30 to 1.9 s**, in all eight | at most 188 ms |
| other keys, with stalled subscribers (2 s) | **34.7 s**, and 2,861 `missing_event`; 80 ms when repeated on less busy cores | 84 ms |
| other keys' p99 in a burst (at most doubled) | met, with only **7,790** of 20,000 hops at this rate | **16 to 60 ms** |
| `Emit`'s p99.99 (1 ms) | **3 to 118 ms** | 0.25 to 0.84 ms; **1.3 ms** with stalled subscribers, **1.8 ms** in the burst |

Beside the 47 machines, `Emit`'s p99.99 was under 1 ms, and **4.7 ms** at full speed.

Not checked again since the earlier audit below: `host` and `hops`, which attributes travel, encryption, the token on other calls than
posts, `--retain-idle`, `--no-shards`, `rove forward`, the README's commands, and the figures for speed.

## An earlier audit, of `e58ce6a`

The promises were listed afresh from the README, the docs and the contract, and checked from outside at commit
`e58ce6a`, without having written any of the code. **No promise was broken. Some time limits were missed, and two
tests had become weaker.** Everything ran on one machine, on 16 of its 32 cores, while a simulator kept the others busy.

| run | what |
|---|---|
| the audit | All 34 named scenarios in full form (seeds 9001 to 9034), and `random` twice each on 3, 5 and 7 nodes (9035 to 9040). Four ran at a time, at a load of 26 to 69. 10.8 million events. |
| a script | 60 checks of what no scenario covers, on real nodes with a tap before each peer port. The main cluster was under a light load, and one node was killed and came back empty. The script is not kept. |
| conformance | 43 cases, through `rove check` and on a cluster. All passed. |
| `bench/onemachine client-33k --duration 60s` | 331,252 verdicts: none wrong, missing, doubled or inconclusive. Arrival order would have raised 2,201 false alarms. p99 8.7 ms, 92 MiB, 92% of hops direct, 90 µs of the nodes' CPU an event. |

### Promises that the audit checks

All held. The cases leave out `stuck-disk`, whose first report was overwritten after its results had been read.

| promise | scenarios | cases |
|---|---|---|
| Verdicts follow the recorded order | all | 1,304,646 |
| An instance has one verdict, which always reads the same | all | 2,669,612 |
| Every acknowledged event is checked | all | 1,315,991 |
| No acknowledged event is lost, also with an old or empty disk or no power | all | 669,199 |
| A published verdict stays | all, `both-holders` | 1,996,050 |
| Nothing is inconclusive without a cause | all | 30,181 |
| A monitor that may have missed something is marked | `overflow-*`, `both-holders*`, `needed-node`, `bad-input` | 21,658 |
| A cursor resumes exactly, on any node | all | 4,042,105 |
| A complete read has all that was final | all | 1,271,146 |
| Calls get the documented answers | all | 4,512,602 |
| Once faults end, every call gets through | all | 1,533,921 |
| The client counts its drops exactly | those with the library | 542 |
| A gap is pending, and names what it waits for | `needed-node` | 40 |
| A monitor without holders is pending or 503, then inconclusive | `both-holders` | 1,470 |
| There is only ever one cluster | `founders-return`, `strangers` and others | 12 |
| A monitor keeps the rules of its birth | `rules-change` | 195 |
| Bad files, peers and input get a clear refusal | `corrupt-files`, `strangers`, `bad-input` | 207 |
| Data lost for good is said so, and `rove recover` goes on | `lost-shard`, `lost-majority` | 14 |
| What is past `--retain` goes, and its cursor gets 410 | `retention` | 2 |
| A burst drops nothing | `burst` | 1 |
| No node crashes | all | 204 |

### Promises checked by other means

All held.

| promise | how, and what came back |
|---|---|
| A monitor moves to its events; `host`, `hops` and `events` are exact | 100 events to random nodes, each followed by a lookup |
| Attributes that no rule compares stay on their node | An unread and a guard-only value were absent from the tapped traffic. A compared one was there, and so was the unread one once its event was asked for. |
| A cluster key encrypts peer traffic | No key, entity or value in the tapped bytes |
| A token guards all but `/readyz`; HTTPS; 403 across origins | 16 calls, with no token and with a wrong one |
| No listening beyond loopback without both secrets; no short key; one node to a directory | Eight starts, each refused |
| `overdue` and `missing_event` come on time | 2.04 s for 2 s, and 4.06 s for 4 s |
| A late event leaves verdicts alone; marked and ended monitors go on; a cycle is never ready; drop notices; `rule_error`; `time` is ignored | A small history for each, and the conformance cases |
| 10,000 events from 1,000 sources; 250 kB events in a 4 MB body | Shuffled over four nodes, and decided in 0.5 s. A conflict with the first event then got 409. |
| `rove check` gives a cluster's ids and outcomes | 10,680 events, sent through the kill |
| A cursor comes every second; `after=now`; `rove verdicts --follow` prints each once | The longest gap through the kill was 0.45 s. 3,575 verdicts. |
| `rove forward` delivers at least once | All 902, to a webhook and to a mock of Alertmanager, with some 500s and the node's kill. The webhook's forwarder was killed three times. |
| `--retain` and `--retain-idle` | Gone after 4.4 s for 4 s, and 25.6 s for 25 s |
| `--no-shards` runs monitors and stores none | 50 keys, none lost when that node was killed |
| SIGTERM hands over within 25 s | 1.1 s |
| Rules come back byte for byte, and apply everywhere once stored; unseen triggers; 20 named metrics | Read back from the nodes |
| The README's example, `demo`, `up`, `emit`, `status`, `explain`, `replay` (three formats), `rules test`; `recover` refuses a healthy cluster | Output and exit codes |
| Context crosses HTTP, gRPC, OpenTelemetry and Node.js | Only those packages' own tests |

Not checked here: separate machines, clocks set apart, a drive's own write cache, 30 minutes of retention (90 s
were run), the page, a real Alertmanager, installing and packaging, and the NATS and outbox examples. No check here
asserts that a post is answered within 5 s, or gets 429 when a node is full.

### Waits and misses

38 of the 40 runs missed a time limit. To find the cause, six were run once more, alone, with the same seed and
limits. The first results stand. A bold figure is a miss.

| fault, on the leader or another node | affected keys (limit 2 s) | other keys (250 ms) | alone: affected, other |
|---|---|---|---|
| kill | 0.61 s | **265 ms** | 0.28 s, 24 ms |
| SIGSTOP | 0.87 s | 161 ms | |
| cut | 0.99 s | 230 ms | |
| mute | 0.71 s | **256 ms** | |
| deaf | 1.13 s | **467 ms** | 0.67 s, 42 ms |
| stuck disk | 0.83 s | **692 ms** | 0.67 s, **600 ms** |
| full disk | 0.45 s | **302 ms** | |
| power loss | 0.56 s | **282 ms** | |

| figure | four at a time | alone |
|---|---|---|
| `Emit`'s p99.99 (limit 1 ms), in every run with the library | **1.5 to 27 ms** | 0.15 to 0.38 ms |
| the same in overflow, and the longest call | **1.7 to 3.3 ms**, 25 ms | 0.28 ms, 1.04 ms |
| other keys' p99 in a burst (at most doubled) | **22 to 169 ms** | 11 to 15.7 ms |
| the burst's drain, and the hub's peak memory | 0.70 s, 88 MiB | 30 ms, 76 MiB |
| monitors in flight at a kill, none lost | 19,000 | |
| failovers in a healthy, busy cluster | 0 | |
| marking 1,007 lost live monitors, with a timeout of 10 s | 12.7 s | |
| full health after all were killed, or lost power | 0.74 s, 0.53 s | |
| retention, second to last quarter: memory, disk | 61 to 67 MiB, 166 to 169 MiB | |
| with stalled subscribers: the longest wait, and memory | 462 ms, 52 to 85 MiB | |

**The stuck disk's miss does not come from the busy machine.** That seed strikes the same node twice. At the second
strike only the 12 keys that it hosted counted as affected, and those waited 14 ms in the run alone. The likely cause, from
the logs' times and the code: the node had just come back and had no seats, so nothing noticed its disk. Rebalancing resumes 10 s after
a death, which fell inside the second fault. It gave the node seats, and those shards waited until it was declared down,
2.3 and 3.4 s into the fault. So a key can become affected during a fault, and then waits as affected keys do.
`mute` also struck one node twice, and was not run again.

### Four tests that had been changed

| change | finding |
|---|---|
| `strangers` looks for other words in the logs | Stricter: "cluster key" for "key", and the other cluster's id for a fixed phrase. It still requires that the stranger takes no events. |
| The audit's record takes acknowledgements for a finished parcel | Stricter. They were ignored, and now those events count as owed. No assertion changed. |
| `TestBurstingStreamIsHeldBackAndOthersAreNot`, in `0e6d4e4` | **Weaker.** It waited until a stream was held back, and now only until the budget is nearly full. With the budget's cap removed it passed five times of five, though the test of 429 failed. Waiting five slices before it reads the bytes held makes it fail without the cap, and pass with it. |
| The test of `TCP_USER_TIMEOUT`, in `0e6d4e4` | **Weaker.** It checked both ends, and now only the one that dials. With the option left off accepted sockets, the whole package passed. The code sets it on both, in one line. |

### Afterwards

Both weaker tests were made strict again: the first waits before it reads the bytes held, and the second looks at both ends.
The simulator ran 100,000 seeds (from 1,000,000) on the audited commit, and none failed. A change to pacing and limits followed, failed a repeat of this audit, and was taken back
(see `overload.md`). The product's code is that of the audited commit.
