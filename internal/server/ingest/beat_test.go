package ingest

import (
	"testing"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/clientproto"
)

// A node's beat ends when it finds the others distant, which takes it some seconds after its start.
func TestAClientHearsOfEveryPeriodAndOfTheBeatsEnd(t *testing.T) {
	s := Server{beat: beat{began: time.Now()}}
	var client clientproto.Metronome
	for _, period := range []time.Duration{0, limits.Beat, 0, limits.ShortestBeat, limits.Beat, 0} {
		s.SetBeat(period, time.Now())
		if frame := s.beat.append(nil); len(frame) > 0 {
			client.Hear(frame[clientproto.HeaderBytes:], 0)
		}
		if got := client.Period(); got != period {
			t.Errorf("the client waits for a beat of %v, and the node has %v", got, period)
		}
	}
}
