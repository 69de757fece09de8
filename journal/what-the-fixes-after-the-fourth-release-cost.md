# What the fixes after the fourth release cost

We timed `4e200e32` and `2e2d8bd6` alternately, the old one first, three runs each, on a fresh machine with 32 AMD EPYC virtual cores. Each build ran its own benchmark:

```sh
go run ./bench/onemachine --short --duration 6s stream-full stream-33k client-full kill pause cut
```

Over runs of 95 s, the cores waited for their host for 4, 4 and 8 s with the old build, and 9, 4 and 30 with the new, so the last new run was noisy. No checked verdict was bad. Nothing was tuned afterwards.

| five nodes | `4e200e32` | `2e2d8bd6` |
|---|---|---|
| **a stream at full speed:** events/s | 661,324; 682,100; 649,627 | 642,196; 665,588; 639,375 |
| µs an event | 32.4, 31.2, 32.1 | 33.3, 32.1, 33.2 |
| MiB | 179, 177, 175 | 180, 183, 179 |
| **Go's library at full speed:** events/s | 294,214; 302,756; 297,406 | 304,945; 305,386; 262,591 |
| **a stream at 33,000/s:** p99, ms | 7.8, 8.8, 9.6 | 9.3, 8.3, 10.8 |
| µs an event | 124, 124, 128 | 127, 124, 131 |
| MiB | 118, 119, 116 | 124, 119, 125 |
| **`kill`:** p99, and longest, ms | 50, 28, 40; 104, 56, 59 | 55, 80, 72; 117, 142, 159 |
| **`pause`** | 43, 29, 33; 71, 59, 74 | 130, 72, 106; 306, 270, 352 |
| **`cut`** | 41, 53, 34; 77, 106, 58 | 52, 98, 91; 396, 293, 430 |
| MiB in those three | 137 to 146 | 153 to 161 |

With no fault, the fixes cost about 3% of the full speed, which is close to the spread between runs.
**Faults cost more.** The p99 is two to three times what it was, and the longest wait after a pause or a cut four to five times. The quietest new run shows that too, so it is no noise.
We did not time the fixes one by one. Our guess is the rule that a verdict waits for a third disk until that machine has really failed.

The nodes had all of the machine's cores, and [the earlier figures](last-figures-of-the-fourth-release.md) gave them 20. So these can't be compared with those.
