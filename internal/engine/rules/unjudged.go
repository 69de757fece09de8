package rules

import "slices"

// unjudged lists what can be compiled, but what no monitor judges yet.
var unjudged = []string{

	"order",
	"given",
	"until",
	"expr",
	"starts",
	"unlinked",
}

func (r *reader) refuseUnjudged(name string, at place) {
	if slices.Contains(unjudged, name) {
		r.report(at, name+" is not supported yet", "remove it")
	}
}
