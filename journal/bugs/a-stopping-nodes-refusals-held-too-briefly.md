# A stopping node's refusals held their keys for two seconds, and not six

**Found by** a tester of senders and deadlines.

**How it showed.** Timely answers got 503 from a node that was restarting, and were stored at another 3.3 s later. 28 of 35 were `overdue`.

**Cause.** Heirs repeated the node's last word only while the others waited for that node, which is 2 s. They also stopped once it was back, though its new process knew nothing of the keys.

**Fix.** Heirs hold the keys and shards that a last word names until a lease has passed since each one's event arrived. Other keys wait no longer than before.

**A wrong first fix** ran the lease from the node's stop. Keys that full disks had refused ten seconds before were then held 6 s more, and `TestTimeoutsArePromptThroughFullDisksAPowerCutAndADrain` saw a timeout 12.4 s late. A last word does not say when a key was last refused, so an event that first came over 6 s ago gets only the 2 s, as it always did.

**Test.** `TestAnAnswerThatAStoppingNodeHasRefusedHoldsItsKeyForTheWholeLease`.
