package outbox

import (
	"crypto/sha256"
	"time"
)

// maxSightings bounds those of rows that another relay has deleted.
const maxSightings = 1 << 18

// span is when a transaction may have committed. The database keeps no such time, and a commit can come long after the last write.
type span struct{ from, to time.Time }

// sightings has that for each row which the relay has read and not seen acknowledged.
type sightings struct {
	spans map[[sha256.Size]byte]span
	// lookedAt is when the last query began that left no row out.
	lookedAt time.Time
}

// date is due for the rows of a query that began at a time. It is whole if it has asked for all rows that are not under way.
func (s *sightings) date(rows []row, readAt time.Time, whole bool) {
	if s.spans == nil || len(s.spans) > maxSightings {
		*s = sightings{spans: map[[sha256.Size]byte]span{}}
	}
	now, size := time.Now(), 0
	for i := range rows {
		r := &rows[i]
		known, seen := s.spans[r.digest]
		if size += r.size; !seen {
			known = span{now.Add(-time.Duration(r.SinceWritten * float64(time.Second))), now}
			if known.from.Before(s.lookedAt) {
				known.from = s.lookedAt
			}
		}
		r.committed, s.spans[r.digest] = known, known
	}
	if whole && len(rows) < batchRows && size < batchBytes {
		s.lookedAt = readAt
	}
}
