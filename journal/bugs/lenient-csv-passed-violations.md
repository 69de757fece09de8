# Three lenient readings of CSV gave wrong verdicts

**Found by.** A tester of the clients and connectors.

**How it showed.** A join's two columns `status` became a list, so a guard was false and a `forbid` passed. A row with an empty `timestamp` took the order's `date`, and was sorted before its cancellation. And under `--time-zone`, a bare date was sorted before a time of that day in UTC.

**Cause.** Two earlier fixes chose one of two readings with no evidence. The sort looked for a time's day in that time's own zone.

**Fix.** Repeated columns are refused unless `--lists` is given. The column `date` stands in only where the other times need it too, and a log that shows the opposite later is refused. Days are looked up in the zone of the bare dates.

**Other ways.** Taking only neighbouring columns with different values for a list would still be a guess.

**Cost.** An issue tracker's export needs the flag.

**Test.** `TestColumnsWithOneNameMakeAList`, `TestAnotherColumnsDateStandsInOnlyBesideTimesOfDay` and `TestADayHasTheTimesOfEveryZone` (internal/tools/replay).
