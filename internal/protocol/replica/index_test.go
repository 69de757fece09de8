package replica

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replication"
)

// slowKeys leaves it to the test when a read of keys is done.
type slowKeys struct {
	mapDisk
	last *disk.Keys
}

func (d *slowKeys) Retire(space disk.Space, key string, _ int, value []byte) {
	d.Put(space, key, value)
}

func (d *slowKeys) Delete(space disk.Space, key string) {
	delete(d.values, disk.Key{Space: space, Name: key})
}

func (d *slowKeys) FetchKeys(space disk.Space, from string, most int) *disk.Keys {
	k := &disk.Keys{}
	d.Scan(space, from, func(key string, _ []byte) bool {
		k.Found = append(k.Found, key)
		return true
	})
	if d.last = k; len(k.Found) > most {
		k.Found, k.Next = k.Found[:most], k.Found[most]
	}
	return k
}

// The disk begins as an earlier release left it, so the index is built while the monitors change.
func TestTheFrontHasExactlyTheFirstDeadlines(t *testing.T) {
	const keys = 400
	random, d := rand.New(rand.NewPCG(1, 1)), &slowKeys{mapDisk: mapDisk{values: map[disk.Key][]byte{}}}
	r, now := New(&Disk{Disk: d}, 0), time.Second
	write := func(name string) {
		h := Header{Version: 1, Rules: 1 + random.Uint64N(3), Flags: peerproto.Ended}
		if random.IntN(4) > 0 {
			h.Deadline = now + time.Duration(random.IntN(15_000))*time.Millisecond
		}
		r.reindex(name, &Listing{}, &h)
		d.Put(r.monitors, name, appendValue(nil, nil, h.Append(nil)))
	}
	anyKey := func() string { return string(cluster.AppendKey(nil, "job", fmt.Sprint(random.IntN(keys)))) }
	for range keys {
		write(anyKey())
	}
	r.dropIndex("\x00")

	fired := 0
	for step := range 2000 {
		now += 20 * time.Millisecond
		if !r.Indexed() {
			r.BuildIndex(2)
		}
		if step%97 == 0 {
			r.loadIndex(new(codec.NewReader(r.index.append(nil))))
		}
		r.AdvanceFront(now, 4+step/500*50)
		d.last.Done = d.last.Done || random.IntN(3) == 0
		write(anyKey())
		f := r.Front()
		for ; len(f.Timers) > 0 && f.Earliest() <= now; fired++ {
			write(f.Timers[0].Key())
		}
		var want, got []string
		for name, rec := range r.Monitors("") {
			if row := string(appendRow(nil, rec.Deadline, name)); rec.Deadline != 0 && row < f.end && r.index.covers(name) {
				want = append(want, row)
			}
		}
		for _, timer := range f.Timers {
			got = append(got, timer.row)
		}
		if slices.Sort(want); !slices.Equal(got, want) || len(got) > f.most {
			t.Fatalf("at step %d the front has %q, not %q", step, got, want)
		}
	}
	if late := now - r.Front().Earliest(); fired < keys || late > time.Second {
		t.Errorf("%d deadlines have fired, and the next is %v late", fired, late)
	}
}

// An earlier release has copied the shard since its last checkpoint, so no saved field asks for an index to be built.
func TestTheReplayOfAnOldCopyIndexesEveryMonitorOnce(t *testing.T) {
	for _, chunks := range []int{1, 3} {
		r := New(&Disk{Disk: &slowKeys{mapDisk: mapDisk{values: map[disk.Key][]byte{}}}}, 0)
		r.Log = &replication.Group{}
		for _, role := range []cluster.Level{cluster.Keys, cluster.States} {
			r.Join(role, 0, false)
			var want, got []string
			for i := range chunks {
				name, next := string(cluster.AppendKey(nil, "job", fmt.Sprint(i))), "more"
				if want = append(want, name); i == chunks-1 {
					next = ""
				}
				value := appendValue(nil, nil, (&Header{Version: 1, Deadline: time.Hour}).Append(nil))
				record := append(codec.Bytes(codec.Bytes([]byte{recordOldChunk}, ""), next), 0, 0)
				if err := r.Redo(new(codec.NewReader(codec.Bytes(record, appendItem(nil, monitorsLetter, name, value))))); err != nil {
					t.Fatal(err)
				}
			}
			for _, name := range r.Unfinished("") {
				got = append(got, name)
			}
			if r.Has != role || !slices.Equal(got, want) || r.Counts()[0].All() != uint64(chunks) {
				t.Errorf("a copy of %v leaves %v, with %q in the index, not %q, and the counts %v", role, r.Has, got, want, r.Counts())
			}
		}
	}
}
