package httpapi

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/cluster"
)

func TestEventsOfASetThatARestoreHasLostWaitForIt(t *testing.T) {
	t.Parallel()
	s := start(t).dial()
	unknown, post := parcel("paid"), strings.Replace(line("P", "paid"), "parcel", "pallet", 1)
	unknown.Entity = "pallet"
	s.change(func(standing *Standing) {
		standing.View.Format = cluster.SeventhFormat
		standing.View.DoubtRules(1, time.Hour)
		standing.View.ConfirmRules(standing.View.Unconfirmed[0])
	})
	s.post(line("P", "paid"), http.StatusOK)
	s.contains(s.post(post, http.StatusServiceUnavailable), "rove rules confirm")
	s.write(eventsFrame(unknown))
	s.expect(0, clientproto.Retry)

	s.change(func(standing *Standing) { standing.View.ConfirmRules("") })
	s.post(post, http.StatusBadRequest)
	s.write(eventsFrame(unknown))
	s.expect(1, clientproto.Refused)
}

func TestAClusterThatHasHadNoRulesRefusesNoEventForGood(t *testing.T) {
	t.Parallel()
	s := start(t).dial()
	s.change(func(standing *Standing) { standing.View.Rules, standing.Rules = nil, nil })
	s.contains(s.post(line("P", "paid"), http.StatusServiceUnavailable), "no rules")
	s.write(eventsFrame(parcel("paid")))
	s.expect(0, clientproto.Retry)
}
