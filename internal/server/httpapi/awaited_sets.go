package httpapi

import "rove.example/rove/internal/model/schema"

var errSetsAwaited = refusal(schema.Unavailable, "the cluster has been restored or recovered, and may have lost the rule set for an entity of these events: "+
	"put it, or run `rove rules confirm` to have them refused")

// awaitsSets reports whether events whose entity has no rules must wait, since a restore may have taken those.
func (s *Standing) awaitsSets() bool { return s.View != nil && s.View.AwaitsSets() }
