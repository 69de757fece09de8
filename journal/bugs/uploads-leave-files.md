# Large uploads left their temporary files

Found by a tester of the clients.

**How it showed.** Under Go's middleware, five multipart uploads of 40 MB left five files for good.

**Cause.** The handler gets a copy of the request, and parses the form into that. net/http deletes only the files of the original's form.

**Fix.** When the handler ends, its forms are copied back. So is the route's `Pattern`, which was hidden from outer layers in the same way. That costs nothing.

**Test.** `TestAnUploadLeavesNoFileAndShowsItsRoute` found a file and no route without the fix.

**Rerun.** No file was left.
