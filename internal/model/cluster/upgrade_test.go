package cluster

import "testing"

func TestOldestReleaseIsReadFromIncarnations(t *testing.T) {
	v := &View{}
	for _, c := range []struct {
		incarnation uint64
		want        Release
	}{{NewIncarnation(0x9e3779b97f4a7c15), FourthRelease}, {0x7a31c5e37f4a7c15, ThirdRelease}, {0x7a3179b97f4a7c15, SecondRelease}, {0x9e3779b97f4a7c15, FirstRelease}} {
		if v.Nodes = append(v.Nodes, Node{Incarnation: c.incarnation, State: Down}); v.OldestRelease() != c.want {
			t.Errorf("with %x: got release %d, want %d", c.incarnation, v.OldestRelease(), c.want)
		}
	}
}

// The second release looks at the top 16 bits, and turns away a process that has others.
func TestTheSecondReleaseAdmitsThisOne(t *testing.T) {
	if got := NewIncarnation(^uint64(0)) >> 48; got != 0x7a31 {
		t.Errorf("the tag is %x", got)
	}
}
