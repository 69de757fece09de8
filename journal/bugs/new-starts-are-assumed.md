# `starts` for existing keys took every key as started

**Found by.** Testers of the rule engine and of shared clusters.

**How it showed.** `starts` was added to end the false alarms of keys that are older than their record. They went on.

**Cause.** An adoption assumed a start if the old rules had no `starts`.

**Fix.** Just the events that follow a kept start count as started.

**Wrong guesses.** The first fix missed retired sources and open `unlinked` instances.

**Cost.** A key whose start no rule kept gives `no_start` from then on. Format 5 has a flag for retired sources. Before that is active, a key with such sources is marked. Starts that were assumed earlier stay so.

**Tests.** `TestOnlyAKeptStartCountsForNewStarts`, and the random test.
