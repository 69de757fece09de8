# Moving the newest hour spoiled an archive

**Found by.** A tester of the archive.

**How it showed.** After its hours were moved into a folder below, a restarted archiver began another archive. If the open hour was moved while it ran, 11 of 18 archivers left a stray file. Either way, `rove check` refused the directory.

**Cause.** The archiver looked for its last hour only at the top. It made a file at an hour's first verdict, even if the summary had gone.

**Fix.** It goes on from its newest hour anywhere below the directory. It makes only files that no commit counts yet, and removes those of an hour that has left, when it fails and when it starts (`tools/archive/moved.go`).

**Cost.** Each start walks the directory's names.

**Test.** `TestHoursMayBeMovedBelowAtAnyTime` (internal/tools/archive).
