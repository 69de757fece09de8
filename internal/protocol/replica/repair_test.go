package replica

import (
	"fmt"
	"testing"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/replication"
)

// stillMachine takes no notice of its log.
type stillMachine struct{ replication.Machine }

func (stillMachine) Appended([]byte) {}

// A repair keeps its question while the answers are written into the log.
func TestTheKeysMissingInTheTailOutliveARewrite(t *testing.T) {
	r, node := New(&Disk{Disk: mapDisk{values: map[disk.Key][]byte{}}}, 0), replication.NewNode(replication.Config{})
	r.Log = node.NewGroup(0, stillMachine{})
	record := []byte{0, 1, 0, 0, 0, 0, 0, 0} // uncommitted entries, from the log's start
	const keys = 20
	for i := range keys {
		e := (&Entry{Op: Write, Key: fmt.Sprint("key ", i), Header: (&Header{Version: 1}).Append(nil)}).Append(nil)
		record = append(codec.Uint(record, len(e)+1), e...)
	}
	if err := node.Replay(record, func(int) *replication.Group { return r.Log }); err != nil {
		t.Fatal(err)
	}
	missing := r.MissingInTail()
	e := r.Entry(0)
	e.Data = []byte("state")
	r.Log.Rewrite(1, e.Append(nil))
	for i := range keys {
		if want := fmt.Sprint("key ", i); missing[i].Key != want {
			t.Fatalf("%q has become %q", want, missing[i].Key)
		}
	}
}

// applyingMachine changes the tables by its log.
type applyingMachine struct {
	stillMachine
	r *Replica
}

func (m applyingMachine) Apply(index uint64, encoded []byte) {
	m.r.ApplyEntry(index, encoded, new(Entry), new(Header))
}

// splicingDisk can store a change to a value.
type splicingDisk struct{ mapDisk }

func (d splicingDisk) Splice(space disk.Space, key string, keep int, rest []byte) {
	d.Put(space, key, append(d.Get(space, key)[:keep:keep], rest...))
}

// A witness keeps no state that it applies, so a change that builds on one has none from then on. An earlier repair may have read it before that.
func TestAStateIsMissingOnceAWitnessHasAppliedWhatItBuildsOn(t *testing.T) {
	for wants, lacks := range map[cluster.Level]int{cluster.Keys: 1, cluster.States: 0} {
		r, node := New(&Disk{Disk: splicingDisk{mapDisk{values: map[disk.Key][]byte{}}}}, 0), replication.NewNode(replication.Config{})
		r.Log, r.Wants = node.NewGroup(0, applyingMachine{r: r}), wants
		replay := func(record []byte) {
			if err := node.Replay(record, func(int) *replication.Group { return r.Log }); err != nil {
				t.Fatal(err)
			}
		}
		record := []byte{0, 1, 0, 0, 0, 0, 0, 0} // uncommitted entries, from the log's start
		for i, e := range []Entry{{Data: []byte("whole")}, {Keep: 5, Data: []byte("more")}} {
			e.Op, e.Key, e.Header = Write, "key", (&Header{Version: uint64(i + 1)}).Append(nil)
			record = append(codec.Uint(record, len(e.Append(nil))+1), e.Append(nil)...)
		}
		if replay(record); len(r.MissingInTail()) > 0 {
			t.Fatal("a state is missing that the log has")
		}
		replay([]byte{0, 1, 0, 1, 1, 0, 0, 0}) // the first is committed
		if r.Applied() != 1 || len(r.MissingInTail()) != lacks {
			t.Errorf("at level %d, these are missing: %v", wants, r.MissingInTail())
		}
	}
}
