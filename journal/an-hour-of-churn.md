# An hour among five million sleeping monitors

**Question.** Does a cluster stay flat for an hour while its nodes are replaced?

We ran `bench/soak --live 5000000 --rate 5000 --duration 1h --churn 4m --node-arg=--retain=10m fill soak` once, at the commit "Add rule sets, shadow rules and annotations". That is before the copies of shards were joined into one run.
Five nodes and the load had four cores, which test suites and other benchmarks also used, as they did the disk. Twelve nodes were replaced by empty ones, and every third of those was killed.

No verdict of about 18 million was wrong, missing or doubled. **But the cluster did not stay flat.**

| minutes with no copying | p99, ms | CPU for an event, µs | largest node, MiB | bytes written for an event |
|---|---|---|---|---|
| 1 to 4 | 42 to 139 | 358 to 400 | 130 to 135 | 4,300 to 5,900 |
| 30 to 32 | 37 to 54 | 418 to 471 | 165 to 173 | 5,500 to 7,300 |
| 45 to 47 | 25 to 49 | 405 to 430 | 168 to 178 | 3,700 to 5,600 |
| 59 to 61 | 20 to 33 | 473 to 501 | 164 to 169 | 6,400 to 7,600 |

Memory levelled off at a third over the budget of 128 MiB. The CPU rose by about a quarter. Each monitor had by then been woken three or four times and keeps its verdicts, so the tables had grown, but we did not show that this is the cause.

During a replacement the p99 was 0.2 to 2 s at best, and memory reached 325 MiB. Six of the twelve replacements left verdicts 13 to 60 s late, and deadlines up to 77 s.
In the two worst minutes the nodes got only about one core in all, so the neighbours explain part of it. The run can't say how much, and must be repeated on a quiet machine.

We have not asked real machines about 500 million monitors yet, since one machine still has this to answer.
