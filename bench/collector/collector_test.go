package main

import (
	"testing"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/verify/kestrel"
)

// slowDisk syncs only while it is allowed to.
type slowDisk struct {
	disk.Disk
	tables          [2]map[string][]byte
	written, synced disk.Position
}

func (d *slowDisk) AppendWAL([]byte) disk.Position {
	d.written++
	return d.written
}
func (d *slowDisk) Get(s disk.Space, key string) []byte { return d.tables[s][key] }
func (d *slowDisk) Put(s disk.Space, key string, value []byte) {
	d.tables[s][string(codec.Unview(key))] = value
}

type countingSink struct {
	request.Unpaced
	acked int
}

func (s *countingSink) Done(int, request.Result) { s.acked++ }

// The comparison is fair only if the collector waits for as many disks as rove promises.
func TestAcknowledgesAfterTwoDisksAndPublishesAfterThree(t *testing.T) {
	set, err := rules.Parse([]byte(kestrel.ReleaseOrderRules))
	if err != nil {
		t.Fatal(err)
	}
	for _, copyEvents := range []bool{false, true} {
		for stuck := range 3 {
			var nodes [3]*collector
			var disks [3]*slowDisk
			var sink countingSink
			published := 0
			for i := range nodes {
				disks[i] = &slowDisk{tables: [2]map[string][]byte{{}, {}}}
				nodes[i] = newCollector(i, len(nodes), copyEvents, set, disks[i], func([]byte) { published++ })
			}
			settle := func(stuck int) {
				for turn := range 30 {
					i := turn % len(nodes)
					if i != stuck {
						disks[i].synced = disks[i].written
					}
					err := nodes[i].endIteration(disks[i].synced, func(to int, frame []byte) {
						if err := nodes[to].receive(frame); err != nil {
							t.Fatal(err)
						}
					})
					if err != nil {
						t.Fatal(err)
					}
				}
			}
			e := event.Event{Entity: kestrel.Entity, Key: "P1", Type: "released", ID: event.ID{Source: "depot", Seq: 1}}
			nodes[0].submit(request.Batch{Events: []event.Event{e}, Sink: &sink})

			settle(stuck)
			holds := len(disks[stuck].tables[states]) > 0
			if published != 0 || holds != (sink.acked == 0) {
				t.Errorf("disk %d is stuck (a holder: %t), yet %d acknowledged and %d published", stuck, holds, sink.acked, published)
			}
			settle(-1)
			if sink.acked != 1 || published != 1 {
				t.Errorf("with all disks well, %d acknowledged and %d published", sink.acked, published)
			}
		}
	}
}
