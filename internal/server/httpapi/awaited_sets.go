package httpapi

import "rove.example/rove/internal/model/schema"

var errSetsAwaited = refusal(schema.Unavailable, "there are no rules for the entity of an event, but the cluster has had none yet or may have lost some in a restore: "+
	"put them. After a restore, `rove rules confirm` has such events refused")

// awaitsSets reports whether events whose entity has no rules must wait, since a restore may have taken those.
// So they must in a cluster that has had none, which empty seeds may have founded before a backup's disk has called them.
func (s *Standing) awaitsSets() bool {
	return s.View != nil && (s.View.AwaitsSets() || len(s.View.Rules) == 0)
}
