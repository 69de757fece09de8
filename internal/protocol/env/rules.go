package env

import (
	"maps"
	"time"

	"rove.example/rove/internal/engine/rules"
)

// keepCompiled is how long an old version of the rules stays compiled, at least, after its last use.
const keepCompiled = 10 * time.Minute

// compiledRules is one version of the rules. set is nil if it does not compile.
type compiledRules struct {
	set    *rules.Set
	usedAt time.Duration
}

// NewestRules is the version of the rules under which monitors are born.
func (e *Env) NewestRules() uint64 { return uint64(len(e.View.Rules)) }

// Rules returns one version of the rules, or nil if this node does not have it yet.
func (e *Env) Rules(version uint64) *rules.Set {
	c := e.compiled[version]
	if c == nil {
		if version == 0 || version > e.NewestRules() {
			return nil
		}
		c = e.compile(version)
	}
	c.usedAt = e.Now
	return c.set
}

// compile adds a version to the compiled ones, and forgets those that have fallen out of use.
func (e *Env) compile(version uint64) *compiledRules {
	c := &compiledRules{}
	text, err := e.View.RulesText(version)
	if err == nil {
		c.set, err = e.Compile(text)
	}
	if err != nil {
		e.Log.Error("stored rules do not compile", "version", version, "error", err)
	}
	if e.compiled == nil {
		e.compiled = map[uint64]*compiledRules{}
	}
	maps.DeleteFunc(e.compiled, func(v uint64, old *compiledRules) bool {
		return v != e.NewestRules() && e.Now-old.usedAt > keepCompiled
	})
	e.compiled[version] = c
	return c
}
