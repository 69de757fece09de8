# The journal

Each entry records one design decision: the problem, the options with their figures, the choice, and what failed. For how rove works today, read
[the manual](../docs/internals/architecture.md). An entry's figures, paths and names are those of the commit that it describes.

| status | meaning |
|---|---|
| current | The decision still holds. |
| superseded | A later decision has replaced it, or the part that is named. |
| history | It records measurements or findings at one time. |

**The contract**, in these entries, is what rove owes its users: the [promises](../docs/concepts/promises.md), and the behaviour and limits in
[the reference](../docs/reference). A design may change freely, but not at the contract's expense. That is why, for example, a key of 10,000 large events must be
checked in full, whatever mechanisms that takes.

The files in [bugs/](bugs) are not listed below. Each tells of one bug: who found it, how it showed, its cause, its fix or why there is none, and its test.
Their ids, such as core-3 or R7, are those of the list of known bugs at `160ee38`.

There are five releases, `fd5eef8`, `160ee38`, `bb9736ec`, `4e200e32` and `5a0151f3`. The first to fourth "releases" in older entries are stages before those. Those entries also use words that have since changed:

| then | now | then | now |
|---|---|---|---|
| turn (of the loop) | iteration | turn (at a key) | lease |
| journal (of the store) | write-ahead log, WAL | errand | delegation |
| patient | deferrable | stay, visit | resident, operation |
| warm | prefetch | shelf | piece cache |
| stretch | chunk | window, arrears (of a host) | limit, lag |

## Aims

| entry | subject | status |
|---|---|---|
| [job-and-target](job-and-target.md) | The one job, number and size by which the work is judged. | current |
| [migrating-or-collecting](migrating-or-collecting.md) | What moving the monitor wins and loses against moving the events. | current |
| [baseline](baseline.md) | The first complete commit, against which early gains were measured. | history |

## Rules and monitors

| entry | subject | status |
|---|---|---|
| [what-a-verdict-means](what-a-verdict-means.md) | Which order a verdict follows, and when it may be given. | current |
| [matching](matching.md) | How patterns are matched without trying every combination. | current |
| [totals](totals.md) | Totals over a trigger's past, and `not` terms that read the match. | current |
| [unordered](unordered.md) | Why unlinked events get a verdict of their own. | in part superseded by [cuts](cuts.md) |
| [exact-values](exact-values.md) | Why no value is rounded or merged. | current |
| [events-about-several-keys](events-about-several-keys.md) | How a rule can span two keys. | current |
| [monitor-state](monitor-state.md) | How a monitor's state is encoded. | condensed values superseded by [large-states](large-states.md) |
| [large-states](large-states.md) | Pieces, portions and bulk, for keys of hundreds of megabytes. | current |
| [lost-pieces](lost-pieces.md) | How a monitor whose state was recovered without a piece is found and marked. | current |
| [sharing-the-background](sharing-the-background.md) | How long searches share a processor. | current |
| [rule-life](rule-life.md) | Withdrawals, labels, versions in use and retention. | in part superseded by [rules-for-existing-keys](rules-for-existing-keys.md) |
| [versions-of-the-rules](versions-of-the-rules.md) | Why old rules are packed and never dropped. | release tags superseded by [one-format-number](one-format-number.md) |
| [noticing-unseen-triggers](noticing-unseen-triggers.md) | How a misspelled trigger is noticed. | current |
| [explaining-a-verdict](explaining-a-verdict.md) | How `rove explain` says more than a monitor can. | current |
| [unsure-events](unsure-events.md) | How an event with a missing edge is still judged. | current, but [settling-doubt](settling-doubt.md) supersedes its marks and its lowered guards |
| [settling-doubt](settling-doubt.md) | How doubt ends, and where its cause travels. | current |
| [rounded-values-are-unknown](rounded-values-are-unknown.md) | Why values that the first release rounded are not guessed at. | current |
| [rules-by-hash](rules-by-hash.md) | Why the view holds only the hashes of the rules. | current |
| [cuts](cuts.md) | How a key that never ends is judged in bounded space. | current |
| [rows-of-a-long-key](rows-of-a-long-key.md) | What a long key keeps outside its state, and how that expires. | current |
| [windows-and-markers](windows-and-markers.md) | `window`, `since` and `distinct`. | current |
| [order-any](order-any.md) | Answers in any order, and deadlines that a trigger states. | current |
| [given](given.md) | Choosing triggers by their past. | current |
| [until](until.md) | Waiting for a total. | current |
| [starts](starts.md) | Keys that are older than their record. | current |
| [unlinked](unlinked.md) | A match that only lacks links. | current |
| [rule-sets](rule-sets.md) | Rule sets, shadow rules and their room on a key. | current |
| [rules-for-existing-keys](rules-for-existing-keys.md) | How live keys take new rules. | partly superseded by [adoption-at-the-home](adoption-at-the-home.md) |
| [a-haze-for-each-share](a-haze-for-each-share.md) | How rule sets and shadow rules are kept apart on a key that is cut. | current |
| [instances-that-stay-open](instances-that-stay-open.md) | Why `until` was quadratic, and where it still is. | current |
| [keeping-unlinked-facts](keeping-unlinked-facts.md) | What a cut keeps for an `unlinked` rule. | current |
| [adoption-at-the-home](adoption-at-the-home.md) | Why the home gives a key its new rules, and never declines. | current |
| [events-that-lapse](events-that-lapse.md) | How a long key gives up events that have timed out. | current |

## Clients and context

| entry | subject | status |
|---|---|---|
| [one-ring-and-one-drainer](one-ring-and-one-drainer.md) | How an event outlives its process, and why one drainer serves all languages. | current |
| [emit-and-the-sender](emit-and-the-sender.md) | How `Emit` avoids waiting. | partly superseded by [one-ring-and-one-drainer](one-ring-and-one-drainer.md) |
| [filling-a-batch](filling-a-batch.md) | How long a sender waits to fill a batch. | in part superseded by [beat](beat.md) |
| [a-second-node-for-senders](a-second-node-for-senders.md) | Going to a second node while the first is late, and sending deciding events at once. | current |
| [bursts-wait-at-the-sender](bursts-wait-at-the-sender.md) | Why a burst waits in the client and not on disk. | current |
| [carrying-context](carrying-context.md) | How order is carried in bounded memory and headers. | joins superseded by [references-in-the-nodes](references-in-the-nodes.md) |
| [size-of-a-clock](size-of-a-clock.md) | How large key-scoped clocks get. | current |
| [lost-edges](lost-edges.md) | The crossings at which order was lost with no mark. | superseded by [go-client-on-references](go-client-on-references.md) |
| [sealed-tokens](sealed-tokens.md) | How names are kept from third parties. | current |
| [events-in-transactions](events-in-transactions.md) | How an event commits with a database row. | linking superseded by [tickets-for-transactions](tickets-for-transactions.md) |
| [drop-filters](drop-filters.md) | How dropped keys are marked without harming others. | superseded by [drop-filters-in-the-shards](drop-filters-in-the-shards.md) |
| [parsing-events](parsing-events.md) | Reading an event in one pass. | current |
| [references-in-the-nodes](references-in-the-nodes.md) | How late news of order travels through the nodes. | current |
| [cost-of-references](cost-of-references.md) | What references cost the nodes. | current |
| [go-client-on-references](go-client-on-references.md) | Go wrappers that only add a header. | current |
| [node-wrappers-on-notes](node-wrappers-on-notes.md) | The same for Node.js. | current |
| [node-exit-by-a-thread](node-exit-by-a-thread.md) | How Node.js sends its last events. | partly superseded by [rings-in-three-languages](rings-in-three-languages.md) |
| [deferral-in-node](deferral-in-node.md) | What deferrable commits save for Node.js. | superseded by [rings-in-three-languages](rings-in-three-languages.md) |
| [tickets-for-transactions](tickets-for-transactions.md) | Linking a transaction with no statement at its commit. | current |
| [node-exit-by-a-thread](node-exit-by-a-thread.md) | How Node.js sends its last events. | current |
| [deferral-in-node](deferral-in-node.md) | What deferrable commits save for Node.js. | current |
| [tickets-for-transactions](tickets-for-transactions.md) | Linking a transaction with no statement at its commit. | partly superseded by [seals](seals.md) |
| [outbox-upgrade-in-one-statement](outbox-upgrade-in-one-statement.md) | Why the outbox's SQL is one statement. | current |
| [drop-filters-in-the-shards](drop-filters-in-the-shards.md) | Drop filters that grow with the drops, and live in the shards. | current |
| [client-kit](client-kit.md) | How clients in any language are tested. | current |
| [what-is-left-in-the-clients](what-is-left-in-the-clients.md) | Why the clients shrank by a fifth and no more. | history |
| [edges-that-the-clients-could-not-see](edges-that-the-clients-could-not-see.md) | Replaced responses, unseen commits and dropped gRPC tokens, and a question before the commit that lost. | partly superseded by [the-server-reports-a-commit](the-server-reports-a-commit.md) |
| [the-python-client](the-python-client.md) | The Python client. | partly superseded by [the-server-reports-a-commit](the-server-reports-a-commit.md) and [pools-of-processes](pools-of-processes.md) |
| [java-client](java-client.md) | The Java client. | partly superseded by [the-server-reports-a-commit](the-server-reports-a-commit.md) |
| [tokens-in-baggage](tokens-in-baggage.md) | Why baggage goes only to named hosts. | current |
| [records-from-kafka](records-from-kafka.md) | How records get their identity and order. | partly superseded by [cursors-in-the-cluster](cursors-in-the-cluster.md) |
| [rows-from-postgresql](rows-from-postgresql.md) | Reading a database's log: identities, restores, and doubt towards other sources. | current |
| [live-spans](live-spans.md) | What live spans can decide. | current |
| [edges-from-connectors](edges-from-connectors.md) | Why a missing edge from a connector's event is no violation. | current |
| [the-server-reports-a-commit](the-server-reports-a-commit.md) | How a client notices a commit that passes it by. | superseded by [seals](seals.md) |
| [seals](seals.md) | A row in the transaction ties SQL events to their flow. | current |
| [doubts-that-now-settle](doubts-that-now-settle.md) | Which lost edges the clients now doubt, and which have no safe default. | current |
| [edges-that-no-design-can-see](edges-that-no-design-can-see.md) | Three lost edges that stay, and doubt raised by the callee, which lost. | partly superseded by [replaced-answers-guessed-by-route](bugs/replaced-answers-guessed-by-route.md) |
| [libraries-at-low-rates](libraries-at-low-rates.md) | What an event costs a quiet process in each language, and why most miss their aim. | Go superseded by [lending-a-ring](lending-a-ring.md) |
| [lending-a-ring](lending-a-ring.md) | How a Go program emits with no wake-up, and a node reads its rings once in a beat. | current |
| [limits-at-the-edge](limits-at-the-edge.md) | Three wrong verdicts that no system avoids, and seven that only seemed so. | current |
| [rings-in-three-languages](rings-in-three-languages.md) | How Python, Node.js and Java write rings, what they kept for programs with no drainer, and what an emit costs. | current |
| [adoption-by-pumps](adoption-by-pumps.md) | How a library delivers a dead neighbour's ring in bounded memory. | current |
| [pools-of-processes](pools-of-processes.md) | How a flow passes between Python's processes. | partly superseded by [last-events-at-sigterm](last-events-at-sigterm.md) |
| [last-events-at-sigterm](last-events-at-sigterm.md) | How a library sends its last events at a `SIGTERM` that has no handler. | holds only with no drainer; see [rings-in-three-languages](rings-in-three-languages.md) |
| [cursors-in-the-cluster](cursors-in-the-cluster.md) | Why the cluster stores how far a topic has been read. | current, but for its upgrades |
| [mappings-and-offsets](mappings-and-offsets.md) | How records are bound to mappings, and what a record may say of itself. | current |

## Hops and load

| entry | subject | status |
|---|---|---|
| [direct-hops](direct-hops.md) | Asking the last host for a monitor, and who holds the shards. | direct hops superseded by [hops-through-the-home](hops-through-the-home.md) |
| [hops-through-the-home](hops-through-the-home.md) | Why a host asks a monitor's home for it, and other ways to shorten a real fleet's tail. | current |
| [sending-ahead](sending-ahead.md) | Sending a monitor to the host where it will probably decide. | superseded by [beat](beat.md) |
| [overdue-turns](overdue-turns.md) | A key with many writers. | partly superseded by [crowds-of-waiting-hosts](crowds-of-waiting-hosts.md) |
| [crowds-of-waiting-hosts](crowds-of-waiting-hosts.md) | Why a short stall of one shard lasted, how stalled keys held up others, and folding at the home. | current |
| [taking-events-in](taking-events-in.md) | How a node bounds the memory of events that it has read. | admission superseded by [overload](overload.md) |
| [overload](overload.md) | Limits, quotas and fair shares past capacity. | giving up superseded by [refusing-only-at-admission](refusing-only-at-admission.md) |
| [patient-commits](patient-commits.md) | Deferring the commits that nobody waits for. | in part superseded by [beat](beat.md) |
| [relays](relays.md) | Bundling the frames of busy nodes, and what else was tried on full machines. | superseded by [ferry](ferry.md) |
| [detours](detours.md) | Going round a cut link. | current |
| [ferry](ferry.md) | How messages that nobody waits for share their packets, and what few holders would do instead. | superseded by [one-forwarding-layer](one-forwarding-layer.md) |
| [refusing-only-at-admission](refusing-only-at-admission.md) | Why a host keeps an event after it has told the sender to try again. | current |
| [bystanders](bystanders.md) | How steady senders are shielded from a flood, and at what cost. | partly superseded by [groups-of-senders](groups-of-senders.md) |
| [a-slow-shard-and-a-backlog](a-slow-shard-and-a-backlog.md) | Why a host takes in a stalled shard's backlog slowly. | current |
| [arrivals-at-the-home](arrivals-at-the-home.md) | How a refused answer keeps its first arrival. | superseded by [ages](ages.md) |
| [a-late-commit-settles-no-earlier-try](a-late-commit-settles-no-earlier-try.md) | Why an answer that was stored as late can be folded again. | superseded by [ages](ages.md) |
| [groups-of-senders](groups-of-senders.md) | Who goes first in an overload. | current |
| [hubs-under-a-sudden-load](hubs-under-a-sudden-load.md) | When a node batches for others. | superseded by [one-forwarding-layer](one-forwarding-layer.md) |
| [one-forwarding-layer](one-forwarding-layer.md) | Who passes frames on in a large cluster, and from what rate on. | current |
| [deadlines-that-yield](deadlines-that-yield.md) | A window for floods of deadlines, which lost. | history |
| [review-of-the-host](review-of-the-host.md) | What the host no longer needed, and its invariants. | history |

## Replication

| entry | subject | status |
|---|---|---|
| [where-a-monitor-is-stored](where-a-monitor-is-stored.md) | Why a shard has a home, a backup and a witness. The model that it cites is not in this repository. | its commit rule superseded by [how-many-acceptors](how-many-acceptors.md) |
| [replicating-a-shard](replicating-a-shard.md) | The first protocol, which committed on all three members. | superseded by [the protocol](../docs/internals/protocol.md) |
| [committing-on-a-quorum](committing-on-a-quorum.md) | The present protocol, and when a member counts as late. | current |
| [rounds](rounds.md) | Why each shard keeps its log, and what an iteration sends and logs for all of them. | current |
| [noisy-machines](noisy-machines.md) | Why members are no more patient where all machines stall, and why homes stayed uneven there. | current |
| [how-many-acceptors](how-many-acceptors.md) | Why a commit takes any three of five. | current |
| [commits-across-an-epoch](commits-across-an-epoch.md) | Why a leader that has stepped down still answers commits in flight. | current |
| [checking-the-log](checking-the-log.md) | What the model of the log has searched, and what it leaves out. | current |
| [bugs-in-the-quorum-protocol](bugs-in-the-quorum-protocol.md) | What the simulator found in the present protocol. | history |
| [a-hundred-thousand-seeds](a-hundred-thousand-seeds.md) | The rare faults that only many seeds found. | history |
| [the-store-in-the-simulator](the-store-in-the-simulator.md) | How the production store runs in the simulator, and a run still follows from its seed. | current |
| [porting-the-scripts](porting-the-scripts.md) | What became of the simulator's scripts when the protocol changed. | history |
| [slow-holders](slow-holders.md) | Why state recovery waits for a holder that is only slow. | current |
| [finding-deadlines](finding-deadlines.md) | The index by which a new home finds its deadlines. | superseded by [index-by-due-time](index-by-due-time.md) |
| [remembering-expired-keys](remembering-expired-keys.md) | Tombstones for expired keys. | current |
| [older-copies](older-copies.md) | Why a member keeps its tables until it has a whole newer copy. | copying superseded by [moving-a-shard](moving-a-shard.md) |
| [first-arrivals](first-arrivals.md) | Why an answer is judged by when it first reached a node. | superseded by [ages](ages.md) |
| [late-timeouts-of-a-crowded-key](late-timeouts-of-a-crowded-key.md) | Why the timeouts of a key with 300 writers came late. | superseded by [watermarks](watermarks.md) |
| [ages](ages.md) | Why an event carries its age, and nodes tell each other of no single event. | current |
| [roll-call](roll-call.md) | How a home knows that every node and sender has been heard. | current |
| [a-sender-is-never-forgotten](a-sender-is-never-forgotten.md) | How a sender's name outlasts its node, until it has finished or its verdict is stored. | current |
| [watermarks](watermarks.md) | When a deadline may fire. | current |
| [deadlines-count-from-stored-arrivals](deadlines-count-from-stored-arrivals.md) | When the deadline of a trigger with a reference begins. | superseded by [ages](ages.md) |
| [ids-that-read-one-way](ids-that-read-one-way.md) | Why each expiry has a mark of its own. | current |
| [index-by-due-time](index-by-due-time.md) | How deadlines are found among millions of sleeping monitors. | current |
| [moving-a-shard](moving-a-shard.md) | Why a shard moves as a snapshot that its receiver pulls. | partly superseded by [copies-that-yield](copies-that-yield.md) |
| [copies-that-yield](copies-that-yield.md) | Why repairs starved live events, and what helped. | partly superseded by [a-repair-near-capacity](a-repair-near-capacity.md) |
| [a-repair-near-capacity](a-repair-near-capacity.md) | How copies and merges stood aside in a backlog. | superseded by [one-budget-for-the-background](one-budget-for-the-background.md) |
| [a-cut-that-spreads](a-cut-that-spreads.md) | Why a zone that is lost link by link delayed verdicts for seconds, and what shortened that. | current |
| [one-budget-for-the-background](one-budget-for-the-background.md) | Why a cluster collapsed after a death at its peak, and the one budget that ended that. | current |
| [a-backlog-that-costs-nothing](a-backlog-that-costs-nothing.md) | Where the time goes after a death at the peak, why waiting posts have no goroutines, and why a repair ignores late commits. | current |
| [what-the-second-fixes-of-format-7-cost](what-the-second-fixes-of-format-7-cost.md) | What logging events as they are stored, and a later origin of time, cost five nodes. | history |
| [starved-holders](starved-holders.md) | How a backlog made events dearer among starved machines, and where the peak's time goes on 400. | current |
| [twice-the-capacity](twice-the-capacity.md) | What drops and refused posts cost a cluster in an overload, and how that shrank. | current |
| [a-successor-that-waits](a-successor-that-waits.md) | Why naming successors stopped whole nodes, and what a death at the peak costs without that. | current |
| [pairs-ask-for-the-third](pairs-ask-for-the-third.md) | How two nodes stop publishing alone with no leader. | current |
| [review-of-the-shard](review-of-the-shard.md) | Four wrong answers, what the shard no longer needed, and its invariants and scripts. | history |

## The control group

| entry | subject | status |
|---|---|---|
| [noticing-failures](noticing-failures.md) | Noticing a failure in under a second, at any size. | current |
| [telling-hundreds-of-nodes](telling-hundreds-of-nodes.md) | Keeping the frames of the leader and the seeds few. | current |
| [slow-nodes](slow-nodes.md) | Noticing a node that is slow and not down. | current |
| [placing-shards](placing-shards.md) | How shards are placed on nodes and zones. | current |
| [restarts-and-graces](restarts-and-graces.md) | How long a node that is down keeps its seats. | current |
| [restarted-voters](restarted-voters.md) | How a restarted voter gets its vote back. | current |
| [knowing-a-bad-disk](knowing-a-bad-disk.md) | How the cluster tells that a disk is old or empty, and what it still can't tell. | current |
| [finishing-a-handover](finishing-a-handover.md) | Why a node that leaves has no time limit. | current |
| [readiness](readiness.md) | When a node says that it is ready. | current |
| [one-format-number](one-format-number.md) | One format number, and an upgrade that stops every node. | the stop superseded by [releases-that-mix](releases-that-mix.md) |
| [changing-secrets](changing-secrets.md) | Separate tokens, and secrets that change on a running cluster. | current |
| [observers](observers.md) | Who must agree that a node is down. | current |
| [who-votes](who-votes.md) | Which nodes vote, and how votes move. | current |
| [replacing-a-voter](replacing-a-voter.md) | How a silent voter is replaced, so that any zone may go meanwhile. | current |
| [the-later-restore-goes-on](the-later-restore-goes-on.md) | Why a restore ended as one cluster. | superseded by [a-new-identity](a-new-identity.md) |
| [releases-that-mix](releases-that-mix.md) | An active format, so that adjacent releases work together. | current |
| [leaving-format-4](leaving-format-4.md) | What went with format 4, and why the two sides of an upgrade only refuse each other. | current |
| [forked-histories](forked-histories.md) | Which side goes on after an undeclared restore. | current |
| [forked-histories](forked-histories.md) | Which side goes on after an undeclared restore. | the choice of a side superseded by [a-new-identity](a-new-identity.md) |
| [a-new-identity](a-new-identity.md) | Why a restore or recovery founds a new cluster, and why nothing passes on a guess afterwards. | current |
| [backups](backups.md) | How a running cluster is copied, and restored at another size. | current |
| [a-lost-zone](a-lost-zone.md) | Why a zone's loss swamped the leader. | current |
| [three-regions](three-regions.md) | What a cluster in three distant regions takes, calm and without one, and why two took each other for near. | history |
| [removing-nodes-and-forecasting-disks](removing-nodes-and-forecasting-disks.md) | `rove node remove`, reboots, and where a disk levels off. | current |
| [a-chart-for-kubernetes](a-chart-for-kubernetes.md) | How a pod learns its zone, and whether it will be back. | current |
| [review-of-the-control-group](review-of-the-control-group.md) | What the control group no longer needed, and three waits with no safe fix. | history |
| [where-old-formats-live](where-old-formats-live.md) | Why the migrations were not in one package. | superseded by [one-home-for-old-formats](one-home-for-old-formats.md) |
| [one-home-for-old-formats](one-home-for-old-formats.md) | How old disks are migrated beside themselves, and what can't be. | current |
| [state-has-owners](state-has-owners.md) | How the monitor and the home were divided into packages, and what that cost. | current |
| [what-is-left-to-delete](what-is-left-to-delete.md) | What was deleted, where nothing was found, and what a smaller tree would cost. | current |
| [when-a-disk-may-go](when-a-disk-may-go.md) | The one rule that says when a disk is no longer needed. | current |

## Storage

| entry | subject | status |
|---|---|---|
| [journal-on-disk](journal-on-disk.md) | How the write-ahead log reaches the disk. | current |
| [hot-and-cold-entries](hot-and-cold-entries.md) | Why only cold entries go to Pebble. | Pebble superseded by [cold-rows-in-runs](cold-rows-in-runs.md) |
| [reading-cold-monitors](reading-cold-monitors.md) | Reading from disk without holding up other keys. | Pebble superseded by [cold-rows-in-runs](cold-rows-in-runs.md) |
| [yielding-to-live-traffic](yielding-to-live-traffic.md) | How background work on an aged cluster gives way to events. | copying superseded by [moving-a-shard](moving-a-shard.md) |
| [erasing-expired-data](erasing-expired-data.md) | How deleted data leaves the files. | Pebble superseded by [cold-rows-in-runs](cold-rows-in-runs.md) |
| [trace-log-layout](trace-log-layout.md) | The trace log's layout. | current |
| [node-memory](node-memory.md) | Where a node's memory goes. | fixed sizes superseded by [cold-rows-in-runs](cold-rows-in-runs.md) |
| [full-disks](full-disks.md) | What a node and its cluster do as disks fill. | current |
| [cold-rows-in-runs](cold-rows-in-runs.md) | Why cold rows left Pebble for sorted runs, and how tuned Pebble compares. | current |
| [cheaper-cold-rows](cheaper-cold-rows.md) | Why only rows that will last are compressed hard. | current |
| [compressing-parcels](compressing-parcels.md) | What a parcel takes on disk, and what a dictionary saves. | current |
| [sifting-the-trace-log](sifting-the-trace-log.md) | How a violated key's events outlast the others. | current |
| [sweeping-what-is-due](sweeping-what-is-due.md) | Background work in proportion to what is due. | current |
| [keeping-the-memory-budget](keeping-the-memory-budget.md) | What `--memory` bounds, and at what price. | partly superseded by [collections-after-a-crash](collections-after-a-crash.md) |
| [collections-after-a-crash](collections-after-a-crash.md) | Why the garbage collector gets more room while a node allocates quickly. | partly superseded by [one-budget-for-the-background](one-budget-for-the-background.md) |
| [cold-keys-on-a-real-disk](cold-keys-on-a-real-disk.md) | Reads, filters and erasures once the tables outgrow memory. | current |

## A node's speed

| entry | subject | status |
|---|---|---|
| [one-thread-reads-the-sockets](one-thread-reads-the-sockets.md) | Why one loop reads all sockets. | current; the pause is superseded by [verdicts-go-first](verdicts-go-first.md) |
| [peer-connections](peer-connections.md) | How nodes connect to each other. | reading superseded by [one-thread-reads-the-sockets](one-thread-reads-the-sockets.md) |
| [crowds-of-connections](crowds-of-connections.md) | Limits on descriptors, and stalled uploads. | current |
| [small-posts](small-posts.md) | Why small posts bypass `net/http`. | current |
| [cpu-per-event](cpu-per-event.md) | What cut the nodes' CPU for an event, change by change. | history |
| [spacing-writes](spacing-writes.md) | Why a saturated node asks for a gap between writes, and what an event still costs. | superseded by [beat](beat.md) |
| [other-interfaces](other-interfaces.md) | Listings, lookups, Node.js, `check`, `replay` and `Emit` on a busy core, beside `fd5eef8`. Why rare violations are looked up singly, and XES is read with `gosax`. | current |
| [the-slowest-verdicts](the-slowest-verdicts.md) | Where the slowest verdicts waited. | history |
| [verdicts-go-first](verdicts-go-first.md) | Sending and syncing what a verdict waits for at once, and a thread for the streams under strain. | in part superseded by [beat](beat.md) |
| [special-mechanisms-of-a-node](special-mechanisms-of-a-node.md) | Which ways round the standard library pay, each measured alone. | current |
| [delays-and-windows](delays-and-windows.md) | Which delays and windows remain and why, and the size of one event's path. | current |
| [lanes](lanes.md) | How a node uses several cores. | current |
| [resting](resting.md) | Why a busy node rests between iterations. | superseded by [beat](beat.md) |
| [following-the-bottleneck](following-the-bottleneck.md) | What limits few large nodes at full speed. | current |
| [few-holders](few-holders.md) | How a large cluster chooses the nodes that store its shards. | current |
| [a-flat-profile](a-flat-profile.md) | Where an event's 25 µs go at full speed, and how little each planned change could gain. | current |
| [unfiled-rows](unfiled-rows.md) | How rows that nobody reads pass the cache. | current |
| [the-commit-path](the-commit-path.md) | What a commit costs its host and its home, and why hosts still keep states. | current |
| [ticking-what-is-due](ticking-what-is-due.md) | Which shards a tick visits. | current |
| [an-idle-node](an-idle-node.md) | What wakes a node that has no events, and how it dozes. | current |
| [a-small-host](a-small-host.md) | The memory and CPU of a node with no shards and 3,000 rules. | current |
| [wake-ups](wake-ups.md) | What wakes a quiet node. | in part superseded by [beat](beat.md) |
| [beat](beat.md) | One beat for the whole cluster, in place of eight ways of batching. | current |

## Reading verdicts

| entry | subject | status |
|---|---|---|
| [verdict-streams-and-forwarding](verdict-streams-and-forwarding.md) | Reading and forwarding verdicts without loss. | cursors superseded by [cursors-and-histories](cursors-and-histories.md) |
| [cursors-and-histories](cursors-and-histories.md) | Cursors that notice expiry and restores. | restores superseded by [a-cursor-is-exact-or-gone](a-cursor-is-exact-or-gone.md) |
| [listing-the-newest-verdicts](listing-the-newest-verdicts.md) | The catalog behind totals and the list of the newest verdicts. | partly superseded by [finding-verdicts](finding-verdicts.md) |
| [the-page](the-page.md) | The page that every node serves. | current |
| [reigns](reigns.md) | How a cursor knows which verdicts a reset has kept. | superseded by [a-cursor-is-exact-or-gone](a-cursor-is-exact-or-gone.md) |
| [verdicts-that-come-twice](verdicts-that-come-twice.md) | Which verdicts can come twice after a recover. | partly superseded by [cursors-that-remember-lost-logs](cursors-that-remember-lost-logs.md) |
| [finding-verdicts](finding-verdicts.md) | The index behind searches and summaries. | current |
| [closing-an-incident](closing-an-incident.md) | Resolutions, late answers and tokens for repairs. | current |
| [the-cause-of-a-verdict](the-cause-of-a-verdict.md) | How a verdict gets its cause and services. | current |
| [cursors-that-remember-lost-logs](cursors-that-remember-lost-logs.md) | No repeats after a recover. | superseded by [a-cursor-is-exact-or-gone](a-cursor-is-exact-or-gone.md) |
| [a-cursor-is-exact-or-gone](a-cursor-is-exact-or-gone.md) | Why a cursor may repeat verdicts after a 410, and when it proves a restore. | current |
| [explaining-a-long-key](explaining-a-long-key.md) | Explanations among very many events. | current |

## Files and logs

| entry | subject | status |
|---|---|---|
| [checking-a-file](checking-a-file.md) | How `rove check` bounds its memory. | current |
| [keeping-an-archive](keeping-an-archive.md) | How an archiver gathers all events, and knows what it has missed. | current |
| [archiving-what-was-stored](archiving-what-was-stored.md) | Why the trace log has commits and numbers, and not tries. | current |
| [judging-an-archive](judging-an-archive.md) | How a backtest bounds its memory, and what it makes of a gap. | current |
| [replaying-logs](replaying-logs.md) | Turning existing logs into events. | its guesses superseded by [guessing-in-logs](guessing-in-logs.md) |
| [guessing-in-logs](guessing-in-logs.md) | Where a log reader may not guess. | hours superseded by [times-with-a-precision](times-with-a-precision.md) |
| [order-in-traces](order-in-traces.md) | What order a trace really shows. | current |
| [real-input](real-input.md) | Other people's logs, on a cluster and in `rove check`. | history |
| [times-with-a-precision](times-with-a-precision.md) | Why a date stands for its whole day. | current |
| [many-rules-in-a-file](many-rules-in-a-file.md) | What a thousand rules cost in `rove check`. | current |
| [what-connectors-cannot-tell](what-connectors-cannot-tell.md) | Cases that connectors and files can't tell apart. | current |

## Measuring and checking

| entry | subject | status |
|---|---|---|
| [an-hour-of-churn](an-hour-of-churn.md) | An hour among five million sleeping monitors, while nodes are replaced. | history |
| [an-hour-of-the-shop](an-hour-of-the-shop.md) | Four languages under deploys and kills, with every verdict checked. | current |
| [figures-with-lanes-and-the-ferry](figures-with-lanes-and-the-ferry.md) | The single runs beside `bb9736ec`, and the figures that they replaced in the manual. | history |
| [judging-a-load](judging-a-load.md) | Timing and judging a load without disturbing it. | current |
| [measuring-a-sick-fleet](measuring-a-sick-fleet.md) | Benchmarks with slow, lossy and aged nodes. | current |
| [outside-audit](outside-audit.md) | How the audit checks real processes. | current |
| [audit-of-the-finished-round](audit-of-the-finished-round.md) | Every promise, checked from outside on aged clusters and on 33 machines, and the fault that stands. | current |
| [real-machines](real-machines.md) | Runs on up to 400 machines. | history |
| [equal-machines](equal-machines.md) | The present protocol on 48 and 400 equal machines, and what broke there. | history |
| [four-hundred-and-nine-hundred](four-hundred-and-nine-hundred.md) | The last runs on 400 and 900 machines, and what still fails there. | history |
| [figures-after-quorum](figures-after-quorum.md) | Five nodes beside `fd5eef8`. | history |
| [figures-of-the-second-release](figures-of-the-second-release.md) | Five nodes beside `fd5eef8`, `baseline`, Flink, JetStream and the collector. | current |
| [what-the-fixes-cost](what-the-fixes-cost.md) | Five nodes beside `160ee38`, after the fixes. | current |
| [figures-of-the-third-release](figures-of-the-third-release.md) | The figures that the manual gave for `bb9736ec`. | history |
| [weaker-promises](weaker-promises.md) | The 35 places where the manual promised less than the brief, and their state. | history |
| [bugs-or-limits](bugs-or-limits.md) | Which open ends are bugs, and which no design could avoid. | current |
| [random-streams](random-streams.md) | What the simulator's scripts found under other random streams. | current |
| [what-the-fixes-after-the-fourth-release-cost](what-the-fixes-after-the-fourth-release-cost.md) | Five nodes beside `4e200e32`, calm and under faults. | current |
| [what-the-new-mechanisms-cost](what-the-new-mechanisms-cost.md) | Five and twenty nodes beside `bb9736ec`. | current |
| [thousand-nodes](thousand-nodes.md) | What breaks first at 1,000 simulated nodes. | its relays superseded by [relays](relays.md) |
| [bugs-the-checkers-found](bugs-the-checkers-found.md) | What the simulator and the audit found in the first protocol. | history |
| [first-use](first-use.md) | What went wrong when only the manual was followed. | history |
| [review-against-the-manuals](review-against-the-manuals.md) | The code, read against the manuals of what it relies on. | history |
| [last-audit](last-audit.md) | Every promise, checked from outside before the first release. | history |
| [known-faults-closed](known-faults-closed.md) | The first release's known faults, checked again. | history |
| [second-use](second-use.md) | A shop built from the manual alone, with the present code. | history |
| [open-ends-of-the-cluster](open-ends-of-the-cluster.md) | What only the journal admitted, and what became of each. | history |
| [five-hundred-million](five-hundred-million.md) | Twelve machines with 500 million monitors, and what gave out. | history |
| [a-thousand-machines](a-thousand-machines.md) | 100 and 499 machines beside `bb9736ec`, and what gives out next. | history |
| [figures-of-the-fourth-release](figures-of-the-fourth-release.md) | The single runs behind the figures of `4e200e32`, and those that they replaced. | history |
| [last-figures-of-the-fourth-release](last-figures-of-the-fourth-release.md) | Last figures of the fourth release. | history |
| [figures-after-the-rings](figures-after-the-rings.md) | Five nodes beside `5a0151f3`, before the work on cost. | history |
| [figures-of-format-6](figures-of-format-6.md) | The single runs behind the manual's present figures, and the next bottlenecks. | history |
| [where-the-time-goes](where-the-time-goes.md) | The target at full size: where its time goes, beside the hardware's limit. | current |
| [forwarding-on-real-machines](forwarding-on-real-machines.md) | What frames cost a holder on hundreds of machines, and what ended the collapse. | current |
| [the-target-on-real-machines](the-target-on-real-machines.md) | The target on 500 noisy machines: every row, and what stands in the way. | current |
| [new-seeds](new-seeds.md) | Runs on new seeds. | history |
| [the-promises-of-the-fourth-release](the-promises-of-the-fourth-release.md) | The promises of the fourth release, checked from outside. | history |
| [the-promises-of-format-6](the-promises-of-format-6.md) | The promises of format 6, checked against a record of real nodes under faults. | history |
| [the-last-checks-of-format-6](the-last-checks-of-format-6.md) | The scripts of earlier bugs, new seeds, upgrades and the README, on the final code of format 6. | history |
| [two-hours-with-expiry](two-hours-with-expiry.md) | Two hours with expiry and churn. | history |
| [an-hour-of-restores](an-hour-of-restores.md) | An hour of backups, restores and recoveries under load, checked from outside. | history |
| [last-attempts-at-the-clients](last-attempts-at-the-clients.md) | Attempts at the clients' needless doubts, waits and losses at exit, none of which was kept. | history |
| [last-attempts-at-waits](last-attempts-at-waits.md) | Attempts at nine waits and costs, none of which was kept. | history |
| [a-suite-that-starved-its-own-nodes](a-suite-that-starved-its-own-nodes.md) | Why tests of real nodes run apart from those that compute. | current |
| [limits-of-any-such-system](limits-of-any-such-system.md) | Which supposed limits are real, and what would fix the others. | current |
| [stricter-checks](stricter-checks.md) | Narrower excuses in the simulator, timeouts in the audit, and a second random stream. | current |
