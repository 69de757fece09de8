package explain

import (
	"slices"
	"time"

	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
)

// hasInstance reports whether a trigger with no verdict may still get one. Under "given" most never do.
func (q *inquiry) hasInstance(in *Input, rule *rules.Rule, v *vertex) bool {
	if rule.Given == nil || v.stuck {
		return true
	}
	if instances := q.instances(); instances != nil && !v.hazy {
		return instances[verdict.Instance{Rule: rule.Name, Trigger: v.ID}]
	}
	return rule.Waits() && in.Monitor.Status == request.Pending
}

// findInstances has a new monitor judge the graph's events. It returns nil if that takes too long.
func (g *graph) findInstances(entity *rules.Entity) map[verdict.Instance]bool {
	var m monitor.Monitor
	if m.Load(entity, "", nil) != nil {
		return nil
	}
	work := 0
	m.Supervise(func() bool { work += rules.SupervisedWork; return work < maxWork })
	for _, v := range g.order {
		if v.event == nil || v.hazy {
			continue
		}
		e := *v.event
		if e.After, e.Told = slices.Clone(v.after), nil; m.Fold(&e, time.Second, time.Second) == monitor.Abandoned {
			return nil
		}
	}
	m.Expire(monitor.Forever)
	instances := map[verdict.Instance]bool{}
	for _, v := range m.Verdicts() {
		instances[v.Instance] = true
	}
	return instances
}
