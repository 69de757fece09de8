package control_test

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"rove.example/rove/internal/model/cluster"
)

// checker holds every view that any node has had to the promises of the package.
type checker struct {
	freed   []uint64 // the versions of the rules that the test frees
	t       *testing.T
	newest  *cluster.View
	byIndex map[uint64]*cluster.View
	seats   map[[2]uint64]string // by shard and epoch
	deaths  int
	forked  bool // changes of the view are lost on purpose
	lenient bool // errors from Receive, and Fatal, are expected
}

func newChecker(t *testing.T) checker {
	return checker{t: t, byIndex: map[uint64]*cluster.View{}, seats: map[[2]uint64]string{}}
}

func (k *checker) observe(m *machine) {
	if err := m.Fatal(); err != nil && !k.lenient {
		k.t.Fatalf("%s: %v", m.name, err)
	}
	v, was := m.View(), m.seen
	if v == nil {
		return
	}
	clock := m.Now(m.time())
	if clock < m.clock || clock <= 0 {
		k.t.Fatalf("%s: cluster time went from %v to %v", m.name, m.clock, clock)
	}
	if m.clock = clock; v == was {
		return
	}
	m.seen, m.homes = v, m.homes[:0]
	for i := range v.Shards {
		s := &v.Shards[i]
		if s.Home() == m.Self() {
			m.homes = append(m.homes, i)
		}
		if was != nil && (s.Epoch < was.Shards[i].Epoch || v.Index <= was.Index) {
			k.t.Fatalf("%s: shard %d went back from view %d to view %d", m.name, i, was.Index, v.Index)
		}
	}
	if first := k.byIndex[v.Index]; first == nil {
		k.byIndex[v.Index] = v
		k.checkView(v)
	} else if len(v.Nodes) < 20 && !reflect.DeepEqual(first, v) {
		k.t.Fatalf("%s has another view %d:\n%+v\n%+v", m.name, v.Index, first, v)
	}
	if k.newest == nil || v.Index > k.newest.Index {
		if k.newest != nil && !k.forked {
			k.checkStep(k.newest, v)
		}
		k.newest = v
	}
}

func (k *checker) checkView(v *cluster.View) {
	for i, s := range v.Shards {
		bad := func(what string) { k.t.Fatalf("view %d, shard %d %+v: %s", v.Index, i, s, what) }
		var seats []byte
		for j, m := range s.Members {
			seats = fmt.Append(seats, m.Node, m.Wants, m.Away, v.Node(m.Node).Incarnation, ";")
			if m.Has > m.Wants || s.Member(m.Node) != &s.Members[j] || slices.Contains(s.Former, m.Node) {
				bad("impossible seat")
			}
		}
		key := [2]uint64{uint64(i), s.Epoch}
		switch first, known := k.seats[key]; {
		case known && first != string(seats):
			bad("the epoch had the members " + first)
		case len(s.Members) < 2:
			bad("too few members")
		case !s.Members[0].Trusted() && slices.ContainsFunc(s.Members, func(m cluster.Member) bool { return m.Trusted() && !m.Away }):
			bad("the home is not trusted, and another member is")
		}
		k.seats[key] = string(seats)
	}
}

func (k *checker) checkStep(old, v *cluster.View) {
	kept := cluster.View{Rules: old.Rules}
	kept.EraseRules(k.freed)
	if old.Cluster != v.Cluster && old.Cluster != v.Predecessor || !slices.Equal(old.Rules, v.Rules[:min(len(old.Rules), len(v.Rules))]) && !slices.Equal(kept.Rules, v.Rules) {
		k.t.Fatalf("view %d does not descend from view %d", v.Index, old.Index)
	}
	for _, n := range v.Nodes {
		if n.State == cluster.Down && old.Node(n.ID).Working() {
			k.deaths++
		}
	}
	for i, s := range v.Shards {
		was := old.Shards[i]
		bad := func(what string) { k.t.Fatalf("view %d, shard %d: %s\n%+v\n%+v", v.Index, i, what, was, s) }
		if s.Epoch < was.Epoch {
			bad("the epoch went back")
		}
		if v.Index != old.Index+1 || was.Mode == cluster.Fresh {
			continue
		}
		for _, m := range s.Members {
			before := was.Member(m.Node)
			switch {
			case before == nil && m.Has != cluster.Nothing && !slices.Contains(was.Former, m.Node):
				bad("a new member has data")
			case before != nil && old.Node(m.Node).Incarnation != v.Node(m.Node).Incarnation && m.Trusted():
				bad("a restarted member is trusted")
			}
		}
		if s.Epoch != was.Epoch && was.Mode == cluster.Normal && s.Resets == was.Resets && len(was.Present().Acceptors) >= 2 && len(s.Past) == 0 {
			bad("an epoch ended, and need not be sealed")
		}
	}
}

// checkBalance requires even shares, fixed triples, and the right number of voters.
func (w *world) checkBalance() {
	w.t.Helper()
	homes, peers := map[cluster.NodeID]int{}, map[cluster.NodeID]string{}
	for _, s := range w.newest.Shards {
		homes[s.Home()]++
		if p := fmt.Sprint(s.Members); peers[s.Home()] == "" {
			peers[s.Home()] = p
		} else if peers[s.Home()] != p {
			w.t.Fatalf("home %d has the members %s and %s", s.Home(), p, peers[s.Home()])
		}
	}
	holders := slices.DeleteFunc(w.alive(), func(m *machine) bool { return !m.holds })
	share := w.shards / len(holders)
	for _, m := range w.alive() {
		if n := homes[m.Self()]; m.holds && (n < share || n > share+1) || !m.holds && n > 0 {
			w.t.Fatalf("%s is the home of %d shards, and an even share is %d", m.name, n, share)
		}
	}
	want := 3
	keepsItsVote := func(n cluster.Node) bool { return n.Voter && n.State == cluster.Down }
	if len(w.alive()) >= 5 || len(w.alive()) == 4 && slices.ContainsFunc(w.newest.Nodes, keepsItsVote) {
		want = 5
	}
	if got := len(w.voters()); got != want || len(holders) >= 3 && w.newest.UnderReplicated() != 0 {
		w.t.Fatalf("%d voters, want %d; %d shards under-replicated", got, want, w.newest.UnderReplicated())
	}
}
