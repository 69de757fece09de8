# Some failures and losses still read as success

**Found by** a second tester of the files. In a table of spans, a status of `-1`, `F` or `false`, or `0` among HTTP statuses, satisfied a rule that asks for no error. A Jaeger span whose log says that logs or attributes were dropped was judged as whole.

**Cause.** The status lost its sign, and shared its words with the flag `error`, where `false` means success. Counts of losses were read only from a span's own tags.

**Fix.** Such a status is refused with its line. A `0` is accepted for a span whose kind is known and is not `client`. Logs are searched for the counts too.

**Test.** `TestAStatusThatMayBeAFailureIsRefused` and `TestALossThatOnlyALogReportsMarksTheKey` failed without the fix. The tester's script now holds, and so does its control.
