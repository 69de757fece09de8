# A gRPC message that can't have the field lost its edge unmarked

**How it showed.** Two tests that were expected to fail. In one, a handler calls `grpc.SendHeader` and then sends a `PreparedMsg`. In the other, a `PreparedMsg` goes to a server of `bb9736ec`.
The receiver's next event neither followed the sender's nor was unsure. The first is fixed, apart from a narrower case. The second is not.

**Cause.** A message with no field means "take my reference". That needs the reference to be in the header, and a receiver that knows the rule.

## After `grpc.SendHeader`

That function finds the stream in the context, and so passes the interceptor by. The header left with no reference. Only the last option was built; the others lost on reading.

| option | verdict |
|---|---|
| Set the header before the handler runs, or at each look-up of the stream | An error then comes with a header, and [gRPC does not retry it](grpc-stream-retries-disabled.md). `grpc.SetTrailer` and `grpc.Method` look the stream up too. |
| Put a wrapper of the stream in the context | `grpc.SetSendCompressor` demands gRPC's own type. |
| The caller takes any message with no field for unsure | Every stream from an uninstrumented server would make all keys unsure. |
| It does so once that server has shown a field | The first stream of prepared messages still loses its edges, and one address may have servers of several kinds. |
| **Stamp at a look-up if `grpc.SendHeader` is among its callers** | Chosen. `bb9736ec` did so too, and the rebuild had dropped it with the other uses of the stack. |

Those other uses guessed who had read a message. This one is no guess, since the header is about to leave. It reads nothing private, and takes the function's name from the function.
The stack is read only when the stream is looked up, and not for a message. An event between the caller's `Header` and the first message is now judged too, where it was unsure.

**Test.** `TestAPreparedMessageAfterAHeaderSentByItsContextKeepsItsEdge` now also has types that keep no unknown fields, at either end. `TestAHeaderThatIsSentByItsContextCarriesOrder` has the header alone.
`TestStreamsAreRetried` now calls `grpc.SetTrailer`, and fails if each look-up stamps.

**What is left.** An outer interceptor can send the header, and so can a program that takes or replaces the `grpc.ServerTransportStream`. No code of ours runs then, or none that can tell it from a harmless look-up.
That stays a known issue, with a test of its own.

## To a released client

It takes a protobuf message with no field for one with no news, and can't be changed. After the header, only the messages and the stream's end reach it. None of these was built:

| option | why not |
|---|---|
| Tell it of the doubt in the header | A request's header leaves before the caller knows the server's release or its own messages' types. So every stream to a released server would be unsure for all keys, with ordinary messages too. The same holds for a server's header. If its first message is prepared and takes the header along, it already has the reference. |
| Send one more message, or refuse the prepared one | That changes the program's traffic. |
| Copy the prepared bytes and add the field, as `bb9736ec` did | They are in a private field. |
| Get those bytes by sending the message to a gRPC server inside the process | Each message would cost a second call, which gRPC's own logs would show, and the library would have to learn the stream's compressor. |
| Add the field in a codec, at `Encode` | A message is prepared once for many streams and sent later, so its token would be stale or another flow's. A server's codec is also the program's own choice. |
| The sender tells the nodes | The receiver's event names nothing that they could wait for, so it may be judged first. |

It stays a known issue, which ends when the receiver's library is replaced.
