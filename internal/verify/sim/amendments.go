package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/rulebook"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/core"
)

// A world that is founded with rule sets has them put again and again for existing keys. Rules always stay, in any order,
// and passingRules come and go. Another set, which is put only for new keys, has othersRule.
const (
	passingRules = laterRules + `  - {name: paired, never: a || b}
  - {name: lower, when: d as t, require: a as x, where: x.n < t.n}
`
	othersRule = "  - {name: of-others, when: a, require: b}\n"
	amendments = 8
)

// returnedPut is a put for existing keys that has succeeded.
type returnedPut struct {
	version uint64
	at      time.Duration
}

// amendedRules founds such a world.
func amendedRules() string {
	return string(rulebook.Book{{Name: rulebook.Default, Text: []byte(Rules), History: []rulebook.Revision{{Version: 1}}}}.Encode())
}

// amend schedules the puts, if the world is one for them.
func (l *Workload) amend() {
	if !l.amends {
		return
	}
	w := l.world
	head, steady, _ := strings.Cut(Rules, "rules:\n")
	for range amendments {
		passing := slices.DeleteFunc(slices.Collect(strings.Lines(passingRules)), func(string) bool { return w.chance(0.4) })
		text := head + "rules:\n" + strings.Join(shuffled(w.Rand, slices.AppendSeq(passing, strings.Lines(steady))), "")
		w.After(w.Between(0, faultSpan), func() { l.putSet(rulebook.Default, text, true) })
	}
	w.After(w.Between(0, faultSpan), func() { l.putSet("others", fmt.Sprintf("entity: %s\nrules:\n%s", Entity, othersRule), false) })
}

func (l *Workload) putSet(name, text string, existingKeys bool) {
	l.insist(func(c *core.Core, done func(error)) {
		newest := uint64(len(c.View().Rules))
		book, err := c.View().RuleBook(newest)
		if err == nil {
			book, err = book.With(name, []byte(text), rulebook.Revision{Version: newest + 1, ExistingKeys: existingKeys}, []string{Entity})
		}
		if err != nil {
			l.world.Failf("putting a set: %v", err)
		}
		c.PutRules(string(book.Encode()), func(version uint64, err error) {
			if done(err); err == nil && existingKeys {
				l.amended = append(l.amended, returnedPut{version, l.world.Now})
			}
		})
	})
}

// checkAmendedKey wants of Rules what it would with no put. Any other verdict is the one that the whole history gives, or no_start.
func (l *Workload) checkAmendedKey(k *key, m request.Monitor, got []verdict.Verdict) {
	for _, v := range got {
		sent, triggered := k.sent[v.Trigger]
		if i := slices.IndexFunc(l.amended, func(p returnedPut) bool { return triggered && p.at < sent && p.version > v.RulesVersion }); i >= 0 {
			l.world.Failf("an event that was sent after version %d had been put for existing keys was judged by an older one: %+v", l.amended[i].version, v)
		}
		if isMark(v) && v.Reason == verdict.NoStart && strings.HasPrefix(v.Message, "rule paired ") && !l.alwaysHad(m.Edition, v.RulesVersion, "paired") { // it has no trigger to say so
			k.causes[verdict.NoStart] = struct{}{}
		}
	}
	isSteady := func(v verdict.Verdict) bool { return isMark(v) || strings.Contains(Rules, "name: "+v.Rule+",") }
	got = slices.DeleteFunc(slices.Clone(got), func(v verdict.Verdict) bool {
		return !isSteady(v) && v.Set == "" && v.Reason == verdict.NoStart
	})
	const text = Rules + passingRules + othersRule
	want := slices.DeleteFunc(l.truth(text, l.taken(k)), func(v verdict.Verdict) bool {
		return !isSteady(v) && !slices.ContainsFunc(got, func(given verdict.Verdict) bool { return given.Instance == v.Instance })
	})
	l.checkVerdicts(k, text, want, got)
	base, _ := l.world.View().RuleBook(rulebook.Base(m.Edition)) // which has no set if it can't be read
	if len(base.Set("others").Text) == 0 && slices.ContainsFunc(got, func(v verdict.Verdict) bool { return v.Set != "" }) {
		l.world.Failf("%s has taken a set that was put only for new keys", k.name)
	}
}

// alwaysHad reports whether a key was born under a rule of the default set, and no put for existing keys up to a version lacked it.
func (l *Workload) alwaysHad(edition, upTo uint64, rule string) bool {
	for version := min(rulebook.Base(edition), upTo); version <= upTo; version++ {
		book, _ := l.world.View().RuleBook(version) // which has no set if it can't be read
		if !strings.Contains(string(book.Set(rulebook.Default).Text), "name: "+rule+",") {
			return false
		}
	}
	return true
}
