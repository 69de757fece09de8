# Three clients changed the values of attributes

**Found by.** Two testers of the clients.

**How it showed.** Python rounded a `Decimal`, so an excessive refund passed, and took 18 s over `1e999999`. Node.js sent a `Set` or a `Map` as `{}`, so forbidden routes passed. Java wrote times that `timestamp()` can't read.

**Cause.** Each left the conversion to a default of its language: `float` or `int`, `JSON.stringify`, and `toString`.

**Fix.** Python writes a decimal's own text. Node.js writes the members of collections and the message of an error, and drops and marks an event whose value hides its content. Java writes times with an offset in RFC 3339's form. Go has typed attributes, and needed nothing.

**Cost.** Node.js calls a function for each value. An event with a promise or an iterator among its attributes used to arrive, and is now dropped.

**Test.** `test_a_decimal_is_written_as_it_is`, clients/node/test/attrs.test.ts, and `timesAndDecimalsAreWrittenAsRulesReadThem`.
