package delivery

import "fmt"

// siding takes the events of an entity with no rules out of the others' way. They return in their order once it has rules.
type siding struct {
	spool
	refused bool
	// batch is that of all its events, and holds open the first batch of each of their tracks.
	batch  *Batch
	tracks map[uint64]bool
}

// noteRules takes note of whether the cluster has rules for an event that it has answered.
func (s *Sender) noteRules(it *item, refused bool) {
	if d := s.sidings[it.Entity]; d != nil {
		d.refused = refused
	} else if refused && it.batch.Track != 0 {
		s.sidings[it.Entity] = &siding{spool: spool{dir: s.SpoolDir}, refused: true, batch: &Batch{Track: it.batch.Track, left: 1, done: make(chan struct{})}, tracks: map[uint64]bool{}}
	}
}

func (d *siding) divert(it *item) {
	from := it.batch
	it.batch = d.batch
	d.batch.left++
	if d.add(it); d.tracks[from.Track] {
		from.finishOne()
	} else {
		d.tracks[from.Track], d.batch.holds = true, append(d.batch.holds, from)
	}
}

// hasRoom leaves out the events that an entity had in memory when it was refused, since no more join them.
func (s *Sender) hasRoom() bool {
	bytes := s.held.bytes
	for entity, d := range s.sidings {
		if bytes += d.tailBytes; d.refused {
			bytes -= s.heldOf[entity]
		}
	}
	return bytes < heldBytes
}

func (s *Sender) flushSidings() {
	for _, d := range s.sidings {
		if err := d.flush(); err != nil {
			s.failures.Do(func() {
				s.log.Warn("events with no rules can't wait on disk, so their source may have to wait", "cause", err)
			})
		}
	}
}

// drainSidings takes back as many events as have rules and room.
func (s *Sender) drainSidings() error {
	for entity, d := range s.sidings {
		for !d.refused && !d.empty() && s.heldOf[entity] < heldBytes {
			items, err := d.take()
			if err != nil {
				return fmt.Errorf("%w: %w", ErrStartOver, err)
			}
			s.diverted -= len(items)
			for _, it := range items {
				it.batch = d.batch
				s.enqueue(it)
			}
		}
		if !d.refused && d.empty() {
			d.close()
			d.batch.finishOne()
			delete(s.sidings, entity)
		}
	}
	return nil
}

func (s *Sender) closeSidings() {
	for _, d := range s.sidings {
		d.close()
	}
}
