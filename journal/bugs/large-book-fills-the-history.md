# Large rule sets used up the room for versions

**Found by.** A tester of the operator's tools.

**How it showed.** With ten sets of 1 MB, 22 changes of one number took 265 MiB. Every further put, rollback and delete was refused.

**Cause.** A version is compressed with an earlier one as the dictionary, and the compressor does not look back that far. So each cost the whole book.

**Fix.** Each set of a large book is compressed against its own earlier text.

**Cost.** It takes format 5. A version whose number is a power of two has no earlier one, and still costs the whole book.

**Tests.** `TestASmallChangeOfALargeBookTakesLittleRoom`.
