package env

import (
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/cluster"
)

func TestOnlyRulesInUseStayCompiled(t *testing.T) {
	e := &Env{View: &cluster.View{}, Compile: rules.Parse}
	for i := range 50 {
		e.Now += time.Hour
		e.View.AddRules(fmt.Appendf(nil, "entity: e%d\nrules: [{name: r, never: a}]\n", i+1))
		first := e.Rules(1)
		if e.Rules(e.NewestRules()); e.Rules(1) != first || len(e.compiled) > 2 {
			t.Fatalf("%d of %d versions are compiled, or one in use was compiled again", len(e.compiled), i+1)
		}
	}
	if e.Rules(20).Entity("e20") == nil {
		t.Error("a forgotten version does not come back")
	}
}
