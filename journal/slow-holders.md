# A slow holder is not a lost one

**Problem.** To time lookups on a large store, we restarted five nodes with ten million idle monitors, on three cores of a busy machine. No machine failed.
Ten minutes later the cluster was still not whole, and two of its nodes alone had given 470,000 `state_lost` verdicts. [An earlier run](finding-deadlines.md#asking-for-lost-states)
had shown nodes being declared down after a restart, and we had not looked for the cause. We still don't know what stalled the first node. The logs, a profile and the code show the rest:

1. Two nodes were declared down together, and came back after 5 s. The witnesses of their shards became homes and asked them for the states.
2. Each state cost a lookup in Pebble at the holder, and two at the asker. Lookups were 31% of the profile, all on the core's goroutine.
3. A question was repeated after 500 ms under a new number, so a later answer was thrown away. A donor that had not answered yet counted as one that had nothing.
   So states were written off while their holders were up.
4. Each home then marked 256 monitors in every 100 ms. With 200 homes that is 50,000 lookups in one tick, so that node was declared down in its turn.

By reading we found one more way. A new epoch starts the pass again, and a stretch with nothing left to ask for counted as fruitless.

## Options

| option | finding |
|---|---|
| A longer time before a node is declared down | Weighed on paper. It slows every failover, and a larger store would pass it again. |
| Smaller fixed budgets | Weighed on paper. A lookup's price depends on the disk and the load, so any number is too slow for one machine and too much for another. |
| Never give up while a donor is up | Weighed on paper. A donor that the leader hears and the home does not would stop the shard for good. |
| Give up by what donors answer, and budgets that follow the ticks | Chosen. |

- **A shard waits for any donor that may have states.** That ends when the donor answers without them, or has answered nothing for a whole pending timeout. One that
  brought states and went down again gets another timeout. A repeated question keeps its number.
- **Neighbouring states are read in one scan**, at both ends, and the answer itself says what the donor lacked.
- **Deadlines share one budget** of 1,024 a tick. A tick that comes 60 ms after the last halves all budgets, down to a sixteenth, and a punctual one adds a sixteenth.
  The core needs no clock for that, so the simulator runs the same rule.

## Measured

Six million idle monitors on five nodes and three cores, at a load average of 30 to 70 on 32. Each run restarts a copy of the same disks, waits about 10 s, and
freezes two nodes for 5 s. The four changes were measured only together.

| build | whole again after | times a node was declared down | shards written off |
|---|---|---|---|
| ff59586 | not when we stopped, after about two minutes | 19, 9, 22 | 619, 690, 217 |
| with the changes | 47, 36, 79, 40 s | 2, 2, 6, 2 | 0 |

The old build's third run had stalled before the freeze, and its second may have. We meant to freeze both holders of some shards, and learnt afterwards that the two were not neighbours in the ring. So in those runs the old build lost states
through its own stalls. `go run ./bench/idle --monitors 6000000 --pause 5s` now asks who the holders are. That run, which also has a window on copies,
was whole after 53 s, with two nodes declared down and nothing lost.

With both holders killed for good, their 205 shards were written off after 30 s, and no other node was declared down. The 1.2 million marks took 74 s more, and
the new home had 266 MiB. So on these cores the promised 15 s hold for about 200,000 lost monitors on one node.

In the simulator, holders that answer after 8 s, and one that comes back and goes again, lost states before and lose none now (`internal/sim/donors_test.go`).

The first version counted a donor's silence afresh each time that it came back. A review found that a holder which crashes whenever it is asked, and is restarted within 2 s,
was then awaited for ever: its shard neither served nor gave `state_lost`. The silence now adds up across restarts.

It had two more faults, and each now has a test that failed first.

- **A needless wait.** Letting the answer itself say what the donor lacked was wrong when the witness had an entry that it did not know to be committed. It asked for the version
  before, which both holders had replaced, and so waited out the whole timeout. The audit found that on 34 machines, with both holders on one side of a partition: 35 shards stood still for 33 s.
  No verdict was wrong. Only a key's latest version counts again.
- **An old disk given up too soon.** One question without a result made a donor fruitless, though it had the states of later keys. Now only a whole pass does.

## Silent, slow or gone

That left two faults. A holder that came back just in time and answered nothing was awaited for another pending timeout, where `state_lost` is promised within 15 s.
And an outside check lost three shards with eight keys of 24 to 36 MB, though no machine had failed yet. Its logs show a holder being declared down every 2 s, and its connection to the
asker being dropped. We infer that each question stalled it, so that every answer came in a later epoch and was thrown away. A script with such epochs loses the states in the same way.

Silence in answer to a large question says little, so each question now comes with a probe, whose answer is a few bytes. After the timeout, a shard waits for a donor that:

| sign | for how long |
|---|---|
| has brought states | a pending timeout after the last |
| answers questions, in any epoch | 10 s after the last, until a whole pass brings nothing |
| answers probes, and has run for 10 s | 10 s after the last. One that crashes whenever it is asked does not run that long. |
| is working, and no more is known | until 10 s after the timeout |

So slowness alone never loses a state. The price is that a holder in reach that never sends them stops its shards until it is stopped itself.

States count whichever question they answer. A disk with nothing of the shard says so in its first answer: asking two new members about 1.2 million monitors had put off the write-off by 6 s.
A process that had nothing is not asked about the keys again.

## The cost of a mark

A mark cost up to three lookups in Pebble, one more for each earlier verdict, a message to each member, and a new entry in each member's index. Each shard sorted all its timers for every 256 marks.

Now the wait is used to collect the lost monitors' headers, in one scan where they are close together. A mark reads nothing, since the header says whether the monitor has its `*` verdict, and
512 go in one message. The node's copies, reviews and sweeps wait meanwhile. They had written the same monitors twice.

`go run ./bench/idle --monitors 6000000 --lose` kills both holders of 1.2 million monitors. The builds took turns, with `--rest 10s`.
Five nodes shared 12 cores with other work, on a machine with a load average of 30 to 90 on 32.

| build | last mark, after the timeout | other events meanwhile, median | slowest | largest node |
|---|---|---|---|---|
| the third release | 32.0, 41.3, 28.8 s | 88, 117, 60 ms | 223, 242, 163 ms | 239, 236, 203 MiB |
| with the changes | 9.3, 15.2, 10.5 s | 52, 82, 65 ms | 198, 345, 444 ms | 128, 140, 131 MiB |

Every run gave all 1,201,407 marks. The run that missed 15 s ended at the highest load, and the slowest other event now waits longer.

**Three cores still miss 15 s.** They gave about 30,000 marks a second in earlier runs, whose profile had merges in Pebble at about 45%, and making the marks at 5%.
Every mark rewrites a monitor and stores a verdict on three nodes.

Two ideas were only weighed. One entry could mark a whole range of keys, and leave their records alone. But lookups, feeds, expiry and copies would all have to derive those verdicts, and an
earlier release would give them a second time. And a checkpoint could write a file for each busy table, so that merges stay local, but other traffic would soon spread them again.
