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
	// whole is the last query that left no row out.
	whole look
}

// look is a query for rows. One that did not show a row proves a later commit only on the same primary.
type look struct {
	// sentAt is no later than the moment from which the database counts the rows' ages.
	sentAt time.Time
	// primary names the server's run and its outbox, and is empty for a standby.
	primary string
}

// primaryName selects a look's primary.
const primaryName = `SELECT CASE WHEN pg_is_in_recovery() THEN '' ELSE concat_ws(' ',
	extract(epoch FROM pg_postmaster_start_time()), current_database(), to_regclass('rove.outbox')::oid) END`

// date is due for the rows of a step. Its latest query is whole if it has asked for all rows that are not under way.
func (s *sightings) date(rows []row, latest look, whole bool) {
	if s.spans == nil || len(s.spans) > maxSightings {
		*s = sightings{spans: map[[sha256.Size]byte]span{}}
	}
	now, size := time.Now(), 0
	for i := range rows {
		r := &rows[i]
		known, seen := s.spans[r.digest]
		if size += r.size; !seen {
			known = span{r.look.sentAt.Add(-time.Duration(r.SinceWritten * float64(time.Second))), now}
			if r.look.primary == s.whole.primary && known.from.Before(s.whole.sentAt) {
				known.from = s.whole.sentAt
			}
		}
		r.committed, s.spans[r.digest] = known, known
	}
	if whole && latest.primary != "" && len(rows) < batchRows && size < batchBytes {
		s.whole = latest
	}
}
