package sim

import (
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
)

// handoverRules have a deadline that keeps a monitor past any retention of a run.
const handoverRules = Rules + "  - {name: released, when: held, expect: released, within: 100h}\n"

// RunHandover recovers two nodes of five, perhaps lets their monitors expire, and brings the others back. Besides the ledger's checks,
// every verdict that was published must be listed after the recover or the return, and every late event must have a verdict or a mark.
// The followers must skip none, and get none twice.
func RunHandover(seed uint64, log io.Writer) error {
	r := rand.New(rand.NewPCG(seed, 3))
	o := Options{Seed: seed, Nodes: 5, Shards: pick(r, 1, 2, 4), Log: log, Timeouts: Timeouts}
	if r.IntN(2) == 0 { // the cluster forgets the missing nodes meanwhile
		o.Retain, o.RetainIdle = 2*time.Hour, 4*time.Hour
	}
	w := New(o)
	if err := w.Found(handoverRules); err != nil {
		return err
	}
	l := NewWorkload(w)
	l.Add(Mix{Keys: 20, MaxEvents: 11, Gaps: 0.3}, faultSpan)
	lost, held := l.loseMajority()
	published := slices.Clone(l.followers[0].Verdicts)
	w.AddNode(true)
	l.acceptLoss()
	l.sendToSome("released", event.ID{Source: "z", Seq: 2})
	l.sendToSome("end", event.ID{Source: "y", Seq: 1})
	listed, _ := l.settle()

	pause := pick(w.Rand, 0, w.Retain, w.RetainIdle)
	if pause > 0 {
		w.JumpClocks(pause + time.Minute)
		w.Run(time.Minute)
		w.JumpClocks(w.Retain / 4) // the next sweep
		w.Run(time.Minute)
	}
	l.checkLateTriggers("before")
	founded := w.View()
	for _, n := range lost {
		w.After(w.Between(0, 5*time.Second), func() { n.joinLate(founded) })
	}
	w.Run(10 * time.Second)
	last := l.checkLateTriggers("after")
	for _, v := range last {
		l.final[instanceOf(v)] = v
	}
	for _, r := range l.followers {
		l.checkFollower(r)
	}
	listed = append(listed, last...)
	for _, v := range published {
		if (pause == 0 || held[v.Key]) && !slices.ContainsFunc(listed, func(other verdict.Verdict) bool { return instanceOf(other) == instanceOf(v) }) {
			w.Failf("the handover has left out %+v", v)
		}
	}
	return w.Err()
}

// loseMajority cuts two nodes off, and stops the others a little later. It returns those, and the keys that they keep for a deadline.
func (l *Workload) loseMajority() (lost []*Node, held map[string]bool) {
	w := l.world
	w.RunUntil(time.Minute, func() bool { return w.Healthy() && w.votersAtLeast(5) })
	lost, held = shuffled(w.Rand, w.Nodes)[:3], map[string]bool{}
	for _, k := range l.keys {
		k.fate = forsaken
		hold := event.Event{Entity: Entity, Key: k.name, Type: "held", ID: event.ID{Source: "z", Seq: 1}}
		w.After(w.Between(0, 2*faultSpan), func() {
			if n := lost[0]; n.Ready() {
				n.Submit(hold, func(r request.Result) { held[k.name] = r == request.Acked })
			}
		})
	}
	w.Run(w.Between(0, faultSpan))
	w.Net.Cut = func(from, to *Node) bool { return slices.Contains(lost, from) != slices.Contains(lost, to) }
	w.Run(w.Between(0, faultSpan))
	for _, n := range lost {
		n.PowerOff()
	}
	w.Net.Cut = nil
	return lost, held
}

// sendToSome sends an event to about half of the keys, and returns those.
func (l *Workload) sendToSome(typ string, id event.ID) (keys []string) {
	w := l.world
	for _, k := range l.keys {
		if w.chance(0.5) {
			keys = append(keys, k.name)
			l.open++
			w.Send(w.AnyReady(), event.Event{Entity: Entity, Key: k.name, Type: typ, ID: id, Attrs: []byte(`{"n":1}`)}, func(request.Result) { l.open-- })
		}
	}
	return keys
}

// checkLateTriggers requires that new triggers of a source are judged, unless their keys are listed as expired. It returns all verdicts.
func (l *Workload) checkLateTriggers(source string) []verdict.Verdict {
	id := event.ID{Source: source, Seq: 1}
	keys := l.sendToSome("c", id)
	all, err := l.settle()
	l.index(all, "the last read")
	for _, key := range keys {
		if err == nil && !slices.ContainsFunc(all, func(v verdict.Verdict) bool { return v.Key == key && (v.Trigger == id || v.Reason == verdict.Expired) }) {
			l.world.Failf("%s %v was acknowledged, and has neither a verdict nor a mark", key, id)
		}
	}
	return all
}
