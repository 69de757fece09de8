package host

import (
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/request"
)

// backedUpHost has a full limiter, and so many senders with a backlog that wait for it.
func backedUpHost(senders, each int) (h *pacedHost, backlog []*pacedSink) {
	h = newPacedHost()
	h.submit(firstLimit)
	for i := range senders {
		backlog = append(backlog, h.submitTo(&pacedSink{sender: request.Sender(100 + i), backlogged: true}, each))
	}
	return h, backlog
}

func (h *pacedHost) freePlaces(n int) { h.answerAfter(0, h.inFlight()[:n]) }

func TestLightSendersGoAheadOfABacklogAndNeedNoFreePlace(t *testing.T) {
	h, backlog := backedUpHost(50, 100)
	h.queue.senders[2] = &sender{tag: h.queue.virtual - maxCredit}
	h.submitTo(&pacedSink{}, 5000)
	stream, post := h.submitTo(&pacedSink{sender: 2}, 3), h.submitTo(&pacedSink{}, 3)
	if stream.startedAfter == nil || post.startedAfter == nil || backlog[0].startedAfter != nil || h.ready.len() > 0 {
		t.Errorf("the stream left the queue %d times, and the post %d; %d wait for a place", len(stream.startedAfter), len(post.startedAfter), h.ready.len())
	}
}

func TestSmallBatchesGetNoMoreThanAnEqualShare(t *testing.T) {
	const senders, each = 4, 100
	h, backlog := backedUpHost(senders, each)
	var eager []*pacedSink
	for range 2000 {
		eager = append(eager, h.submitTo(&pacedSink{sender: 2}, 1))
	}
	for backlog[senders-1].startedAfter == nil {
		h.freePlaces(1)
	}
	if served := slices.IndexFunc(eager, func(s *pacedSink) bool { return s.startedAfter == nil }); served < 1 || served > 2*each {
		t.Errorf("%d of its events went, while the others had %d each", served, each)
	}
}

func TestQuotasOfManySendersFitARound(t *testing.T) {
	const senders = 200
	h, backlog := backedUpHost(senders, request.FirstQuota)
	h.freePlaces(1)
	quota := backlog[0].quota
	if quota.Shared != 0 || quota.Own < 1 || quota.Own*senders > request.FirstSharedQuota {
		t.Errorf("the quota is %+v", quota)
	}
	for len(h.inFlight()) > 0 {
		h.freePlaces(len(h.inFlight()))
	}
	h.wait(time.Second)
	if quota = h.submit(1).quota; quota.Shared < request.FirstSharedQuota {
		t.Errorf("once the queue is empty, the quota is %+v", quota)
	}
}

func TestOnlyAFloodPaysForEarlyEvents(t *testing.T) {
	for name, c := range map[string]struct {
		backlogged, stillWaits, pays bool
	}{
		"a sender that overtakes others by moments": {},
		"a sender with a lasting backlog":           {backlogged: true, pays: true},
		"a sender whose event waits for long":       {stillWaits: true, pays: true},
	} {
		s, monitor := sender{}, &resident{version: 1}
		s.noteFolded(monitor, 1, 0)
		monitor.away = !c.stillWaits
		s.noteBatch(c.backlogged, longWait)
		for range leadOver {
			s.noteFolded(monitor, 1, longWait)
		}
		if pays := s.cost() > 1; pays != c.pays {
			t.Errorf("%s pays %.1f for an event", name, s.cost())
		}
		early := s.cost()
		s.noteFolded(monitor, -leadOver, longWait)
		if c.pays && s.cost() > early/4 {
			t.Errorf("%s pays %.1f once it is waited for, and paid %.1f", name, s.cost(), early)
		}
		monitor.away = true
		s.noteBatch(false, longWait+floodedFor)
		if s.cost() != 1 {
			t.Errorf("%s still pays %.1f after the flood", name, s.cost())
		}
	}
}

// Its client would leave a node that answered it nothing.
func TestDearSenderYieldsUntilItIsOverdue(t *testing.T) {
	h := newPacedHost()
	h.submit(firstLimit)
	h.queue.senders[2] = &sender{lead: 1, floodedUntil: time.Hour}
	dear := h.submitTo(&pacedSink{sender: 2, backlogged: true}, request.FirstQuota)
	for i := range request.Sender(10) {
		h.submitTo(&pacedSink{sender: 100 + i, backlogged: true}, 1000)
	}
	h.freePlaces(firstLimit)
	if dear.startedAfter != nil {
		t.Fatal("it went ahead of cheaper senders")
	}
	h.stalls.served(0, 1, overdueAfter, h.env.Now) // the shard is known to be slow
	h.answerAfter(overdueAfter, h.inFlight())
	if dear.startedAfter == nil || dear.quota.Own != 1 || len(dear.results) > 0 {
		t.Errorf("it left the queue %d times, with the quota %+v and the results %v", len(dear.startedAfter), dear.quota, dear.results)
	}
}

func TestQueueForgetsSendersThatHaveGone(t *testing.T) {
	h, _ := backedUpHost(50, 10)
	h.wait(2*forgetSenderAfter + time.Second)
	if q := &h.queue; len(q.senders) != 0 || q.events != 0 || len(q.tagged) != 0 {
		t.Errorf("it has %d senders, %d batches, and %d events", len(q.senders), len(q.tagged), q.events)
	}
}
