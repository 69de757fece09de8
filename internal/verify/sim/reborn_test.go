package sim

import (
	"testing"
	"time"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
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
