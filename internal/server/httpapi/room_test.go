package httpapi

import (
	"crypto/rand"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
)

func TestAFullHistoryOfRulesMakesRoom(t *testing.T) {
	h := start(t)
	h.change(func(s *Standing) {
		s.View.Rules = append([]string{strings.Repeat("#", cluster.MaxStoredRules/2)}, s.View.Rules...)
	})
	h.call(http.MethodPut, "/v1/rules", "entity: parcel\nrules: []\n# "+rand.Text(), 200)
	if !h.Standing().View.RulesFreed(1) {
		t.Error("the unused version is still there")
	}
}

func TestAStreamLearnsEachEntitysRetention(t *testing.T) {
	h := startWith(t, Options{Retain: time.Hour}, (*httptest.Server).Start)
	retain := func(entities ...cluster.Retention) {
		h.change(func(s *Standing) {
			s.View.Timeouts, s.View.Retentions = cluster.Timeouts{Retain: time.Hour, RetainIdle: time.Hour}, entities
		})
	}
	session := cluster.Retention{Entity: "session", Retain: time.Second}
	retain(session)
	s := h.dial()
	if g := s.conn.Greeting; g.Retain != time.Second || g.RetainOf("session") != time.Second || g.RetainOf("parcel") != time.Hour {
		t.Errorf("the greeting is %+v", g)
	}
	retain(session, cluster.Retention{Entity: "parcel", Retain: time.Minute})
	s.expectGoodbye("retention has fallen")
}

func TestAStreamLearnsOfLeadsOnceTheUpgradeIsFinalized(t *testing.T) {
	t.Parallel()
	h := start(t)
	h.setFormat(cluster.SixthFormat)
	s := h.dial()
	if s.conn.Leads {
		t.Error("a node of 13add524 could hear a lead")
	}
	h.setFormat(cluster.SeventhFormat)
	s.expectGoodbye("finalized")
	if !h.dial().conn.Leads {
		t.Error("no lead is passed on")
	}
}
