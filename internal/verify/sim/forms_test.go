package sim

import "testing"

// formRules have the fields that choose triggers, and those that make an instance wait. Their times outlast the faults of a run.
const formRules = `entity: job
starts: [a, x]
ends: [end]
rules:
  - {name: paired, when: c as t, expect: b as x, where: x.n == t.n, order: any, within: 40s}
  - {name: chosen, when: d as t, given: a as x -> not b, where: x.n >= t.n, expect: end, within: 40s}
  - {name: barred, when: c, given: b, forbid: d}
  - {name: complete, when: a as t, until: 'distinct("b", attrs.n) + count("end") >= t.n', within: 40s}
  - {name: stated, when: d as t, expect: end, within: {expr: 't.n == 0 ? 0 : 40 + t.n / 10'}}
  - {name: linked, when: c, require: a -> not d -> b, unlinked: {wait: 40s}}
`

func TestRandomFaultsWithEveryForm(t *testing.T) {
	eachSeed(t, max(1, *seeds/6), func(seed uint64) error { return runRules(formRules, seed, seedLog()) })
}

func TestRandomFaultsPassNoLateAnswerInAnyForm(t *testing.T) {
	forms := []string{
		"expect: answer, order: any, within: 2s",
		`until: 'count("answer") > 0', within: 2s`,
		"expect: answer, within: {expr: 1 + 1}",
	}
	eachSeed(t, max(1, *seeds/10), func(seed uint64) error {
		return raceDeadlinesOf("{entity: "+Entity+", rules: [{name: answered, when: ask, "+forms[seed%uint64(len(forms))]+"}]}", seed)
	})
}
