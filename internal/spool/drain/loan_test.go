package drain

import (
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/base/alarm"
	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/spool/ring"
)

// lender is a calm ring with a borrower, and a drainer that the test steps.
type lender struct {
	Ring
	*Drainer
	writer    *ring.Writer
	cursor    ring.Cursor
	stored    ring.Progress
	told      ring.Progress // what the writer has last heard
	loans     int
	onLend    func()
	afterCall func()
}

type lendersRing struct{ *lender }

func (l lendersRing) Next() (ring.Record, bool) { return l.cursor.Next(l.writer) }
func (l lendersRing) Remains() *Remains         { return nil }
func (l lendersRing) Recall(from uint64)        { l.cursor.At = from }
func (l lendersRing) Tail(found func(uint64))   { found(l.writer.Tail()) }

func (l lendersRing) Look() Clock {
	defer l.afterCall()
	return Clock{Now: ring.Now(), Known: true}
}

func (l lendersRing) Progressed() {
	defer l.afterCall()
	l.told = l.Progress()
}

func (l lendersRing) Ready() bool {
	defer l.afterCall()
	return true
}

func (l lendersRing) Stored() (ring.Progress, uint64, bool) {
	defer l.afterCall()
	return l.stored, l.writer.Tail(), true
}

func (l lendersRing) Lend() {
	l.loans++
	l.onLend()
}

func newLender(t *testing.T) *lender {
	t.Parallel()
	l, id := &lender{onLend: func() {}, afterCall: func() {}}, ring.Identity{Process: "shop", Buffer: 32 << 20, Window: 256, GiveUp: time.Hour}
	l.writer, _ = ring.NewWriter(id, "", 0)
	l.Drainer = New(lendersRing{l}, Config{Identity: id, Borrower: lendersRing{l}})
	l.started = l.started.Add(-time.Minute)
	l.beat.Set(limits.Beat, 0)
	l.pace.onBeat.Store(true)
	l.pace.chime.Store(alarm.New(func() {}))
	t.Cleanup(l.pace.chime.Load().Close)
	return l
}

func (l *lender) emit() {
	l.writer.Append(ring.NoLimit, clientproto.Events, clientproto.AppendEvent(nil, &event.Event{Entity: "parcel", Key: "P", Type: "paid", ID: event.ID{Source: "s", Seq: 1}}), nil)
}

func (l *lender) settleAll() {
	l.stored = ring.Progress{Free: l.writer.Tail(), Settled: l.writer.Tail(), Read: l.writer.Tail()}
}

// The borrower settles the last event at each moment of the look that a flush causes. Then the program may call Stats.
func TestAFlushHearsOfAllThatItsBorrowerSettles(t *testing.T) {
	t.Parallel()
	for moment := range 12 {
		for _, asks := range []bool{false, true} {
			t.Run(fmt.Sprint(moment, " ", asks), func(t *testing.T) {
				l, calls := newLender(t), 0
				if !l.lends(true, true) {
					t.Fatal("the ring is not lent")
				}
				l.emit()
				l.Hurry(l.writer.Tail())
				l.afterCall = func() {
					if calls++; calls != moment+1 {
						return
					}
					if l.settleAll(); asks && l.mu.TryLock() {
						l.mu.Unlock()
						l.Progress()
					}
				}
				if !l.lends(true, true) {
					l.readRing()
				}
				if l.told.Settled < l.writer.Tail() && l.backlog.empty() {
					t.Error("the flush still waits, and nothing is left to send")
				}
			})
		}
	}
}

func TestAskingForTheProgressAsALoanBeginsDamagesNothing(t *testing.T) {
	l := newLender(t)
	l.emit()
	l.onLend = func() { // the borrower is quick, and the program calls Stats
		l.settleAll()
		l.Progress()
	}
	if !l.beginLoan(l.now()) || l.problem != nil {
		t.Errorf("the loan has not begun, or with the problem %v", l.problem)
	}
}

func TestOneSlowMomentMakesNoLenderWaitLong(t *testing.T) {
	l := newLender(t)
	l.answerTimes.add(8 * time.Second)
	if !l.lends(true, true) {
		t.Fatal("the ring is not lent")
	}
	l.emit()
	if l.watch(1, 0); l.loan.marks[0].due > l.now()+limits.ClientSilence {
		t.Errorf("the borrower has %v to answer", l.loan.marks[0].due-l.now())
	}
}

func TestTheLookThatARollCausesBeginsNoLoan(t *testing.T) {
	l := newLender(t)
	l.emit()
	l.Hurry(l.writer.Tail())
	if l.lends(true, true); l.loans > 0 || l.loan.calm > 0 {
		t.Errorf("there were %d loans, and the next is %v away", l.loans, l.loan.calm)
	}
}

// awaitingARoll has lent its ring, and has looked once since a roll came for an event that is not settled.
func awaitingARoll(t *testing.T) *lender {
	l := newLender(t)
	<-l.timer.C
	l.lends(true, true)
	l.emit()
	if (&link{drainer: l.Drainer}).takeRoll(1); !l.lends(true, true) {
		t.Fatal("the ring is not lent")
	}
	return l
}

func TestALenderLooksAgainWhileARollWaits(t *testing.T) {
	l := awaitingARoll(t)
	select {
	case <-l.timer.C:
	case <-time.After(30 * time.Second):
		t.Error("no look follows")
	}
}

func TestARollThatOutlastsALoanCausesALookOnceItIsSettled(t *testing.T) {
	l := awaitingARoll(t)
	l.recall(false)
	l.readRing()
	<-l.wakeup
	if l.settle([]answered{{item: l.backlog.pop(), result: clientproto.Acked}}); len(l.wakeup) == 0 {
		t.Error("no look follows")
	}
}
