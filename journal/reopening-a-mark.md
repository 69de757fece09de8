# Reopening a `*` verdict

## The problem

A key has one `*`. Once that was resolved, a restore, a conflict or a drop on the key showed nowhere. The invariant is now that **a `*` is resolved only while no new cause has come since.**

## What the user sees

| option | why not |
|---|---|
| A second `*`, with a new id. | Followers and forwarders would get it for nothing, and it would have the right reason. But a key would show several, which readers and the handover of returning disks rely on never happening. |
| List the same verdict again. | A cursor gives each verdict once. |
| **Store a reopening in the place of the resolution.** | Chosen. It is a resolution of the next revision with no `as`, so it is copied, backed up and ordered like any other, and a resolve that was given up can't undo it. Its note names the cause. |

## How the home learns of a cause

A commit's flags have no free bit, so the monitor gives the verdict again, which also carries the reason and the message. A lost state did that already.

Three things are no news: an event that an earlier loss may have matched with, an event of a rule that the key could not take, and an event that resumes a source while the shard marks new keys. They would make it impossible to resolve the mark of a busy key after a restore.
All else counts, even if the same limit or doubt has spoiled an earlier event. The monitor can't know which of its causes the operator has seen.

A drop filter gets keys for a quarter of the retention, so its period does not show whether a key came after a resolution. Storing the filters in the resolution would miss a second drop within a period. So the home keeps the reports in memory until a walk has acted on them. A home that takes over before that takes all of a filter's keys for news, which can only reopen too much.

## How the forwarder learns of it

Watching the alerts that it has ended would miss a mark whose alert had run out, which is the usual case. So it searches every 10 s for `reopened` since its last search, less ten minutes for the nodes' clocks.
Such a search would read every `*` that is kept, and a restore leaves one for each key. So each shard stores the minute of its last reopening, and answers at once if that is too early. Otherwise the forwarder rests four times as long as the search took.
