# A search that ran out of work named a match that did not exist

**Found by** a tester of the engine (engine-31). Past 10,000 events, `forbid` gave `unordered` and no `limit`.

**Cause.** A search for the `not` event that runs out of work finds none. Every other caller asks first whether the work ran out, but the search for unlinked events looked at the match first.

**Fix.** It asks first too.

**Test.** `TestASearchThatIsGivenUpNamesNoMatch` got `unordered` without the fix.

**Rerun.** The key gets `*` `limit`, and no `unordered`.
