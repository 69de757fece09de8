# UTF-16 with no byte-order mark was read as UTF-8

**Found by** a tester of the files and commands (files-9, and a lead). Every type held NULs, no rule matched, and the exit code was 0.

**Cause.** Such text is mostly valid UTF-8, and the header's names are compared by their letters alone.

**Fix.** A NUL inside a cell, or in a clock log or JSON, refuses the file, and the message names `--encoding`. Nothing guesses the encoding. `--encoding utf-8` used a decoder that replaced bad bytes, which turned the check for UTF-8 off, and now leaves the bytes to that check.

**Test.** `TestTextInAnotherEncodingIsRefused` got events for both byte orders without the fix. The tester's script now holds, and so does its control.
