# One writer could stall a node, or make other keys unsure

**Found** by a reader of the code and a tester of deadlines. A frame of 40 KB with 8,000 wide notes stalled a node for up to 7 s. After 160,000 references to writers that were gone, triggers of other keys were `missing_event` although their notes were stored.

**Cause.** The work on a frame was its notes times their blocks. And with no room for another question, an event was unsure with none asked.

**Fix.** A frame is refused once its notes cross more ends of blocks than notes with no overlap can. With many questions open, an inquiry asks one at a time. With many inquiries open, each writer still has room for 1,024.

**Cost.** Up to twice the memory for inquiries. More than 64 writers that are gone can still fill the spare room, if each has over a thousand events waiting at one node.

**Tests.** `TestAFrameOfNotesThatOverlapWidelyIsRefused` and `TestManyReferencesToWritersThatAreGoneLeaveOtherKeysSure`.
