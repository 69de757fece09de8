# The baseline

The tag `baseline` is commit `4ca292d0036d`: the first with the whole rule language, the cluster, the HTTP interface, the client
library, the workload and the commands. It already has failover, since the protocol was written with it, and no tuning.

```sh
go build -o rove ./cmd/rove && go build -o om ./bench/onemachine
taskset -c 0-15 ./om client-33k client-100k --duration 8s --binary $PWD/rove
taskset -c 0-15 ./om client-full http-full --one-rule --processes 40 --window 8192 --duration 4s --warmup 1s --binary $PWD/rove
```

Five nodes on 16 cores of an idle AMD EPYC virtual machine, three runs, no bad verdict:

| | |
|---|---|
| p50 and p99 at 33,000 events/s, ms | 3.9, 3.8, 3.3 and 8.0, 7.0, 5.9 |
| p99 at 100,000 events/s | 31, 40, 27 |
| node CPU at 33,000/s, µs an event | 271, 270, 269 |
| events per CPU-second at full speed, library | 20,300, 20,000, 21,800 |
| the same, HTTP | 41,400, 35,600, 41,600 |
| memory a node, MiB | 135, 135, 138 |

The 60 s run at 33,000 events/s and the real logs were checked on later commits, not on this one.

**A surprise.** On 16 idle cores the baseline has the lower p99 at 33,000 events/s and below. We had tuned the pause between turns on
8 cores, where the baseline ran out of CPU and lost (18 ms against 7). Pauses of 200, 400 and 600 µs on 16 shared cores gave p99s of
12.5 and 8.3, 9.3 and 15.0, and 9.0 and 15.5 ms, which chose nothing. A pause that follows the CPU to spare might get both, and is not built.
