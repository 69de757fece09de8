# Instances with a stated `within` overflowed the state

**Found** by a tester of the rules, on real nodes.

**How it showed.** Under 200 rules with `within: {expr: …}`, 2,140 of a key's first 10,000 triggers were `limit`.

**Cause.** Such instances never shared a record, so each took about 20 bytes.

**Fix.** Those of one trigger that state the same time share one, from format 5 on (`monitor/instancerecords.go`).

**Cost.** None. Neighbouring rules that state different times, or that record attributes, still take a record each.

**Tests.** `TestInstancesThatStateTheSameTimeShareARecord` failed without the fix.
