# Records of the catalog shared their keys

**Found by** reading the code, twice. No release had either clash.

**Cause.** Two packages declare the catalog's keys, each beside its use. The revision of seen types and the reign both had `R`. So a new event type overwrote the reign, and a follower could get verdicts again after a recover. The time of the last sweep then took `W`, which begins the keys of kept drop filters, so the keeper counted one filter too many.

**Fix.** They are now `r` and `w`.

**Test.** `TestNoKeyOfTheCatalogBeginsWithAnother` takes the keys from the source, since a list in the test would miss the next one. It failed for both clashes. `TestANewTypeMakesNoCursorRepeatAfterARecover` and `TestOnlyANewTypeChangesTheRevisionOfSeenTypes` fail with the first.
