package replica

import (
	"fmt"
	"testing"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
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
