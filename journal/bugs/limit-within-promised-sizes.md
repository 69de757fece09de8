# `limit` came within the promised sizes

**Found by** a tester of the engine (engine-22 and engine-23), and recorded by the project (R36). 10,000 small events gave `limit` under 200 rules with 16 guards each, and replayed triggers did under 200 `expect` rules.

**Cause.** The state took a byte for each term of each event, and 12 to 23 bytes for each open instance. It may have 29 MiB.

**Fix.** The results of an event's guards become a piece if its type has over 512 terms, and pieces have no limit within 10,000 events. The instances of one trigger share a record, at a byte each. Their count has a limit of its own, 3,000,000, since their bytes no longer bound their memory.

Packing the results into bits was weighed on paper. 200 rules can have 25,000 terms, and even one bit each would not fit.

**Cost.** New forms of record, which `160ee38` can't read. A key under over 512 terms on one type gets pieces, which a new host must fetch.

**Test.** `TestManyRulesLeaveRoomForThePromisedEvents` has ready and unready events, and plain and replayed triggers. Without the fix, a tenth of the events took 2.7 to 4.7 MB. `TestInstancesThatShareARecordKeepTheirDeadlines` guards the new record.

**Rerun.** Neither script gets a `limit`.
