package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/core"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

// returnWithoutACopy keeps a node away until it has lost its seat, and lets it return to a shard that copies nothing.
func (s *stage) returnWithoutACopy(n *Node, stop, disk func(*Node)) {
	s.t.Helper()
	stop(n)
	s.await(time.Minute, n.Name+" has lost its seat", func() bool { return n.Core == nil && !s.keeps(n) })
	s.violate(fmt.Sprint("meanwhile", s.Now), 3)
	s.Run(time.Second)
	s.drop(func(_, _ *Node, kind peerproto.Kind) bool { return kind == peerproto.KindChunk })
	disk(n)
	n.Start()
	s.await(time.Minute, n.Name+" accepts entries", func() bool {
		p := &s.View().Shards[0]
		return s.keeps(n) && len(p.Present().Acceptors) == 3 && len(p.Past) == 0
	})
	s.Run(time.Second)
}

func (s *stage) publishTen(prefix string) (list []verdict.Verdict) {
	s.t.Helper()
	s.violate(prefix, 10)
	all, err := s.ReadAll()
	list = slices.DeleteFunc(all, func(v verdict.Verdict) bool { return !strings.HasPrefix(v.Key, prefix) })
	if err != nil || len(list) < 10 {
		s.t.Fatalf("%d verdicts are published: %v", len(list), err)
	}
	return list
}

func (n *Node) asides() int { return len((&replica.Disk{Disk: n.disk}).Asides(0)) }

// The survivor had the first verdicts in its old tables, and the later ones only in its log and in tables that never became whole.
func TestVerdictsOutliveTwoMachinesWhileTheThirdIsCopiedTo(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"backup", "witness"} {
		for _, plot := range []string{"plain", "restart", "empty disk", "again", "left", "five"} {
			t.Run(role+"/"+plot, func(t *testing.T) {
				t.Parallel()
				s, stop := newStage(t, 3, 1), (*Node).Kill
				switch plot {
				case "left":
					stop = (*Node).Leave
				case "five":
					s = newStage(t, 5, 1)
				}
				s.WatchDisks()
				n := map[string]*Node{"backup": s.backup, "witness": s.witness}[role]
				want := s.publishTen("old")
				s.Run(time.Second)
				for _, spare := range s.spares {
					spare.Kill()
					s.Run(10 * time.Second)
				}
				s.returnWithoutACopy(n, stop, func(n *Node) {
					if plot == "empty disk" {
						n.Disk, want = Image{}, nil
					}
				})
				want = append(want, s.publishTen("new")...)
				switch plot {
				case "restart":
					n.PowerOff()
					n.Start()
					s.Run(2 * time.Second)
				case "again":
					s.returnWithoutACopy(n, stop, func(*Node) {})
					want = append(want, s.publishTen("later")...)
				}
				destroy(slices.DeleteFunc(slices.Clone(s.Nodes), func(other *Node) bool { return other == n })...)
				s.Net.Dropped = nil
				s.startAllBut(n)
				s.Run(10 * time.Second)
				n.Do(func(c *core.Core) { c.Control().Recover(func(error) {}) })
				s.await(time.Minute, "the shard is lost", func() bool { return s.View().Shards[0].Lost })
				n.Do(func(c *core.Core) { c.Control().Recover(func(error) {}) })
				s.awaitReset()
				repeat := s.submit(n, ev(want[0].Key, "c", "s", 1)) // it must not be judged before its first verdict is back
				s.await(time.Minute, "all is handed over", func() bool { return repeat.given && s.Healthy() && n.asides() == 0 })
				all, err := s.ReadAll()
				for _, v := range want {
					if !slices.Contains(all, v) {
						t.Fatalf("%+v is gone (%v)", v, err)
					}
				}
			})
		}
	}
}

func TestAnOlderCopyGoesOnceTheNewOneIsWhole(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	s.WatchDisks()
	s.publishTen("old")
	s.Run(time.Second)
	s.returnWithoutACopy(s.backup, (*Node).Kill, func(*Node) {})
	s.keepViolating(s.home, 30*time.Second) // so that checkpoints come
	if s.backup.asides() != 1 {
		t.Fatalf("%d copies are aside", s.backup.asides())
	}
	s.Net.Dropped = nil
	s.await(time.Minute, "the older copy is gone", func() bool { return s.Healthy() && s.backup.asides() == 0 })
	if all, _ := s.ReadAll(); slices.ContainsFunc(all, isMark) {
		t.Error("a key is marked")
	}
	s.CheckCopies()
}
