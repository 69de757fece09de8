# Six crossings dropped a token unmarked

Found by testers of the clients. Each gave false violations with no mark.

| how it showed | cause | fix | test |
|---|---|---|---|
| A gRPC stream's later message was too large. | Only a single reply's error was looked at. | Either reader becomes unsure. | `TestACallerThatCannotReadALaterMessageIsUnsure`, `TestAHandlerThatCannotFollowAMessageIsUnsure` |
| go-retryablehttp sent a body that was still being made. | `GetBody` was taken to mean a finished body. | Only the body's type shows that. | `TestAnUploadThatCanBeMadeAgainCarriesTheEventsBetweenItsWrites` |
| OkHttp answered from its own cache. | Network interceptors don't see that. | An application interceptor takes the stored token. | `okHttpsOwnCacheCarriesOrder` |
| A servlet emitted after `complete()` in the same dispatch. | The reply ended at once. | It ends with the dispatch. | `anEventAfterCompleteInTheSameDispatchIsCarried` |
| A WSGI file's `read` emitted. | The server read it outside the flow. | Only a plain file goes to the server as it is. | `test_a_file_that_emits_is_read_in_its_flow` |
| Flows were nested over nine deep, in any client. | Only eight outer flows hear of an event. | One that is left out becomes unsure. | `TestNoLevelOfDeepImportsMissesAnEventUnawares` and its twins |

**Cost.** An upload of an unknown type has a reference, even with `GetBody`.
