package monitor

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/event"
)

func TestWideQuestionsLeaveRoomForAllEvents(t *testing.T) {
	const events = 700
	for name, form := range map[string]string{"sources": "%s%03d", "references": "?%s%03d?0"} {
		t.Run(name, func(t *testing.T) {
			after := []event.ID{someReference}
			for i := range 900 {
				after = append(after, event.ID{Source: fmt.Sprintf(form, strings.Repeat("s", 60), i), Seq: 1})
			}
			after = event.JoinIDs(after, nil)
			m := load(t, compile(t, "when: b; require: a"), nil)
			for i := range events + 2000 {
				e := newEvent("join", i+1, "b", "")
				if i < events {
					e.After, e.Told = after, &event.Told{Pending: true}
				}
				m.Fold(&e, time.Second, timeout)
			}
			if m.Waiting() != events+2000 || m.Summary().Forgetful || len(stateOf(m)) > maxBytes {
				t.Fatalf("%d events wait in %d bytes: %+v", m.Waiting(), len(stateOf(m)), m.Summary())
			}
			asked := 0
			for m.AwaitsNotes() {
				now := m.Summary().Deadline
				m.Expire(now)
				for _, q := range m.DueQuestions() {
					if asked++; !slices.Equal(q.After, after) {
						t.Fatalf("a question has %d of %d entries", len(q.After), len(after))
					}
					m.Fold(&event.Event{ID: q.ID, Told: &event.Told{Answer: true}}, now, timeout)
				}
			}
			if name == "sources" && asked != events {
				t.Errorf("the home asks about %d of %d events", asked, events)
			}
		})
	}
}
