package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/verify/known"
	"rove.example/rove/internal/verify/short"
)

// A monitor that has lost its state must get no verdict twice. Its home must not read all the earlier ones for each commit, nor all at once.
func TestALongKeyThatLostItsStateCostsItsHomeLittle(t *testing.T) {
	t.Parallel()
	const triggers = 3000
	s := newStage(t, 5, 1)
	for seq := range uint64(triggers) {
		s.ack(s.witness, ev("k", "c", "s", seq+1))
	}
	s.Run(time.Minute)
	destroy(s.home, s.backup)
	s.home.Start()
	s.backup.Start()
	s.Run(s.Pending + markWithin)
	s.await(time.Minute, "the cluster is whole", s.Healthy)

	home := s.homeNow()
	readBy := func(work func()) int {
		before := home.disk.readBytes
		work()
		return home.disk.readBytes - before
	}
	var first *answer
	mostAtOnce := 0
	all := readBy(func() {
		mostAtOnce = readBy(func() { first = s.submit(home, ev("k", "c", "s", 1)) })
		for began := s.Now; !first.given && s.Now-began < clientTimeout; {
			mostAtOnce = max(mostAtOnce, readBy(func() { s.Run(ms) }))
		}
	})
	if s.expect(first, request.Acked); mostAtOnce > all/3 {
		t.Errorf("the home read %d of %d bytes at once", mostAtOnce, all)
	}
	later := readBy(func() {
		for seq := range uint64(10) {
			s.ack(home, ev("k", "c", "s", seq+2), ev("k", "c", "new", seq+1))
		}
	})
	if later > all/3 {
		t.Errorf("the home read %d bytes for the first event, and %d for the next 20", all, later)
	}

	destroy(home, s.Node(s.View().Shards[0].Members[1].Node)) // so the monitor forgets the verdicts of "new" too
	s.startAllBut()
	s.Run(s.Pending + markWithin)
	s.await(time.Minute, "the cluster is whole", s.Healthy)
	s.ack(s.homeNow(), ev("k", "c", "new", 1))
	verdicts, err := s.ReadAll()
	instances := map[verdict.Instance]bool{}
	for _, v := range verdicts {
		instances[v.Instance] = true
	}
	if want := 2*(triggers+10) + 1; err != nil || len(verdicts) != want || len(instances) != want {
		t.Errorf("%d instances have %d verdicts, and there should be %d of each (%v)", len(instances), len(verdicts), want, err)
	}
}

const longKeyCount = 60

// longKeys gives each of many keys so many commits with verdicts that a home remembers them, and returns a further trigger for each.
func (s *stage) longKeys(count int) (next []event.Event) {
	const triggers = 100
	for seq := range uint64(triggers + 1) {
		s.ackAll("k", count, "c", seq+1)
	}
	for i := range count {
		next = append(next, ev(fmt.Sprint("k", i), "c", "new", 1))
	}
	s.Run(time.Minute)
	return next
}

// readsFor returns how much the home reads until events that come together are acknowledged, and the most at one time.
func (s *stage) readsFor(events []event.Event) (all, mostAtOnce int) {
	s.t.Helper()
	s.Run(s.Pending + markWithin)
	s.await(time.Minute, "the cluster is whole", s.Healthy)
	home := s.homeNow()
	var answers []*answer
	count := func(work func()) {
		before := home.disk.readBytes
		work()
		all, mostAtOnce = all+home.disk.readBytes-before, max(mostAtOnce, home.disk.readBytes-before)
	}
	count(func() {
		for _, e := range events {
			answers = append(answers, s.submit(home, e))
		}
	})
	for _, a := range answers {
		for began := s.Now; !a.given && s.Now-began < clientTimeout; {
			count(func() { s.Run(ms) })
		}
		s.expect(a, request.Acked)
	}
	return all, mostAtOnce
}

func TestManyLongKeysThatLostTheirStatesAreReadInTurn(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	next := s.longKeys(longKeyCount)
	destroy(s.home, s.backup)
	s.startAllBut()
	if all, mostAtOnce := s.readsFor(next); mostAtOnce > all/3 {
		t.Errorf("the home read %d of %d bytes at once", mostAtOnce, all)
	}
}

func TestHundredsOfLongKeysThatLostTheirStatesWaitUnderASecond(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	s := newStage(t, 5, 1)
	next := s.longKeys(500)
	destroy(s.home, s.backup)
	s.startAllBut()
	s.readsFor(nil)
	began := s.Now
	var answers []*answer
	for _, e := range next {
		answers = append(answers, s.submit(s.homeNow(), e))
	}
	s.await(time.Minute, "all are answered", func() bool { return !slices.ContainsFunc(answers, func(a *answer) bool { return !a.given }) })
	var broken error
	if took := s.Now - began; took > time.Second {
		broken = fmt.Errorf("their next events took %v", took)
	}
	known.Bug(t, broken, "their next events took")
}

func TestARestoredKeyNeedsNoReadingOfItsVerdicts(t *testing.T) {
	t.Parallel()
	var read [2]int
	for i, declared := range []bool{false, true} {
		s := newStage(t, 5, 1)
		next := s.longKeys(longKeyCount)
		s.restartAll(s.snapshots(), declared)
		read[i], _ = s.readsFor(next)
	}
	if read[1] > read[0]*3/2 {
		t.Errorf("the home read %d bytes after a restore, and %d after a restart", read[1], read[0])
	}
}

func TestARestoredKeyThatThenLosesItsStateGetsNoVerdictTwice(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	s.ack(s.home, ev("k", "c", "s", 1))
	s.restartAll(s.snapshots(), true)
	s.readsFor([]event.Event{ev("k", "c", "s", 2)})
	given, _ := s.ReadAll()
	members := s.View().Shards[0].Members
	destroy(s.Node(members[0].Node), s.Node(members[1].Node))
	s.startAllBut()
	s.readsFor([]event.Event{ev("k", "c", "s", 1), ev("k", "c", "s", 2)})
	s.wantHandedOver(given)
}

func TestAKeyThatKeptItsStateRepeatsNoVerdictThatWasHandedOver(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	s.ack(s.home, ev("k", "c", "s", 1))
	s.Run(time.Second)
	s.cutOff(s.backup, s.spares[0])
	s.ack(s.home, ev("k", "c", "s", 2))
	given := s.verdictsAt(s.home)
	s.recoverAt(s.backup)
	s.rejoin(nil)
	s.ack(s.home, ev("k", "c", "s", 2))
	s.wantHandedOver(given)
}

func TestManyLongKeysAreHandedOverInFewOffers(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	s.cutOff(s.witness, s.spares[0])
	for i := range longKeyCount {
		s.ack(s.home, ev(fmt.Sprint("k", i), "c", "far", 1))
	}
	given := s.verdictsAt(s.home)
	s.recoverAt(s.witness)
	s.rejoin(withoutOffers)
	s.longKeys(longKeyCount)
	offers := s.count(peerproto.KindStrays)
	s.Net.Blocked = nil
	s.Run(time.Minute)
	if s.wantHandedOver(given); *offers > 6 {
		t.Errorf("there were %d offers", *offers)
	}
}
