# A verdict was explained by a rule that never judged it

**Found by.** A tester of shared clusters.

**How it showed.** After three puts by two teams, `rove explain` gave "require approved" for a verdict of "require paid".

**Cause.** A verdict has only the latest version of its edition, and the base was taken from the key. A key lost its base when its edition equalled a plain version.

**Fix.** A key keeps its base. A verdict that is older than that, as the earlier release left some, is shown with only its message.

**Cost.** A version stays stored while a key that was born under it lives.

**Tests.** `TestAKeyKeepsTheBaseOfItsEdition`.
