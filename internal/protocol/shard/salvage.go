package shard

import (
	"bytes"
	"slices"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

// Salvage visits every monitor on the disk, in its logs and older copies too, until visit fails. It is for a process that
// will never work, since it sets all tables aside. A key comes once for each copy that has it.
func (s *Set) Salvage(visit func(*request.Salvaged) error) error {
	for shard := range cluster.MaxShards {
		if shard < len(s.seats) && s.seats[shard] != nil {
			s.seats[shard].replica.SetAside()
		}
		for _, tables := range s.disk.Asides(shard) {
			if err := salvageTables(tables, visit); err != nil {
				return err
			}
		}
	}
	return nil
}

func salvageTables(tables *replica.Aside, visit func(*request.Salvaged) error) error {
	const perScan = 1024
	extent := tables.Extent()
	for from, more := "", true; more; {
		var monitors replica.Headers
		for monitors, more = tables.Monitors(from, perScan); !monitors.Empty(); {
			name, rec := monitors.Pop()
			name, from = own(name), name+"\x00"
			m := request.Salvaged{Open: !rec.Finished()}
			if m.Entity, m.Key = cluster.SplitKey(name); m.Entity == event.NotesEntity {
				continue
			}
			var batches []replica.Batch
			for index := rec.LastVerdict; index != 0; {
				b := tables.Batch(index)
				batches, index = append(batches, replica.Batch{Index: index, Verdicts: bytes.Clone(b.Verdicts)}), b.Previous
			}
			for _, batch := range slices.Backward(batches) {
				for v := range peerproto.Verdicts(name, batch.Verdicts) {
					if v.Outcome == verdict.Satisfied && extent.IsUndecided(batch.Index) {
						m.Undecided = append(m.Undecided, v)
					} else {
						m.Verdicts = append(m.Verdicts, v)
					}
				}
			}
			if err := visit(&m); err != nil {
				return err
			}
		}
	}
	return nil
}
