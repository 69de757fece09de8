package consensus

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

var base = Mark{Term: 2, Index: 10}

// logOf has one entry after base for each term.
func logOf(terms ...uint64) Log {
	l := Log{Term: 3, Base: base, Commit: base.Index}
	for i, term := range terms {
		l.Entries = append(l.Entries, &pb.Entry{Term: new(term), Index: new(base.Index + 1 + uint64(i))})
	}
	return l
}

func TestCompare(t *testing.T) {
	var (
		empty    = Disk{}
		short    = Disk{Kept: true, Log: logOf(2, 2)}
		newest   = Disk{Kept: true, Log: logOf(3)}
		follower = Disk{Kept: true, Live: true, Led: true, Log: logOf(3)}
		leader   = Disk{Kept: true, Live: true, Led: true, Leads: true, Log: logOf(3)}
	)
	for _, test := range []struct {
		name   string
		voters int
		disks  []Disk
		want   Certainty
		term   uint64
	}{
		{"a working group is not disturbed", 3, []Disk{empty, follower, leader}, Sure, 3},
		{"a power cut", 3, []Disk{short, newest, empty}, Sure, 4},
		{"one of five is away", 5, []Disk{short, short, short, newest}, Likely, 4},
		{"two of five are away", 5, []Disk{short, short, newest}, Unknown, 4},
		{"one of five is away, and one empty", 5, []Disk{empty, follower, follower, leader}, Sure, 3},
		{"two of five are empty", 5, []Disk{empty, empty, follower, follower, leader}, Sure, 3},
		{"one of three is away", 3, []Disk{short, newest}, Unknown, 4},
		{"one of three is away, and one runs", 3, []Disk{short, follower}, Unknown, 4},
		{"one of four is away", 4, []Disk{empty, follower, leader}, Likely, 3},
		{"both of two", 2, []Disk{empty, newest}, Sure, 4},
		{"the leader has not answered", 5, []Disk{short, follower, follower, follower}, Sure, 4},
		{"one is away and one empty", 3, []Disk{empty, leader}, Unknown, 3},
		{"most are empty", 3, []Disk{empty, empty, newest}, Unknown, 4},
	} {
		got, certainty := Newest(7, base, test.disks), Weigh(test.voters, test.disks)
		if certainty != test.want || got.Term != test.term || got.Vote != 7 || got.Last() != newest.Log.Last() {
			t.Errorf("%s: certainty %d, log %+v", test.name, certainty, got)
		}
	}
}

func TestRebaseKeepsOnlyDescendants(t *testing.T) {
	l := logOf(2, 3, 3)
	if got := l.Rebase(Mark{Term: 3, Index: 12}); len(got.Entries) != 1 || got.Last() != l.Last() {
		t.Errorf("on its own entry: %+v", got)
	}
	if got := l.Rebase(Mark{Term: 4, Index: 12}); len(got.Entries) != 0 || got.Term != 4 || got.Commit != 12 {
		t.Errorf("on another leader's entry: %+v", got)
	}
}
