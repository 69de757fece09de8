# A gap of verdicts began after a verdict that it lacked

**Found by** the tester who checked a record of requests against the promises.

**How it showed.** A verdict expired while the archiver was down, and that started again while the verdict's holders were paused. The gap began 7 s after the verdict.

**Cause.** A gap began at the last cursor line, which also comes while a shard is silent.

**Fix.** Every 5 s, the archiver lists the verdicts after its stream's cursor. A listing ends only once every shard has answered, so a gap begins where the last whole one did. A field in the cursor line would have needed each feed to track when every shard was last caught up.

**Cost.** One short listing every 5 s, and a gap that begins up to that much sooner.

**Test.** `TestAGapOfVerdictsBeginsBeforeThoseThatItLacks`.
