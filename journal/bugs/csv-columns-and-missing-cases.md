# Repeated columns were refused, and rows with no case became one

**Found by.** A tester who followed public reports and tried everyday files. A tester of the edges found the second.

**How it showed.** An issue tracker's export was refused for its three columns of labels. One customer's payment satisfied another's shipment, since both had the case `NULL`.

**Cause.** Any repeated name was an error, and only an empty cell counted as no case.

**Fix.** Columns with one name make a list, unless they are the case, the activity or the time. A word for no value is refused as a case.

**Cost.** A case that is really called `NA` needs `--text`.

**Test.** `TestColumnsWithOneNameMakeAList` and `TestAWordForNoValueIsNoCase` (internal/tools/replay).
