# `TestRulesGetVersionsAndConfirmSeesThem` failed once

**Seen** once by a developer, with no record of the message.

**What was tried.** The test is deterministic: 300 runs ended at the same time, after the same number of messages and bytes. 1,000 more passed, and so did 600 other seeds.

**Likely cause.** A put must name the last change of the rules. The test's helper did not confirm its view first, as a node does, so a writer that had missed a change was refused. Any change to the messages could bring that about at the test's one seed. The helper has confirmed first since then. With that taken out again, 16 of 60 seeds fail, all with "the rules were changed while this change was on its way".
