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

func TestOldVersionsCompileInTurnAndTheNewestAtOnce(t *testing.T) {
	const versions = 30
	var running []func()
	e := &Env{View: &cluster.View{}, Compile: rules.Parse}
	e.Aside = func(work, done func()) { running = append(running, func() { work(); done() }) }
	for i := range versions {
		e.View.AddRules(fmt.Appendf(nil, "entity: e%d\nrules: [{name: r, never: a}]\n", i+1))
	}
	for version := uint64(1); version <= versions; version++ {
		if e.Rules(version) != nil || !e.Compiling(version) {
			t.Fatalf("version %d is not on its way", version)
		}
	}
	for ended := 0; len(running) > 0; ended++ {
		if len(running) > maxOldCompiles+1 || ended > maxOldCompiles && e.Rules(versions) == nil {
			t.Fatalf("after %d compiles, %d are running, and the newest is compiling: %v", ended, len(running), e.Compiling(versions))
		}
		running[0]()
		running = running[1:]
	}
	for version := uint64(1); version <= versions; version++ {
		if e.Rules(version).Entity(fmt.Sprint("e", version)) == nil {
			t.Errorf("version %d was not compiled", version)
		}
	}
}
