package kafka

import (
	"encoding/json"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/twmb/franz-go/pkg/kgo"
)

// memo is what a partition's next reader must know. It is committed as the offset's metadata.
type memo struct {
	// Offset is the one that it was committed with. Another means that someone has moved the group.
	Offset int64 `json:"offset"`
	shape
	BrokeAt int64 `json:"broke_at,omitempty"`
	GrewAt  int64 `json:"grew_at,omitempty"`
}

// partition is one spell of reading a partition. A new assignment makes a new one, so nothing of an earlier spell is committed.
type partition struct {
	// Only the goroutine that reads uses these.
	next    int64  // the offset that should come next
	moved   bool   // the offset was committed by something else
	process string // the sources of its events, without the offset
	era     uint64 // differs for each spell, and after each break
	// rereading says that the broker may have lost the end of its log. The record at latest's offset will tell.
	rereading bool
	latest    fingerprint

	mu    sync.Mutex
	shape shape
	// brokeAt is the Unix time at which a break was last found: a place where any key may have had records that gave no event.
	// For as long as keys live, only those that are seen to start after it have a sure past.
	brokeAt int64
	// grewAt is the Unix time at which more partitions were last found.
	grewAt int64
	// marks are the ends of the batches that were sent, oldest first.
	marks []mark
	// acked is where all is acknowledged up to, committed what the broker has, and end the end of the log.
	acked          kgo.EpochOffset
	committed, end int64
}

type mark struct {
	done <-chan struct{}
	end  kgo.EpochOffset
}

// resume starts at a committed offset.
func resume(offset int64, metadata *string) *partition {
	p := &partition{next: offset, committed: offset, acked: kgo.EpochOffset{Offset: offset}, era: rand.Uint64(), latest: fingerprint{epoch: -1}}
	var m memo
	p.moved = metadata == nil || json.Unmarshal([]byte(*metadata), &m) != nil || m.Offset != offset
	p.shape, p.brokeAt, p.grewAt = m.shape, m.BrokeAt, m.GrewAt
	return p
}

// findBreak takes note of the topic's shape, and says why some records don't go on from the earlier ones, or returns "".
func (p *partition) findBreak(fetched *kgo.FetchPartition, now shape) (cause string, lost int64) {
	first := fetched.Records[0].Offset
	p.rereading = p.rereading || first < p.next
	switch {
	case first > 0 && p.next == 0 && fetched.LogStartOffset > 0:
		cause = "its earliest records are gone"
	case first > p.next && fetched.LogStartOffset > p.next:
		cause, lost = "the broker deleted records before they were read", min(first, fetched.LogStartOffset)-p.next
	case p.moved && p.next > 0:
		cause = "something else has set the group's offset"
	case p.shape != now && p.shape != shape{}:
		cause = "the topic has more partitions than before, or was made anew"
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.shape.Topic == now.Topic && p.shape.Partitions < now.Partitions {
		p.grewAt = time.Now().Unix()
	}
	p.moved, p.shape, p.end = false, now, fetched.LastStableOffset
	if cause != "" { // under the same lock, so that no commit has the new shape without the break
		p.breakLocked()
	}
	return cause, lost
}

// diverges reports whether a record shows that the log no longer has all that was read from it.
func (p *partition) diverges(r *kgo.Record) bool {
	if !p.rereading || r.Offset < p.next-1 {
		return false
	}
	p.rereading = false
	return fingerprintOf(r) != p.latest
}

// fingerprint tells a record from any other. Two logs that share a record are alike up to it.
type fingerprint struct {
	offset, time int64
	epoch        int32
	value        uint64
}

func fingerprintOf(r *kgo.Record) fingerprint {
	return fingerprint{r.Offset, r.Timestamp.UnixMilli(), r.LeaderEpoch, xxhash.Sum64(r.Value)}
}

func (p *partition) noteBreak() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.breakLocked()
}

func (p *partition) breakLocked() { p.brokeAt, p.era = time.Now().Unix(), rand.Uint64() }

func (p *partition) inDoubt(keyLife time.Duration) bool {
	return p.brokeAt != 0 && time.Since(time.Unix(p.brokeAt+1, 0)) < keyLife
}

// isSettled reports whether all producers knew of all partitions by a record's time. Until then, one key's records can go to two.
func (p *partition) isSettled(r *kgo.Record) bool {
	const producersLearn = 15 * time.Minute // three times as long as they keep metadata by default
	return p.grewAt == 0 || r.Timestamp.Sub(time.Unix(p.grewAt, 0)) > producersLearn
}

// sent notes that a batch has all events up to a record.
func (p *partition) sent(done <-chan struct{}, last *kgo.Record) {
	if !p.rereading {
		p.next, p.latest = last.Offset+1, fingerprintOf(last)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.marks = append(p.marks, mark{done, kgo.EpochOffset{Epoch: p.latest.epoch, Offset: p.next}})
}

func (m mark) isDone() bool {
	select {
	case <-m.done:
		return true
	default:
		return false
	}
}

// progress returns the offset before which every event is acknowledged, its metadata if it is not yet committed, and the lag.
func (p *partition) progress() (acked kgo.EpochOffset, metadata string, lag int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	// Of several marks in a row that are done only the last counts, so few pile up behind a stalled one.
	kept := p.marks[:0]
	for _, m := range p.marks {
		if len(kept) > 0 && kept[len(kept)-1].isDone() && m.isDone() {
			kept = kept[:len(kept)-1]
		}
		kept = append(kept, m)
	}
	if p.marks = kept; len(kept) > 0 && kept[0].isDone() {
		p.acked = kept[0].end
		p.marks = slices.Delete(kept, 0, 1)
	}
	if p.acked.Offset != p.committed {
		text, _ := json.Marshal(memo{p.acked.Offset, p.shape, p.brokeAt, p.grewAt}) // numbers and a string can't fail
		metadata = string(text)
	}
	return p.acked, metadata, max(p.end-p.acked.Offset, 0)
}

func (p *partition) noteCommit(offset int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.committed = offset
}
