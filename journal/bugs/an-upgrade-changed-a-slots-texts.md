# An upgrade changed a slot's texts

**Found by** a tester of this round's fixes, before their release.

**How it showed.** After an upgrade from 13add524, a `char(n)` lost its padding and a `timestamp` gained a `Z`, under live keys. Ten healthy orders were `violated`, ten violations were `satisfied`, and a mapping that matched the padded text went silent. A column whose name was a part of the key's expression gave a false break.

**Cause.** The [fix of those texts](some-columns-were-misread.md) applied to every slot, and made up for it only in keys, which it found by a search of the expression's text.

**Fix.** A slot keeps the texts that it began with. A cursor says that it has the new ones, and only a source with no cursor begins so. A slot that is lost and made again keeps its cursor, and so its texts. The break for changed keys is gone. A break could not have mended attributes, nor a mapping.

**Cost.** An old slot keeps the old bug. `--preview` reads no cursor, so it shows the new texts. Release 13add524 drops the cursor's field, so a new slot that is taken back to it has the old texts from then on, with no break.

**Test.** `TestASlotKeepsTheTextsThatItBeganWith`.
