package cluster

import "testing"

func TestADownNodeIsAwaitedWhileItRestartsOrHasASeat(t *testing.T) {
	const seated, spare = 1, 2
	v := View{Shards: []Shard{{}, {Members: []Member{{Node: seated, Wants: Keys}, {Node: spare, Wants: Nothing}}}}}
	for name, c := range map[string]struct {
		Node
		want bool
	}{
		"crashed":    {Node{ID: seated, State: Down, Holds: true}, true},
		"restarting": {Node{ID: 3, State: Down, Restarting: true}, true},
		"replaced":   {Node{ID: spare, State: Down, Holds: true}, false},
		"removed":    {Node{ID: seated, State: Down, Holds: true, Restarting: true, Removed: true}, false},
		"vanished":   {Node{ID: 3, State: Down}, false},
		"up":         {Node{ID: seated, State: Up, Holds: true}, false},
	} {
		if got := v.Awaits(&c.Node); got != c.want {
			t.Errorf("%s: awaited is %v", name, got)
		}
	}
}
