# An expired shadow verdict raised an alert

**Found by.** A tester of shared clusters.

**How it showed.** Only shadow violations expired while the forwarder was stopped. It then sent the notice of a loss, and exited with 2.

**Cause.** A shard noted expiries by outcome alone.

**Fix.** It also notes those of live rules apart, and a reader says whether it wants the others.

**Cost.** Three more lists in one record of each shard. It takes format 5.

**Tests.** `TestOnlyAReaderOfTrialsIsOwedTheirVerdicts`.
