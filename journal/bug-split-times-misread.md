# Times in several columns were misread

**Found** by a tester of the engine and the files. Three tables gave wrong verdicts with no note.

| table | was read as | now |
|---|---|---|
| `--time date --time time`, with an empty time | midnight, which `--sort` made a false violation | no time, as without the flags |
| `date` beside `entry_time` of `170000` | midnight, so 8 h passed `within: 1h` | refused until `--time` names the time |
| `date`, `time` and `AM/PM` | morning, so 12.5 h passed | refused until `--time` joins that column |

**Cause.** The cells were joined whatever they held. A rival to `date` needed a colon or a Unix time, and nothing looked for AM and PM.

**Weighed and left.** Going by the value `PM` alone would refuse a table of roles or shifts, with no flag to get past. So the column's name must say it too.

**Cost.** A duration of four to six digits in a column such as `lead_time`, beside `date`, needs `--time date`.

**Test.** `TestATimeInSeveralColumnsIsReadWholeOrRefused` failed in six rows without the fix. The tester's script now holds, and so does its control.
