package replica

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/replication"
)

// mapDisk has as much of a disk as setting tables aside needs.
type mapDisk struct {
	disk.Disk
	values map[disk.Key][]byte
}

func (m mapDisk) Get(space disk.Space, key string) []byte {
	return m.values[disk.Key{Space: space, Name: key}]
}

func (m mapDisk) Put(space disk.Space, key string, value []byte) {
	m.values[disk.Key{Space: space, Name: own(key)}] = slices.Clone(value)
}

func (m mapDisk) Clear(space disk.Space) {
	maps.DeleteFunc(m.values, func(key disk.Key, _ []byte) bool { return key.Space == space })
}

func (m mapDisk) Scan(space disk.Space, from string, visit func(string, []byte) bool) {
	var keys []string
	for key := range m.values {
		if key.Space == space && key.Name >= from {
			keys = append(keys, key.Name)
		}
	}
	slices.Sort(keys)
	for _, key := range keys {
		if !visit(key, m.Get(space, key)) {
			return
		}
	}
}

func (mapDisk) Checkpoints() uint64 { return 0 }

func (r *Replica) setAsideUnlogged() {
	next, _ := r.disk.emptyPlace(r.shard)
	r.setAside(next)
}

func TestNoTwoTablesThatAreKeptTogetherShareASpace(t *testing.T) {
	taken := map[disk.Space]bool{}
	for at := range place(placeCount) {
		for _, shard := range []int{0, 1, cluster.MaxShards - 1} {
			for kind := range tableCount {
				space, shared := at.space(shard, kind), at > 0 && at < ringPlaces && kind >= asideTables
				if gotShard, gotKind, ok := splitSpace(space); !ok || gotShard != shard || gotKind != kind || taken[space] != shared || !space.Valid() {
					t.Fatalf("table %d of shard %d in place %d has space %d", kind, shard, at, space)
				}
				taken[space] = true
			}
		}
	}
}

func TestTheRingOfAnEarlierReleaseKeepsItsOrder(t *testing.T) {
	if p := readPlaces([]byte{1, 3}); p.used != 1 || !slices.Equal(p.asides, []asidePlace{{place: 4}, {place: 5}, {place: 0}}) {
		t.Errorf("it reads as %+v", p)
	}
}

func TestMoreResetsThanPlacesLoseNoVerdictThatIsAside(t *testing.T) {
	d := &Disk{Disk: mapDisk{values: map[disk.Key][]byte{}}}
	r := New(d, cluster.MaxShards-1)
	r.Log = &replication.Group{}
	for range 2 {
		var given, offered []string
		for reset := range placeCount + 3 {
			r.Wants = cluster.Keys
			for i, key := range []string{"always", fmt.Sprint("only", reset)} {
				given = append(given, fmt.Sprint(key, "/", reset))
				h := Header{Version: rand.New(rand.NewPCG(uint64(reset), 0)).Uint64(), LastVerdict: uint64(i + 1)}
				d.Put(r.monitors, key, appendValue(nil, nil, h.Append(nil)))
				d.Put(r.batches, batchKey(&d.batchKey, h.LastVerdict), fmt.Append(codec.Uint(codec.Bytes(nil, key), 0), reset))
			}
			r.setAsideUnlogged()
		}
		for len(d.NewAsides()) > 0 {
			a := d.Aside(r.shard)
			for monitors, _ := a.Monitors("", len(given)); !monitors.Empty(); {
				key, rec := monitors.Pop()
				for index := rec.LastVerdict; index != 0; index = a.Batch(index).Previous {
					offered = append(offered, key+"/"+string(a.Batch(index).Verdicts))
				}
			}
			a.Delete()
		}
		slices.Sort(given)
		if slices.Sort(offered); !slices.Equal(offered, given) {
			t.Fatalf("the tables aside have %q of %q", offered, given)
		}
	}
}

// Setting tables aside is one step of the node's only thread, so its work must not grow with them.
func TestASixthResetBeforeAnyHandoverCopiesNothingInOneStep(t *testing.T) {
	const monitors = 2000
	values := map[disk.Key][]byte{}
	r := New(&Disk{Disk: mapDisk{values: values}}, 0)
	r.Log = &replication.Group{}
	for range 200 {
		r.Wants = cluster.Keys
		r.setAsideUnlogged()
	}
	r.Wants = cluster.Keys
	for i := range monitors {
		r.disk.Put(r.monitors, fmt.Sprint(i), appendValue(nil, nil, (&Header{Version: 1}).Append(nil)))
	}
	before := maps.Clone(values)
	r.setAsideUnlogged()
	maps.DeleteFunc(values, func(key disk.Key, _ []byte) bool { return before[key] != nil })
	if len(values) >= monitors {
		t.Errorf("one step wrote %d rows", len(values))
	}
}
