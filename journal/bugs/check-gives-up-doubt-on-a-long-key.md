# `rove check` gave up the doubt of a long key

**Found by** a tester of the core's judgements (doubt-18). After one unsure event, 31,468 of a key's 100,000 triggers were `unsure`, though a cluster satisfied all. With two flows, the time was quadratic.

**Cause.** A file releases no hold before its end, so they filled the half of the state that they may take. And each event that lay beside anything visited every hold.

**Fix.** In a file, up to 256 MiB of holds count against no limit of the state. An index by rule and fact gives an event just the holds that it spoils, and forgets those.

**Cost.** Such a key takes about 50 bytes for each trigger until the file ends, and each cut copies those. Past about five million holds on one key, triggers are still `unsure`.

**Test.** `TestAFileSettlesMoreVerdictsThanAClusterHasRoomFor` and `TestAnEventVisitsOnlyTheHoldsThatItSpoils` failed without it. In the second, ten times the events took 73 times the visits.
