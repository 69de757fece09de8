package poll

import (
	"context"
	"testing"
	"time"
)

func TestAGuestServesOnEitherThreadAndEndsWithItsHost(t *testing.T) {
	host, err := New()
	if err != nil {
		t.Fatal(err)
	}
	second, err := host.Guest(1)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	ended := make(chan error, 1)
	go func() { ended <- host.Run(ctx, Loop{Tick: time.Hour}) }()
	l, client := serveOn(t, second, "in\n")
	exchange(t, client, "", "in\n")

	moveOut := func() {
		moved, release := make(chan struct{}), make(chan struct{})
		defer close(release)
		host.Post(func() {
			host.guests[0].moveOut()
			close(moved)
			<-release
		})
		<-moved
		exchange(t, client, "while the host is held up\n", "while the host is held up\n")
	}
	for range 20 {
		moveOut()
		host.Post(host.guests[0].recall)
		for second.Apart() {
			exchange(t, client, "moving\n", "moving\n")
		}
		second.Post(func() { l.conn.Write(nil, []byte("posted\n")) })
		exchange(t, client, "", "posted\n")
	}
	moveOut()
	cancel()
	if err := <-ended; err != nil || len(l.closed) == 0 {
		t.Errorf("the host ended with %v, and %d of the guest's connections closed", err, len(l.closed))
	}
}

func TestAGuestWantsAThreadOnlyWhereThatShortensWaits(t *testing.T) {
	g := guest{Poller: &Poller{}, host: &Poller{}}
	for _, c := range []struct {
		name            string
		spare, apart    bool
		host, own, pace time.Duration
		windows         int
		want            bool
	}{
		{"a calm host", true, false, 60, 20, 0, 1, false},
		{"a strained one", true, false, 80, 20, 0, 1, true},
		{"on a small machine", false, false, 80, 20, 0, 1, false},
		{"strained by its own work", true, false, 80, 5, 0, 1, false},
		{"relieved by the move", true, true, 60, 20, 0, 1, true},
		{"calm again", true, true, 45, 15, 0, 1, false},
		{"a hiccup", true, true, 90, 20, slowPace, 1, true},
		{"full speed", true, true, 90, 20, slowPace, 100, false},
		{"a lull in that", true, false, 90, 20, 0, 1, false},
		{"its end", true, false, 80, 20, 0, 2 * slowWindows, true},
	} {
		g.host.Spare, g.host.stride = c.spare, c.pace
		g.apart.Store(c.apart)
		var got bool
		for range c.windows {
			got = g.wantsThread(c.host, c.own)
		}
		if got != c.want {
			t.Errorf("%s: wants a thread: %v", c.name, got)
		}
	}
}
