# Where the manual promised less than the brief

At `160ee38` a reader listed 35 places, K1 to K35, where the manual promised less than the brief or the contract, or contradicted itself. This entry goes through each against today's manual and code.
It is a reading. Only K9 was run for it, and the others rest on the tests that their entries name.

| id | subject | state |
|---|---|---|
| K1 | `Emit` within 1 ms | Its own work [is fixed](bugs/emit-over-1ms.md). No library can bound the scheduler. |
| K2, K3 | drops that no list can hold | Double counting [is fixed](bugs/drops-counted-twice.md). Bounded memory [can't name every key](bugs/drop-filters-are-inexact.md). |
| K4 | two failures among under five nodes | [Can't be told](bugs/two-failures-among-three-voters.md) from a cut. |
| K5 | late marks | A [slow holder](bugs/slow-holder-delays-marks.md) is fixed. Very many marks still take over 15 s. |
| K6, K8 | three lost disks, several old ones | [Marked](bugs/three-old-snapshots.md) where evidence survives. An [undeclared restore](bugs/undeclared-restore.md) leaves none. |
| K7 | `rove recover` | See [its entry](bugs/recover-during-a-cut.md). A verdict that no disk has can still be given again, on a marked key. |
| K9 | ended keys after a restore | This reading found it still open, and it [is fixed](bugs/reset-leaves-ended-keys-unmarked.md). |
| K10 | a large key's pieces | The mark [comes at once](bugs/lost-piece-marked-late.md). A copy still takes time. |
| K11 | exact timeouts | They have a slack so that none is early, and [wait for held events](bugs/deadlines-run-while-rove-waits.md). They can be seconds late, as the promises say. |
| K12 | three zones | `rove status` [tells the truth](bugs/voters-in-one-zone-at-status-0.md). Two machines of five can't go on alone. |
| K13 | `limit` with many rules | [Fixed](bugs/limit-within-promised-sizes.md) up to 300 rules, where the contract has 200. |
| K14 | 503 within the promised sizes | Partly fixed: [fetches](bugs/large-keys-fetch-for-minutes.md), [searches](bugs/endless-searches.md). |
| K15 | overload, large starts | [Starts](bugs/hundreds-of-nodes-start-at-once.md) are fixed, and [overload](bugs/overload-harms-bystanders.md) partly. |
| K16 | edges that no client sees | Gateways and sized responses are fixed. A proxy that strips context leaves no evidence. |
| K17 | arrival order | A mark [can't wait for ever](bugs/answers-depend-on-arrival.md), and a message names any one match. Outcomes don't depend on it. |
| K18, K19 | expired keys, the window for conflicts | The contract says the same. See [the window](bugs/old-identity-passes-as-repeat.md). |
| K20 | attributes that travel | No promise is broken: [see below](#k20). |
| K21 | replay against `check` | `rove replay` writes a large log key by key. An outage of over `--pending-timeout` within one key still gives `inconclusive`. |
| K22 | SIGTERM | [Fixed](bugs/handover-ends-too-soon.md). Kubernetes gives a pod no way to tell a rollout from scaling down. |
| K23 | readiness | [By design](bugs/ready-while-keys-wait.md): such a node does get events acknowledged. |
| K24 | 410, long lists, room for rules | See [the rules' history](bugs/rules-history-full-for-good.md). The rest is unchanged, and each answer says when it is partial, but for `waiting_for`. |
| K25 | retention | Fixed: [repeats](bugs/short-retention-binds-all-entities.md), [raw events](bugs/short-retention-erases-others.md), [files](bugs/expired-keys-linger.md). |
| K26 | lost commits, alerts, deployment | Identities [are not reused](bugs/outbox-reuses-identity.md), and firing alerts outlast both restarts. The systemd and Kubernetes files have still not been run. |
| K27 | the wait after one failure | The manual says under a second everywhere. The audit allows 2 s, since it runs on shared cores. |
| K28 | corrupt files | [Fixed](bugs/corrupt-block-passes-the-start.md). |
| K29 | a start beside a cut link | [Fixed](bugs/cut-link-keeps-a-starting-node-out.md). |
| K30 to K33 | three members, power cuts, `state_lost`, overload | The pages now agree. |
| K34, K35 | the window for repeats, lingering | One sentence each was still wrong, and is mended. |

## K20

While several nodes have events for one key, the node with the lease may fold the others' events with its own. The contract mentions only folds at the home, so this looked like a weaker promise. It is none.

- The contract says that events may be folded at the home *only while* another node's events wait too. That limits when the home may fold, and does not say that no host may.
- It promises that `host` is the node that took the events only once no other node has any waiting. A node with a lease has events of its own waiting, so that condition does not hold, and it is the last to be answered.
- Attributes that no rule compares never leave their node. A node trims its events once, before it knows who will fold them, so a host gets exactly what the home would.
- Nobody is harmed by where those values go. The nodes share one key, and any of them can be sent a monitor's state, with the values that it keeps, by its next event.
- The brief rules out a collector of raw events. These are trimmed, are dropped once folded, and go to a node where the key's events are happening.

`p == q` and `p[q.field]` move all of an event's attributes because the rule may compare any of them.
`TestDelegationsKeepThePromisesOfAHop` watches every frame of a crowded key for an attribute that no rule compares, and then checks `host`.
