package kafka

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"rove.example/rove/internal/tools/connect/mapping"
)

// origin is all that is known of a partition's earlier readers.
type origin struct {
	// own is its cursor, or nil, and others has those of all partitions of any topic with the name.
	own    *cursor
	others []*cursor
	// moved is an offset to which something other than a connector has set the group, or nil.
	moved *int64
	// remadeAt is the Unix time at which an announcement last showed the topic to be made anew, or 0.
	remadeAt int64
	// growth is what the topic showed at its first reading.
	growth growth
	// forgotten says that the cluster has read the topic before, and has given up those cursors.
	forgotten bool
	// untracked says that a connector from before the cluster kept cursors has left only the group's offset, and no word of its mapping.
	untracked bool
}

const (
	causeRemade     = "the topic was made anew"
	causeGrown      = "the topic has more partitions than before"
	causeWasSmaller = "its keys show that it had fewer partitions"
	causeOld        = "its earliest records are gone"
)

// resume finds where to go on with a topic of some shape under a mapping. Whatever differs from the cursor is a break.
func (p *partition) resume(ctx context.Context, from origin, now shape, m *mapping.Mapping) error {
	switch {
	case from.own != nil && from.own.Topic == now.Topic:
		p.cursor, from.others = *from.own, []*cursor{from.own}
		p.Landmarks, p.Ahead = slices.Clone(p.Landmarks), m.RenameEntities(p.Ahead)
	case from.growth == grown:
		p.grow(causeWasSmaller)
	case from.growth == maybeGrown:
		p.GrewAt = p.now().Unix()
	}
	p.BrokeAt, p.LostAt = max(p.BrokeAt, from.remadeAt), max(p.LostAt, from.remadeAt)
	for _, other := range from.others { // a partition with no cursor may be a new one, whose keys had records in the others
		p.BrokeAt, p.GrewAt = max(p.BrokeAt, other.BrokeAt), max(p.GrewAt, other.GrewAt)
		if other.Topic != now.Topic {
			p.noteBreak(p.Offset, causeRemade, 0)
		} else if other.Partitions != now.Partitions {
			p.grow(causeGrown)
		}
	}
	remapped := p.Mapping != m.Digest && p.reached() > 0 || from.forgotten && from.own == nil
	if remapped || (p.BrokeAt != 0 || len(p.Later) > 0) && from.moved != nil && *from.moved < p.Offset {
		end, err := p.log.end(ctx)
		if err != nil {
			return err
		}
		p.Patchy = end
	}
	if err := p.rename(ctx, m.Namings(), from.untracked || from.own != nil && from.own.Topic == now.Topic); err != nil {
		return err
	}
	if remapped {
		p.noteBreak(p.Offset, "its earlier records were read under another mapping, or one that is forgotten", 0)
	}
	if from.moved != nil && *from.moved != p.Offset {
		if *from.moved < p.Offset {
			p.Ahead = nil
		}
		if p.Offset = *from.moved; p.Offset > 0 {
			p.noteBreak(p.Offset, "something else has set the group's offset", 0)
		}
	}
	err := p.findPlace(ctx)
	p.shape, p.Mapping = now, m.Digest
	p.reader.Begin(&p.Cursor, m.Entities())
	return err
}

// rename leaves their identities to the records that an earlier reader, if there was one, may have sent.
func (p *partition) rename(ctx context.Context, namings map[string]string, wasRead bool) error {
	if wasRead && !maps.Equal(p.Current, namings) {
		start, err := p.log.start(ctx)
		if err != nil {
			return err
		}
		end, err := p.log.end(ctx)
		if err != nil {
			return err
		}
		p.Rename(namings, start, end)
	}
	p.Current, p.namings = namings, map[string]*mapping.Mapping{"": {}}
	for _, f := range p.Former {
		if p.namings[f.Naming] == nil {
			parsed, err := mapping.Parse(f.Naming, inputNames)
			if err != nil {
				return fmt.Errorf("some records have an id or seq that this connector can't read: %w", err)
			}
			p.namings[f.Naming] = parsed
		}
	}
	return nil
}

// open follows resume, with the leader's epoch after that. If the last reader was killed, nobody knows how far it sent,
// so an election since then may have taken such records from a fragile log.
func (p *partition) open(epoch int32, fragile bool) {
	if fragile && p.OpenIn != nil && *p.OpenIn != epoch {
		p.Rewritten = max(p.Rewritten, p.foundEnd)
		p.noteBreak(p.Offset, "its reader was killed, and a new leader may lack the last records that it sent; min.insync.replicas=2 rules that out", 0)
	}
	if p.OpenIn = nil; fragile {
		p.OpenIn = &epoch
	}
}

func (p *partition) grow(cause string) {
	p.GrewAt = p.now().Unix()
	p.noteBreak(p.Offset, cause, 0)
}

// findPlace goes back to the last landmark that stands, if the log has lost a later one.
func (p *partition) findPlace(ctx context.Context) error {
	all := len(p.Landmarks)
	for len(p.Landmarks) > 0 {
		stands, err := p.stands(ctx)
		if err != nil {
			return err
		} else if stands {
			break
		}
		p.Landmarks = p.Landmarks[:len(p.Landmarks)-1]
	}
	end, err := p.log.end(ctx)
	if err != nil {
		return err
	}
	if len(p.Landmarks) < all || end < p.Offset {
		p.Offset, p.Rewritten = min(p.Offset, p.reached()), end
		for entity, offset := range p.Ahead {
			p.Ahead[entity] = min(offset, p.reached())
		}
		p.noteBreak(p.Offset, "the broker has lost the end of its log", 0)
	}
	sentTo := p.Offset
	if p.OpenIn != nil {
		sentTo, p.foundEnd = end, end
	}
	if sentTo <= p.reached() {
		return nil
	}
	last, err := p.log.at(ctx, sentTo-1)
	if last != nil {
		p.pass(last)
	}
	return err
}

// stands reports whether the log is still the one that had the furthest landmark. One that has deleted or compacted it may be.
func (p *partition) stands(ctx context.Context) (bool, error) {
	if len(p.Landmarks) == 0 {
		return true, nil
	}
	return p.has(ctx, p.Landmarks[len(p.Landmarks)-1])
}

func (p *partition) has(ctx context.Context, l landmark) (bool, error) {
	record, err := p.log.at(ctx, l.Offset)
	if err != nil || record != nil {
		return err == nil && landmarkOf(record) == l, err
	}
	end, err := p.log.end(ctx)
	return end > l.Offset, err
}
