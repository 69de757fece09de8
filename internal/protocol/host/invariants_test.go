package host

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/peerproto"
)

// muddle is a host's surroundings at their worst. Its homes answer with any version and any state that the host has ever had, as
// late messages, old disks and restores can make them do.
type muddle struct {
	*rand.Rand
	heldBackground
	host     *Host
	versions []uint64
	states   [][]byte
	left     []peerproto.Delegation
	sizes    map[*detaching]int
}

func (m *muddle) Late() bool { return m.IntN(2) == 0 }

// recent picks mostly among the last few.
func recent[T any](m *muddle, all []T) T {
	return all[len(all)-1-m.IntN(min(len(all), 1<<m.IntN(8)))]
}

func (m *muddle) event() event.Event {
	return event.Event{
		Entity: "f", Key: fmt.Sprint(m.IntN(2)), Type: []string{"x", "t"}[m.IntN(2)], ID: event.ID{Source: fmt.Sprint("s", m.IntN(20)), Seq: 1 + m.Uint64N(2)},
		Attrs: []byte(`{"path":"/"}`), Emitted: m.host.env.Now,
	}
}

func (m *muddle) message() []byte {
	key, version := string(cluster.AppendKey(nil, "f", fmt.Sprint(m.IntN(2)))), recent(m, m.versions)
	switch m.IntN(8) {
	case 0:
		return (&peerproto.Moved{Key: key, Version: version, Invites: m.Uint64N(3)}).Append(nil)
	case 1:
		return (&peerproto.Pieces{Key: key, Version: version}).Append(nil)
	case 2, 3, 4:
		return (&peerproto.Done{Ticket: m.Uint32N(4), Version: version, Wanted: m.IntN(2) == 0}).Append(nil)
	}
	g := peerproto.Grant{Key: key, Version: version * m.Uint64N(2), Rules: 1 + m.Uint64N(8)/7, Refused: recent(m, m.versions), Ahead: m.IntN(8) == 0}
	if g.SetState(recent(m, m.states), peerproto.PrefixOf(recent(m, m.states))); m.IntN(8) == 0 {
		g.Data = g.Data[:len(g.Data)/2]
	}
	if m.IntN(4) == 0 {
		g.Home, g.HomeTime = 1, m.host.env.Now+time.Second
	}
	if len(m.left) > 0 && m.IntN(3) == 0 {
		g.Delegations = append(g.Delegations, new(recent(m, m.left)))
	}
	return g.Append(nil)
}

func (m *muddle) step() error {
	h := m.host
	switch m.IntN(24) {
	case 0, 1, 2:
		events, sink := make([]event.Event, 1+m.IntN(1<<m.IntN(7))), new(detaching)
		for i := range events {
			events[i] = m.event()
		}
		if m.IntN(4) == 0 {
			events = slowEvents(events[0].Key)
		}
		m.sizes[sink] = len(events)
		h.Submit(request.Batch{Events: events, Sink: sink})
	case 3, 4, 5:
		h.env.Now += time.Millisecond << m.IntN(13)
		h.Tick()
	case 6:
		h.ClockCaughtUp(time.Second)
	case 7:
		h.ViewChanged()
		h.RulesCompiled()
	case 8:
		h.NoteWaiting([]event.Event{m.event()}, time.Second)
	case 9:
		e := m.event()
		h.Told(e.Subject(), new(event.Told))
	case 10, 11:
		m.runAll()
	default:
		return h.Receive(m.message())
	}
	return nil
}

func (m *muddle) overhear() {
	for _, s := range m.host.residents.busy {
		switch {
		case s.delegation != nil:
			m.versions, m.left = append(m.versions, s.delegation.ID), append(m.left, *s.delegation)
		case s.phase == committing:
			m.versions, m.states = append(m.versions, s.version), append(m.states, slices.Clone(s.state()))
		}
	}
}

func TestNothingThatHomesAndSendersDoStopsAHost(t *testing.T) {
	phases, answers := map[phase]bool{}, map[request.Result]bool{}
	for seed := range uint64(200) {
		h, _ := slowHost()
		m := &muddle{Rand: rand.New(rand.NewPCG(seed, 0)), host: h, versions: []uint64{0}, states: [][]byte{nil}, sizes: map[*detaching]int{}}
		h.UseBackground(m)
		h.env.Log, h.env.KeptBytes, h.env.View.Timeouts.Retain = slog.New(slog.DiscardHandler), 1<<m.IntN(20), time.Second<<m.IntN(8)
		for range 300 {
			if err := m.step(); err != nil {
				t.Fatal(err)
			}
			if m.IntN(4) > 0 {
				h.Start()
				h.Flush()
			}
			m.overhear()
			for _, s := range h.residents.busy {
				phases[s.phase] = true
			}
		}
		h.env.Now += answerAfter
		h.Tick()
		for sink, size := range m.sizes {
			if len(sink.results) != size {
				t.Fatalf("seed %d: %d events have had %d answers", seed, size, len(sink.results))
			}
			answers[sink.results[0]] = true
		}
	}
	if !phases[parked] || !phases[lackingRules] || !phases[searching] || !answers[request.Acked] || !answers[request.Retry] {
		t.Errorf("the test has reached only the phases %v and the answers %v", phases, answers)
	}
}
