# A node refused to start with an empty `FORMAT`

**Recorded** by the project (R29), after a power cut that followed the copying of a backup.

**Cause.** The copy had not been synced, so the file had its name and no contents. The node took that for a format that it did not know.

**Fix.** An empty file counts as the oldest format. The node checks the other files as always, refuses any that is damaged, and then writes the number anew. The saved control state has a format's number of its own, so a newer release's directory is still refused.

**Test.** `TestAnEmptyFormatFileIsWrittenAnew` compares the reopened store with its model. Without the fix it failed with `FORMAT says ""`. No script shows it on real nodes.
