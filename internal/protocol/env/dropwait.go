package env

import (
	"time"

	"rove.example/rove/internal/model/cluster"
)

// DropWait is how long a deadline of the newest rules can keep a monitor of an entity (of any, for ""). It is 0 while those compile.
func (e *Env) DropWait(entity string) time.Duration {
	set := e.Rules(e.NewestRules())
	if e.Compiling(e.NewestRules()) {
		return 0
	}
	var within time.Duration
	if entity == "" {
		within = set.LongestWithins()[""]
	} else if rules := set.Entity(entity); rules != nil {
		within = rules.LongestWithin()
	}
	return e.Pending + min(within, cluster.MaxTimeout)
}
