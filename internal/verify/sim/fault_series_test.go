package sim

import (
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
)

// askInVain opens an instance on a new key every 100 ms, and never answers. Its result ends that, and says how late the latest timeout was.
func (s *stage) askInVain(at *Node) (latest func() time.Duration) {
	due, fired, asked, asking := map[string]time.Duration{}, map[string]time.Duration{}, 0, true
	reader := s.follow(at)
	reader.OnVerdict = func(v verdict.Verdict) { fired[v.Key] = s.Now }
	var ask func()
	ask = func() {
		if s.After(100*ms, ask); !reader.Connected() && at.Ready() {
			reader.Connect(at)
		}
		if key := fmt.Sprint("k", asked); asking {
			asked++
			s.Send(s.AnyReady(), ev(key, "ask", "s", 1), func(request.Result) { due[key] = s.Now + raceWithin })
		}
	}
	ask()
	return func() (late time.Duration) {
		asking = false
		s.await(2*time.Minute, "every timeout fires", func() bool { return len(fired) == asked })
		for key, at := range due {
			late = max(late, fired[key]-at)
		}
		return late
	}
}

// series is full disks, a power cut and a drain. The disks also refuse a backlog of other keys, whose sender then works through it.
type series struct {
	gap        time.Duration // between the faults
	powerless  int           // of eight nodes
	backlog    int
	resendEach time.Duration
}

func (f series) lateness(t *testing.T) time.Duration {
	t.Helper()
	s := newStage(t, 8, 16)
	s.putRules(raceRules)
	use := func(bytes uint64) {
		for _, n := range s.Nodes {
			n.Usage = cluster.Usage{Used: bytes, Capacity: 10_000}
		}
	}
	use(100)
	s.Run(5 * time.Second)
	latest := s.askInVain(s.Nodes[7])
	s.Run(5 * time.Second)

	use(10_000)
	s.await(time.Second, "all shards are full", func() bool { return s.shardsLackingRoom() == 16 })
	s.Run(4 * time.Second)
	for i := range f.backlog {
		e := ev(fmt.Sprint("other", i), "x", "s", 1)
		s.submit(s.Nodes[4+i%4], e)
		s.After(time.Second+time.Duration(i)*f.resendEach, func() { s.Send(s.AnyReady(), e, func(request.Result) {}) })
	}
	s.Run(time.Second)
	use(100)
	s.Run(f.gap)

	for _, n := range s.Nodes[:f.powerless] {
		n.PowerOff()
	}
	s.Run(2 * time.Second)
	s.startAllBut()
	s.Run(f.gap)

	s.Nodes[1].Leave()
	s.await(time.Minute, "the node has left", func() bool { return s.Nodes[1].Core == nil })
	s.Run(15 * time.Second)
	return latest()
}

func TestTimeoutsArePromptThroughFullDisksAPowerCutAndADrain(t *testing.T) {
	t.Parallel()
	for _, f := range []series{{powerless: 1}, {powerless: 8}, {powerless: 1, gap: 3 * time.Second}, {powerless: 8, gap: 3 * time.Second}} {
		t.Run(fmt.Sprint(f.powerless, " ", f.gap), func(t *testing.T) {
			t.Parallel()
			if late := f.lateness(t); late > promisedLateness {
				t.Errorf("a timeout is late by %v", late)
			}
		})
	}
}

// Past 256 waiting keys a watermark names their shards.
func TestABacklogThatFullDisksRefusedHoldsNoOtherKeysTimeouts(t *testing.T) {
	t.Parallel()
	if late := (series{powerless: 1, backlog: 4000, resendEach: 10 * ms}).lateness(t); late > promisedLateness {
		t.Errorf("a timeout is late by %v", late)
	}
}
