package delivery

import (
	"bytes"
	"testing"
	"time"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
)

func TestANodeHearsHowFarATimeIsAhead(t *testing.T) {
	t.Parallel()
	read := time.Now()
	sent := read.Add(time.Minute)
	for lead, want := range map[time.Duration]time.Time{
		-time.Second: read.Add(-time.Second), time.Second: read.Add(time.Second), time.Hour: sent.Add(time.Hour), 1000 * time.Hour: event.UnknownTime,
	} {
		if got := Stated(read.Add(lead), read).asSent(sent); !got.Equal(want) {
			t.Errorf("with a lead of %v it hears %v, and not %v", lead, got, want)
		}
	}
}

func TestOnlyAClusterThatTakesLeadsHearsOne(t *testing.T) {
	t.Parallel()
	now := time.Now()
	fast, right := item{date: Stated(now.Add(time.Second), now)}, item{date: Stated(now, now)}
	for _, leads := range []bool{false, true} {
		to := &clientproto.Conn{Greeting: clientproto.Greeting{Leads: leads}}
		if heard := !bytes.Equal(fast.appendTo(nil, now, to), right.appendTo(nil, now, to)); heard != leads {
			t.Errorf("takes leads: %v, hears one: %v", leads, heard)
		}
	}
}
