# Steady deadlines yielded for good

Three nodes had 4,000 deadlines running out each second. When their round trip rose to 60 ms, timeouts came up to 29 and 33 s late in two runs, and were still 18 s late when the load ended.
With that round trip from the start, or on `d89ab059`, they were at most 0.9 s late.

[The window](../deadlines-that-yield.md) compares commits with those before the flood, and a flood ended only once no deadline had waited for three ticks. A steady stream never pauses so long.
So any lasting slowdown was blamed on the deadlines, which settled at a second of lateness for each 3 ms of a commit.

A flood is now only the deadlines that were due when the usual commit was measured. The first later one to fire has it measured again. The same run then had none over 1.2 s late.

| the latest in the simulator, s, if syncs slow down to 20 ms | at once | gradually |
|---|---|---|
| before | 18.8 | 14.3 |
| **measured again** | 1.7 | 1.5 |
| a fixed window of 512 | 0.24 | 0.23 |

What is left probably comes from the usual commit's lag, during which the window still shrinks. We have not measured again what a million deadlines do to other keys. If they are spread out, they now yield less.

On paper, measuring again only at the least window would miss a gradual slowdown, in which the window stays just large enough and the lateness grows.
