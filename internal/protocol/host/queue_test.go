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

func TestLightSendersGoAheadOfABacklog(t *testing.T) {
	h, backlog := backedUpHost(50, 100)
	h.submitTo(&pacedSink{}, 5000)
	stream, post := h.submitTo(&pacedSink{sender: 2}, 3), h.submitTo(&pacedSink{}, 3)
	h.freePlaces(1)
	if stream.startedAfter == nil || post.startedAfter == nil || backlog[0].startedAfter != nil {
		t.Errorf("the stream left the queue %d times, and the post %d", len(stream.startedAfter), len(post.startedAfter))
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

func TestSenderThatOthersWaitForGetsALargerQuota(t *testing.T) {
	h, backlog := backedUpHost(40, request.FirstQuota)
	h.noteLag(&waiting{batch: &batch{sender: h.queue.senders[backlog[1].sender]}, awaited: 3 * weightStep})
	h.freePlaces(1)
	if usual, late := backlog[0].quota.Own, backlog[1].quota.Own; late < 3*usual {
		t.Errorf("the quotas are %d and %d", usual, late)
	}
}

func TestQueueForgetsSendersThatHaveGone(t *testing.T) {
	h, _ := backedUpHost(50, 10)
	h.wait(2*forgetSenderAfter + time.Second)
	if q := &h.queue; len(q.senders) != 0 || q.events != 0 || q.backlogged != 0 {
		t.Errorf("it has %d senders, %d of them backlogged, and %d events", len(q.senders), q.backlogged, q.events)
	}
}

// It gets one batch in a round, and a round can take twice its time.
func TestSteadySenderWithABacklogCatchesUp(t *testing.T) {
	const rate = 100
	s := sender{usual: calmRate{perSecond: rate}}
	round := 2 * roundTime.Seconds()
	s.earn(earnings{usual: usualFactor * round}, true)
	if !s.spend(int(usualFactor * rate * round)) {
		t.Error("it has lost some of the credit that it earned in a round")
	}
}
