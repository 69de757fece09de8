# Clients kept a beat that had ended

A developer found it on real processes in [three regions](../three-regions.md#clients-kept-a-beat-that-had-ended), which has the figures. No release had it.

**How it showed.** Among distant nodes no event should wait for the beat, but the library's verdicts came about 25 ms later at the 90th percentile than with `--beat=0`.

**Cause.** A node has a beat for its first seconds, until it has found the others distant. It then sent no more Beat frames, so open streams kept the last period.

**Fix.** A node that has had a beat goes on sending the frame, with a period of 0. The build that was timed sent it even if there had never been one, which `TestStreamThatAsksIsToldTheDecidingTypes` refused.

**Test.** `TestAClientHearsOfEveryPeriodAndOfTheBeatsEnd`.
