package httpapi

import (
	"errors"
	"strings"
	"testing"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/verify/known"
)

// A client whose stream broke can't know whether its last count arrived.
func TestRepeatedCountOfDropsCountsOnce(t *testing.T) {
	node := start(t)
	var s *sender
	for _, count := range []clientproto.DropCount{
		{New: 7, Total: 7, Process: "a"},
		{New: 7, Total: 7, Process: "a"},
		{New: 10, Total: 10, Process: "a"},
		{New: 7, Total: 7, Process: "a"},   // it was held up in an old stream
		{New: 20, Total: 50, Process: "a"}, // another node has counted those between
		{New: 100, Total: 100, Process: "b"},
	} {
		s = node.dial()
		s.write(clientproto.AppendDrops(nil, count))
		s.expect(0, clientproto.Acked)
	}
	s.contains(s.get("/metrics", 200), "\nrove_events_dropped_total 130\n")
}

func TestACountOfDropsThatIsRepeatedToAnotherNodeCountsOnce(t *testing.T) {
	var broken error
	for i := range 2 {
		s := start(t).dial()
		s.write(clientproto.AppendDrops(nil, clientproto.DropCount{New: 7, Total: 7, Process: "a"}))
		s.expect(0, clientproto.Acked)
		if i > 0 && strings.Contains(s.get("/metrics", 200), "\nrove_events_dropped_total 7\n") {
			broken = errors.New("the second node counts them too")
		}
	}
	known.Bug(t, broken, "counts them too")
}
