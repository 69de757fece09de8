package scenario

import (
	"cmp"
	"time"

	"rove.example/rove/internal/verify/kestrel"
)

// Demo runs the Kestrel workload on five nodes and kills one on the way. It suits two cores.
var Demo = Scenario{Name: "demo", prepare: prepareDemo, play: demo}

func prepareDemo(s *stage) {
	s.config.Entity, s.config.Rate = kestrel.Entity, cmp.Or(s.Rate, 2000)
	s.config.Live = max(1, int(s.config.Rate/2))
	s.opened = func() {
		s.Say("Watch the cluster at %s/", s.equipped()[0].URL)
		s.Say("Kestrel Parcel sends %.0f events a second, half by HTTP and half through the client library.", s.config.Rate)
		s.Say("Some parcels break a rule, and some good ones arrive out of order.")
	}
}

// demo spares the node that serves the page.
func demo(s *stage) {
	third := cmp.Or(s.Duration, 12*time.Second) / 3
	victim := s.anyNode(s.equipped()[0])
	s.sleep(third)
	kill.start(s, victim)
	s.sleep(third)
	kill.end(s, victim)
	s.sleep(third)
	s.awaitHealth()
}
