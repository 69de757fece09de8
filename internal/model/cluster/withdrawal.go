package cluster

import (
	"slices"

	"rove.example/rove/internal/model/rulebook"
)

// Withdrawal stops a rule on the monitors that were born under any version of the rules up to Through.
type Withdrawal struct {
	Entity  string `proto:"1"`
	Rule    string `proto:"2"`
	Through uint64 `proto:"3"`
	// Version is the one that it made. It and the Signature are zero before format 6.
	Version   uint64 `proto:"630"`
	Signature `proto:"631"`
}

// Signature says which token changed a rule set, and when.
type Signature struct {
	Set       string `proto:"1"`
	By        string `proto:"2"`
	UnixMilli uint64 `proto:"3"`
}

// Withdraw stops a rule in every version of a draft. That makes a new version with the same text,
// so whoever is known to have the version has the withdrawal too.
func (v *View) Withdraw(next Withdrawal) {
	entity, rule, newest := next.Entity, next.Rule, uint64(len(v.Rules))
	if newest == 0 || v.Withdrawn(entity, rule, newest) || !v.repeatRules() {
		return
	}
	next.Through, next.Version = newest+1, newest+1
	list := []Withdrawal{next}
	for _, w := range v.Withdrawals {
		if w.Entity != entity || w.Rule != rule {
			list = append(list, w)
		}
	}
	v.Withdrawals = list
}

// repeatRules adds a version with the newest one's text, if it can read that.
func (v *View) repeatRules() bool {
	newest := uint64(len(v.Rules))
	text, err := v.RulesText(newest)
	if err == nil {
		v.appendRules(text)
		v.extendWithdrawals(newest)
	}
	return err == nil
}

// extendWithdrawals keeps the rules that are withdrawn from a version out of the newest too, which repeats it.
func (v *View) extendWithdrawals(repeated uint64) {
	v.Withdrawals = slices.Clone(v.Withdrawals)
	for i := range v.Withdrawals {
		if w := &v.Withdrawals[i]; w.Through == repeated {
			w.Through = uint64(len(v.Rules))
		}
	}
}

// Withdrawn reports whether a rule gives no verdicts on the monitors of a version.
func (v *View) Withdrawn(entity, rule string, version uint64) bool {
	return slices.ContainsFunc(v.Withdrawals, func(w Withdrawal) bool {
		return rulebook.Latest(version) <= w.Through && w.Rule == rule && w.Entity == entity
	})
}

// AnyWithdrawn reports whether some rule is withdrawn from the monitors of a version.
func (v *View) AnyWithdrawn(version uint64) bool {
	return slices.ContainsFunc(v.Withdrawals, func(w Withdrawal) bool { return rulebook.Latest(version) <= w.Through })
}
