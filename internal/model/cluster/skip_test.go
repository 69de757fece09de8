package cluster

import (
	"strings"
	"testing"
)

func TestSkippedVersionsKeepTheRulesInForce(t *testing.T) {
	for _, text := range []string{"small", strings.Repeat("packed ", packAbove)} {
		var v View
		v.AddRules([]byte(text))
		v.Withdraw("e", "r")
		v.SkipVersions(0)
		newest := uint64(len(v.Rules))
		if got, err := v.RulesText(newest); err != nil || string(got) != text || !v.Withdrawn("e", "r", newest) {
			t.Errorf("the rules in force have changed: %.20q, %v, %v", got, err, v.Withdrawals)
		}
		if v.RulesFreed(2) || !v.RulesFreed(3) || !v.RulesFreed(newest-1) {
			t.Error("other versions are gone than the skipped ones")
		}
	}
}
