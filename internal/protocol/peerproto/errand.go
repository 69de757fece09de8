package peerproto

import (
	"math"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/dropfilter"
	"rove.example/rove/internal/model/request"
)

// The kinds of errand. An errand has a Route, an ID and a body, and may be done any number of times.
// Its KindErrandDone has the ID and a body.
const (
	// KindDrops has a dropfilter.Report. The answer to one with a Whole has the Origin and the Revision of the filter that took it in.
	KindDrops Kind = 24
	// KindAskKept has a dropfilter.Name. The answer has its revision, which is 0 if the shard lacks it, and then the Whole.
	KindAskKept Kind = 25
	// KindSeen has a revision and a list of names of event types. The answer has the shard's revision, and may go on with all its names.
	KindSeen Kind = 26

	KindErrandDone Kind = 56
)

// AppendErrand encodes an errand.
func AppendErrand(b []byte, to Route, kind Kind, id uint64, body []byte) []byte {
	return append(codec.Fixed64(to.Append(b, kind), id), body...)
}

// AppendErrandDone encodes the answer to one.
func AppendErrandDone(b []byte, id uint64, body []byte) []byte {
	return append(codec.Fixed64(append(b, KindErrandDone), id), body...)
}

func appendFilterCount(b []byte, f request.DropFilter) []byte {
	b = codec.Uint(dropfilter.Name{Period: f.Period}.Append(b), f.Wait)
	return codec.Fixed64(codec.Fixed64(b, math.Float64bits(f.Keys)), math.Float64bits(f.Strangers))
}

func readFilterCount(r *codec.Reader) request.DropFilter {
	f := request.DropFilter{Period: dropfilter.ReadName(r).Period, Wait: time.Duration(r.Uint())}
	f.Keys, f.Strangers = math.Float64frombits(r.Fixed64()), math.Float64frombits(r.Fixed64())
	return f
}
