# One kit for the clients of all languages

**Problem.** Go and Node.js were tested against each other by three hand-written tables of roles, each written in both languages. They knew only the outcomes that their author had thought of, and two more languages would have needed them again.

| question | options | choice |
|---|---|---|
| How is the true order known? | Let programs run freely and log vector clocks of their own, which every agent would have to implement. Run one step at a time from the harness. | One step at a time. An agent is then a dumb table of steps, and a seed gives the same program with and without wrappers. Races within one flow are not explored. |
| What is true of a write that is not flushed? | Demand an exact past, which differs between runtimes. Keep two bounds. | Two bounds: the writer's past at the write must be followed or doubted, and nothing past its next flush may be followed. |
| How is the recorded order read? | Resolve references in the harness, which tests no node. Use a few realistic rules, which miss most wrong edges. Have a rule for each pair of a key's six events. | The 30 rules. Each verdict is one edge. |

## What it found

- The old SQL wrappers of both languages failed the script in which a program commits by itself, which was a known issue. The new ones pass.
- In 400 orderly programs, 18 of 23,815 verdicts were needlessly `inconclusive`. In the one that we traced, Go's transport closed an upload's body only after the response, as it does over HTTP/2, so the upload's note went on
  gathering the caller's later events. The call now ends with the body, and `TestAnUploadsNoteEndsWithItsBody` fails without that.
- After that, 2,400 programs gave 143,415 verdicts with no invented or lost edge. Half were orderly, with none `inconclusive`, although a node was killed among them. In the others 13% were.

We also planted three bugs in the Node.js client. Of the default 100 programs, two verdicts showed the one that took events after the last write for sure, and 15 the one that left them out.
None showed a reader that asks only once for a key while a body is open, so `TestAWriterAnswersQuestionsAndLeavesItsNotesBehind` now does.

## Mistakes in the harness

Each showed as a hang or a wrong finding, and none was a client's.

- Two of a program's processes were the same agent when both had one language, which looked like 130 invented edges.
- A caller that has all of a stated length may reuse the connection while the handler has not ended, and then waits behind it. Such responses now close their connection.
- Go's reader of chunks, in the gateway, can wait for the rest of a chunk before it returns an earlier one. A step now reads only when all that was written is flushed.
- The gateway guessed `Content-Type` from whatever had come by then.

**Not covered.** gRPC, work with no flow, killed clients and nested imports are left to each client's own tests. On three cores of a loaded machine the kit took 51 to 90 s.
