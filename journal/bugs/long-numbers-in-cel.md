# `type`, `string` and maps got long numbers wrong

**Found by** a tester of the engine (engine-28 and engine-29, and a lead on `string`). `type(n) == int` was false from 2^63 on, a number with more digits than a double was never among a map's keys, and `string(0.0000001)` gave `1e-07`.

**Cause.** Each went by the form in which a number is held, and not by its value. CEL's map compares fractions by their address.

**Fix.** Any whole number is an `int`. A map finds, sorts and compares fractions by value. `string` writes every number out. The oracle had the same mistakes in `type` and `string`, and is corrected too.

**Cost.** A rule that relied on the exponent in `string` now sees digits, also on live keys.

**Test.** `TestFunctionsOfNumbersGoByTheirValue` checks nine expressions on 300 random decimals against `math/big`. Without the fix it failed first on `string(-5e-9)`.

**Rerun.** All three ids are `satisfied`, and the key is found.
