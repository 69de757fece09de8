package client_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"rove.example/rove/client"
	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/verify/streamtest"
)

// calmGap between events leaves a client slow enough to lend its ring.
const calmGap = 6 * time.Millisecond

// lending is a client whose own streams and whose borrower lead to different nodes, so that each event shows its way.
type lending struct {
	*tested
	first, second, borrower *streamtest.Node
	spool                   string
	stopBorrower            func()
	keys                    int
}

func newLending(t *testing.T) *lending {
	t.Helper()
	return lendingWithURLs(t, 2)
}

func lendingWithURLs(t *testing.T, urls int) *lending {
	t.Helper()
	t.Parallel()
	l := &lending{first: streamtest.Start(t, 1), second: streamtest.Start(t, 2), borrower: streamtest.Start(t, 3), spool: streamtest.Spool(t)}
	for _, n := range l.nodes() {
		n.SetDeciding("released")
	}
	l.stopBorrower = l.borrower.Drain(t, l.spool)
	l.tested = start(t, client.Options{Spool: l.spool}, l.nodes()[:urls]...)
	l.emit("scanned")
	flush(l.tested)
	l.first.TellBeat(limits.Beat, 0)
	l.awaitLoan()
	return l
}

func (l *lending) nodes() []*streamtest.Node {
	return []*streamtest.Node{l.first, l.second, l.borrower}
}

func (l *lending) emit(eventType string) {
	l.keys++
	l.Emit(l.t.Context(), "parcel", fmt.Sprint(l.keys), eventType)
}

func (l *lending) awaitLoan() {
	before := len(l.borrower.Events())
	eventually(l.t, "the ring is lent", func() bool {
		l.emit("scanned")
		return len(l.borrower.Events()) > before
	})
}

func (l *lending) awaitAnswers() {
	eventually(l.t, "all have their answers", func() bool { return l.Stats().Buffered == 0 })
}

func TestACalmClientSendsNothingItself(t *testing.T) {
	l := newLending(t)
	for range 3 { // a busy machine may end a loan
		own := l.first.Frames()
		for range 50 {
			l.emit("scanned")
			time.Sleep(calmGap)
		}
		l.awaitAnswers()
		time.Sleep(700 * time.Millisecond) // the borrower now waits for the bell
		l.emit("scanned")
		l.awaitAnswers()
		if flush(l.tested); l.first.Frames() == own {
			return
		}
		l.awaitLoan()
	}
	t.Errorf("it keeps sending frames: %+v", l.Stats())
}

func TestABusyClientKeepsItsRing(t *testing.T) {
	l := newLending(t)
	emitFor := func(length time.Duration) (borrowed int) {
		before, keys := len(l.borrower.Events()), l.keys
		for began := time.Now(); time.Since(began) < length; time.Sleep(calmGap) {
			for l.keys-keys < int(time.Since(began)/time.Millisecond) {
				l.emit("scanned")
			}
		}
		return len(l.borrower.Events()) - before
	}
	eventually(t, "a thousand events a second go on its own stream", func() bool { return emitFor(time.Second/2) == 0 })
}

func TestARingIsLentToADrainerThatCameBeforeTheLastOneLeft(t *testing.T) {
	l := newLending(t)
	leave := l.stopBorrower
	l.borrower = streamtest.Start(t, 4)
	l.borrower.Drain(t, l.spool)
	time.Sleep(time.Second / 4) // it makes its offer
	leave()
	l.awaitLoan()
}

func TestRollCallsKeepNoClientFromLending(t *testing.T) {
	l := newLending(t)
	l.awaitAnswers()
	l.stopBorrower()
	l.borrower.Drain(t, l.spool)
	before, heard := len(l.borrower.Events()), l.first.Heard()
	var called time.Time
	eventually(t, "the ring is lent again", func() bool {
		if l.emit("scanned"); time.Since(called) > time.Second/2 { // as in a cluster that always has some doubt
			called = time.Now()
			l.first.CallRoll()
		}
		time.Sleep(calmGap)
		return len(l.borrower.Events()) > before && l.first.Heard() > heard
	})
}

func TestARingIsNotLentToAnotherCluster(t *testing.T) {
	l := newLending(t)
	l.awaitAnswers()
	l.stopBorrower()
	other, own := streamtest.Start(t, 4), len(l.first.Events())
	other.SetSecret("the secret of some other cluster")
	other.Drain(t, l.spool)
	const events = int(4 * time.Second / calmGap) // the next loan is due in 2 s
	for range events {
		l.emit("scanned")
		time.Sleep(calmGap)
	}
	if l.awaitAnswers(); len(other.Events()) > 0 || len(l.first.Events())+len(l.second.Events()) < own+events {
		t.Errorf("the other cluster has %d of %d events", len(other.Events()), events)
	}
}

func TestALoanEndsWhenItsBorrowerIsLate(t *testing.T) {
	l := newLending(t)
	freezeAt(t, l.borrower, "released")
	freezeAt(t, l.first, "released")
	l.emit("released")
	eventually(t, "the second node has the event", func() bool { return count(l.second, "released") == 1 })
}

func TestAClientWithOneURLLeavesALateBorrowerToo(t *testing.T) {
	l := lendingWithURLs(t, 1)
	freezeAt(t, l.borrower, "released")
	began := time.Now()
	l.emit("released")
	eventually(t, "its own node has the event", func() bool { return count(l.first, "released") == 1 })
	if took := time.Since(began); took >= limits.ClientSilence-limits.Beat {
		t.Errorf("that took %v", took)
	}
}

func TestALenderHearsOfItsBorrowersRefusals(t *testing.T) {
	l := newLending(t)
	for _, n := range l.nodes() {
		n.SetPolicy(refusing("bad"))
	}
	l.emit("bad")
	eventually(t, "it is told", func() bool { return l.heard(client.ErrRefused) && l.Stats().Refused == 1 })
}

func refusing(eventType string) streamtest.Policy {
	return func(e *event.Event) clientproto.Result {
		if e.Type == eventType {
			return clientproto.Refused
		}
		return clientproto.Acked
	}
}

func TestRandomLoansLoseNothingAndCountEachEventOnce(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			l, random := newLending(t), rand.New(rand.NewPCG(seed, 0))
			for _, n := range l.nodes() {
				n.SetPolicy(refusing("bad"))
			}
			var bad, acked uint64
			emitSome := func() {
				for range random.IntN(1500) {
					eventType := []string{"scanned", "scanned", "released", "bad"}[random.IntN(4)]
					if l.emit(eventType); eventType == "bad" {
						bad++
					}
					if stats := l.Stats(); stats.Acked < acked || stats.Acked+stats.Dropped > stats.Emitted {
						t.Fatalf("after %d acknowledgements: %+v", acked, stats)
					} else if acked = stats.Acked; random.IntN(30) == 0 {
						time.Sleep(time.Duration(random.IntN(8)) * time.Millisecond)
					}
				}
			}
			for round := range 2 {
				if round > 0 {
					l.awaitLoan()
				}
				emitSome()
				switch (int(seed) + round) % 4 {
				case 0:
					flush(l.tested)
				case 1:
					l.stopBorrower()
					emitSome()
					l.stopBorrower = l.borrower.Drain(t, l.spool)
				case 2:
					l.borrower.SetDown(true)
					emitSome()
					l.awaitAnswers()
					l.borrower.SetDown(false)
				case 3:
					l.first.CallRoll()
					eventually(t, "the roll is answered", func() bool { return l.first.Heard() > 0 })
				}
				emitSome()
			}
			l.awaitAnswers()
			keys := map[string]bool{}
			for _, e := range slices.Concat(l.first.Events(), l.second.Events(), l.borrower.Events()) {
				keys[e.Key] = keys[e.Key] || !e.Dropped
			}
			for key, came := range keys {
				if !came {
					delete(keys, key)
				}
			}
			if stats := l.Stats(); stats.Refused != bad || stats.Acked != uint64(l.keys)-bad || uint64(len(keys)) != stats.Acked {
				t.Errorf("%d keys came of %d, of which %d are bad: %+v", len(keys), l.keys, bad, stats)
			}
		})
	}
}
