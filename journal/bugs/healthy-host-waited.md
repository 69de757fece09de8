# One healthy host's events waited 43 s

Recorded by the project (R45), at full speed on 25 machines. **It was not reproduced, and its cause is not known.**

We ran `rove load --full-speed` on 25 real nodes that shared four cores, for 20 s each way. No verdict was wrong, missing or inconclusive.

| sent by | events | median and longest wait for an acknowledgement |
|---|---|---|
| the load tool's own streams | 582,000 | 0.75 s, 9.3 s |
| the client library | 360,000 | 0.24 s, 1.2 s |

That fits the earlier guess that the long waits belong to the load tool's streams, but does not show it. The library's times are a sample of 23,000, and it carried less.
