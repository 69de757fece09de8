package kit

import (
	"testing"

	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/model/event"
)

func TestTheTicketInAnEarlierReleasesExportHoldsForAllKeys(t *testing.T) {
	inEachScene(t, func(s *scene) {
		a, ticket := s.start(), event.ID{Source: "?db.1/a?1", Seq: 3}
		paid := causal.Token{}.With("parcel", "P1", event.ID{Source: "bank", Seq: 1}, 0)
		tucked := causal.Token{Clocks: []causal.Clock{{Key: causal.TuckedKey, Latest: []event.ID{ticket}}}}
		a.must(s.T, step{Do: "import", Name: "reader", Text: causal.Join(paid, tucked).String()})
		got, want := a.must(s.T, step{Do: "export", Flow: "reader"}), causal.Join(paid, causal.Refer(ticket)).String()
		if got != want {
			s.Errorf("the flow has %s, and not %s", got, want)
		}
	})
}
