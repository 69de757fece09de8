package env

import (
	"cmp"
	"slices"

	"rove.example/rove/internal/engine/rules"
)

// AnswerTypes lists the event types that can meet a deadline under any version of the rules, since old keys keep theirs.
// A list never changes. It is nil until a version has been compiled.
func (e *Env) AnswerTypes() *[]string { return cmp.Or(e.loop, e).answerTypes.Load() }

// learnAnswerTypes runs on the loop.
func (e *Env) learnAnswerTypes(set *rules.Set) {
	all := set.AnswerTypes()
	if known := e.answerTypes.Load(); known != nil {
		all = append(all, *known...)
	}
	slices.Sort(all)
	e.answerTypes.Store(new(slices.Compact(all)))
}

// ReadOldAnswerTypes learns those of the versions from before this process.
func (e *Env) ReadOldAnswerTypes() {
	e.compileInTurn(e.View, max(e.NewestRules(), 1)-1)
}
