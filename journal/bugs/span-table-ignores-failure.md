# A table's failed span counted as a success

**Found by** a tester of the files and commands (files-4). `error` as `1`, `t` or a message, `error` beside `status_code`, and a status of 500 all left `span.error` false.

**Cause.** Every value that was not known meant success, and only one of the two columns was read.

**Fix.** Both are read. In `error`, only known words for no error mean success. A status is a known word, OTLP's number or an HTTP status, and anything else refuses the file with its line. The tags of Jaeger and Zipkin go through the same code. A table of spans also gets the check for ids that a spreadsheet has rounded.

**Test.** `TestEveryWayThatATableMarksAFailure` failed in ten cases without the fix. The tester's script now holds, and so does its control.
