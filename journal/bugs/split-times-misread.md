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

**The fix had two bugs,** which a reviewer found by comparing with `160ee38`. A correct time of 24 hours beside a column of AM and PM was refused, and no flag got past that. And a row with `21:30` and an empty AM or PM lost its time in silence.
Now only an AM or PM that would change the hour is refused, and a row has no time only if it lacks the time of day. Four more rows of the test failed without that.
