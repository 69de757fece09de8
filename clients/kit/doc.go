// Package kit checks that the client of any language keeps the contract of docs/reference/crossings.md.
// Its tests drive an agent, a small program that uses the client, one step at a time. docs/internals/testing.md says how to run them.
//
// Scripts check that the wrappers change no traffic, that emitting never waits, and that every event is acknowledged or reported
// while a stand-in node misbehaves. The steps of a random program run one at a time, so the kit knows its true order, and a rule
// for each pair of a key's events shows the recorded one. Orderly programs must get no inconclusive verdict, although a node is killed.
//
// To add a language, write an agent and list it in languages_test.go. clients/node/test/agent.ts is the shortest example.
//
// An agent listens on a loopback port, and prints its URL as its first line. Its client takes ROVE_URL, and its buffer has
// KIT_BUFFER bytes if that is set. KIT_DATABASE has PostgreSQL's URL. It trusts the authority in SSL_CERT_FILE.
// If KIT_BARE is set, it uses no wrappers for HTTP or SQL, and leaves out a transaction's emit. It serves these paths:
//
//   - /step: A POST with one step as JSON. The answer is {"value": TEXT}, or {"error": TEXT} if the step failed. No wrapper is
//     in front of it.
//   - /plain/NAME: The wrapped handler. It keeps its flow as NAME and its request's body as NAME.request, and then does only
//     what steps tell it.
//   - /layer/NAME: The same under an outer layer that changes nothing, but hides the runtime's own writer.
//
// A step runs in the flow that its field "flow" names. A body's bytes are "rove", repeated from the start of each write.
// Events are of the entity "parcel". The field "do" is one of these:
//
//   - begin, import (with name, text): Makes a flow from nothing, or from a token.
//   - fork, join (with name): Starts a branch of the flow, or ends and joins one.
//   - emit (with key, type): Emits an event.
//   - job (with steps), only in a language that forks: A child emits on each step's key, and ends with no flush. If a step's text
//     is "daemon", it first closes all descriptors.
//   - export, absorb (with text): Gives the flow's token, or adds one to the flow.
//   - call (with name, text, bytes): Starts a GET of the URL in text, and does not wait. With bytes it is a POST of unknown
//     length, which begins with that many.
//   - send, sent (with name, bytes): Adds to that upload, or ends it.
//   - answer (with name): Waits for the response's header, and gives its status and its fields, but for Date and rove's.
//   - read, drain, cancel (with name, bytes): Reads so many bytes of a body, reads to its end as the client's manual says, or
//     closes it. The first two give the length and CRC-32 of what they read.
//   - accept (with name): Waits until that handler has begun.
//   - head (with status, fields): Sets a handler's status, and adds the pairs of names and values to its header.
//   - write, flush, end, abort (with bytes): Writes, flushes, ends the response after any bytes, or breaks its connection.
//   - transaction (with steps): Runs steps in one transaction, and commits: emit, sql with its text, and rollback, which fails
//     the step. There, "direct" is a plain emit, and "unseen" is sql on the driver's own connection.
//   - settle, close: Flushes or closes the client.
//   - stats: Gives the counts of emitted, acknowledged and dropped events, with spaces between.
package kit
