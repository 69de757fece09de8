package outbox

import (
	"crypto/sha256"
	"time"
)

// maxSightings bounds those of rows that another relay has deleted.
const maxSightings = 1 << 18

// sightings has when the relay first read each row that it has not seen acknowledged. That dates a transaction with no seal,
// whose rows say only when they were written, which may be long before their commit.
type sightings map[[sha256.Size]byte]time.Time

// date is due for rows that have just been read.
func (s sightings) date(rows []row) {
	if len(s) > maxSightings {
		clear(s)
	}
	now := time.Now()
	for i := range rows {
		r := &rows[i]
		if r.SinceCommit != nil {
			r.emitted = now.Add(-time.Duration(*r.SinceCommit * float64(time.Second)))
		} else if r.emitted = s[r.digest]; r.emitted.IsZero() {
			r.emitted, s[r.digest] = now, now
		}
	}
}
