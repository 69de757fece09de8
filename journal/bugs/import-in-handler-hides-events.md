# A handler's response lacked the events of a message that it imported

Found by a tester of the clients (clients-7).

**How it showed.** 30 of 30 correct parcels were violated, with `Import`, `rove.import` and OpenTelemetry's `Extract`.

**Cause.** Any text but the header's started a flow that nothing joined to the handler's.

**Fix.** What an imported flow emits or absorbs is also gathered by the imported flows above it, which follow that. A new message's flow does not start from what was gathered, so messages stay concurrent.

**Other ways.** Absorbing the message into the handler's flow would order the messages of a batch. Keeping a list of the flows would grow without bound in a long stream.

**Cost.** Such an `Emit` writes to up to eight more flows. A handler whose messages pass 10,000 keys marks its caller for further keys.

**Test.** `TestAResponseHasTheEventsOfImportedFlows`, whose three cases lacked the payment without the fix, and "a gateway that reads it in an imported flow" in `clients/node/test/edges.test.ts`.

**Rerun.** 0 of 30 were violated.
