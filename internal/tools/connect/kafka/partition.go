package kafka

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"rove.example/rove/internal/model/cluster"
)

// partition is one spell of reading a partition. A new assignment makes a new one, so nothing of an earlier spell is committed.
//
// It keeps one invariant: a record is read without doubt only if this cluster has been sent every earlier one under this mapping,
// or the keys that may lack one have ended. See journal/cursors-in-the-cluster.md.
type partition struct {
	log   partitionLog
	now   func() time.Time
	broke func(offset int64, cause string, lost int64)

	// Only the goroutine that reads uses these.
	next    int64  // the offset that should come next
	process string // the sources of its events, without the offset
	markers markers
	era     uint64 // differs for each spell, and after each break
	track   uint64 // of its batches

	// Only a commit uses these. They are what the cluster has, and the metadata that the brokers have.
	stored    cluster.Cursor
	committed string

	// The goroutine that reads needs mu only to change the cursor, and leaves its Offset and Ahead alone.
	mu sync.Mutex
	cursor
	trails map[string]*trail // by an entity's name in Ahead
}

func newPartition(log partitionLog, broke func(offset int64, cause string, lost int64)) *partition {
	return &partition{log: log, now: time.Now, broke: broke, era: rand.Uint64(), track: rand.Uint64() | 1, trails: map[string]*trail{}}
}

// reach goes on to an offset, in a log that starts at another. If whole is set, each that it skips must be an aborted record's.
func (p *partition) reach(ctx context.Context, offset, logStart int64, whole bool) error {
	if deleted := min(offset, logStart) - p.next; deleted > 0 {
		if p.next == 0 {
			p.noteBreak("its earliest records are gone", 0)
		} else {
			p.noteBreak("the broker deleted records before they were read", deleted)
		}
		p.next = offset
	}
	for whole && p.next < offset {
		skipped, err := p.log.from(ctx, p.next)
		if err != nil {
			return err
		}
		if len(skipped) == 0 || skipped[0].Offset != p.next {
			p.noteBreak("records are missing, as after compaction", 0)
			break
		}
		for ; len(skipped) > 0 && skipped[0].Offset == p.next; skipped = skipped[1:] {
			p.next++
		}
	}
	p.next = offset
	return nil
}

func (p *partition) noteBreak(cause string, lost int64) {
	p.broke(p.next, cause, lost)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.BrokeAt, p.HealedAt, p.era = p.now().Unix(), nil, rand.Uint64()
}

func (p *partition) outlived(at time.Time, keyLife time.Duration) bool {
	return at.Sub(time.Unix(p.BrokeAt+1, 0)) >= keyLife
}

// heal takes note that all records from an offset on were written after a time.
func (p *partition) heal(end int64, at time.Time, keyLife time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.BrokeAt != 0 && p.HealedAt == nil && p.outlived(at, keyLife) {
		p.HealedAt = &end
	}
}

// inDoubt reports whether a record's key may be from before a break. That depends on when it was written, and not on when it is read.
func (p *partition) inDoubt(r *kgo.Record, keyLife time.Duration) bool {
	return p.BrokeAt != 0 && (p.HealedAt == nil || r.Offset < *p.HealedAt || !p.outlived(p.now(), keyLife))
}

// isSettled reports whether all producers knew of all partitions by a record's time. Until then, one key's records can go to two.
func (p *partition) isSettled(r *kgo.Record) bool {
	const producersLearn = 15 * time.Minute // three times as long as they keep metadata by default
	return p.GrewAt == 0 || r.Timestamp.Sub(time.Unix(p.GrewAt, 0)) > producersLearn
}

// sent notes that a batch has all events of the mapping's entities up to a record.
func (p *partition) sent(entities map[string]string, doneOf func(entity string) <-chan struct{}, last *kgo.Record) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.pass(last)
	for entity, name := range entities {
		t := p.trails[name]
		if t == nil {
			t = &trail{offset: p.Offset}
			p.trails[name] = t
		}
		t.marks = append(t.marks, mark{doneOf(entity), last.Offset + 1})
	}
}

// progress returns the cursor as it is now.
func (p *partition) progress() *cursor {
	p.mu.Lock()
	defer p.mu.Unlock()
	ahead := map[string]int64{}
	maps.Copy(ahead, p.Ahead)
	var offsets []int64
	for entity, t := range p.trails {
		t.advance()
		offsets, ahead[entity] = append(offsets, t.offset), max(ahead[entity], t.offset)
	}
	if len(offsets) > 0 {
		p.Offset = slices.Min(offsets)
	}
	maps.DeleteFunc(ahead, func(_ string, offset int64) bool { return offset <= p.Offset })
	c := p.cursor
	c.Landmarks, c.Ahead = slices.Clone(c.Landmarks), ahead
	return &c
}
