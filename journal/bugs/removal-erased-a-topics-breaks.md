# Removing a connector erased its topic's breaks

**Found by.** A tester of the changes to the connectors, files and the forwarder.

**How it showed.** A topic was made anew, and its group was then changed as the manual says. 20 of 20 paid orders were violated.

**Cause.** The cursors went with the connector, while the monitors kept its events.

**Fix.** They stay under the topic's name, and its next connector takes them over.

**Other ways.** The nodes can't expire them after `doubt-for`, which only the connector knows.

**Cost.** A removal no longer has a topic read again, but moving the group's offsets does. A removal forgets all such cursors if the cursors take over half their room. The first fix then forgot their breaks too. Now one small cursor says that there were others, and the next connector takes that for a break. Of two removed connectors whose topics have one name, the later one's stay. Before format 5 there are none to keep.

**Test.** `TestOnlyItsLatestReaderMovesACursor`, `TestARemovalWithLittleRoomLeavesASignOfItsCursors` and `TestForgottenCursorsAreABreak`.
