package replica

import (
	"strings"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/model/cluster"
)

// Queue is a part of the index that has no deadlines. A row there is untimed, the queue, an entity, the period of the monitor's last event, and its key.
// Retention may change and differs by entity, so the rows don't say when they are due. But each entity's come in that order.
type Queue uint8

// The queues. Their numbers are stored.
const (
	IdleQueue     Queue = 1 + iota // monitors that have not ended
	EndedQueue                     // those that have, and are not finished
	FinishedQueue                  // those that are
	CutQueue                       // a second row, with no period, for each monitor that has had a cut
)

const periodBytes = 3

// period is long for an idle monitor, so that most of its events leave its row alone.
func (q Queue) period() time.Duration {
	if q == IdleQueue {
		return 4 * time.Hour
	}
	return 4 * time.Minute
}

// Start is before all of the queue's rows.
func (q Queue) Start() string { return untimed + string(rune(q)) }

func appendQueued(b []byte, q Queue, period uint32, name string) []byte {
	entity, key := cluster.SplitKey(name)
	b = codec.Bytes(append(append(b, untimed...), byte(q)), entity)
	return append(append(b, byte(period>>16), byte(period>>8), byte(period)), key...)
}

// Queued is what a queue's row says. It aliases that.
type Queued struct {
	Queue       Queue
	Entity, key string
	// Since is no later than the monitor's Touched.
	Since time.Duration
	// Line begins all rows of that queue and entity.
	Line string
}

// ReadQueued decodes a row.
func ReadQueued(row string) (q Queued) {
	in := codec.NewReader(codec.Unview(row[len(untimed):]))
	q.Queue, q.Entity = Queue(in.Byte()), in.View()
	q.Line = row[:len(row)-in.Len()]
	for range periodBytes {
		q.Since = q.Since<<8 | time.Duration(in.Byte())
	}
	q.Since, q.key = q.Since*q.Queue.period(), codec.View(in.Rest())
	return q
}

// Name returns the monitor's.
func (q *Queued) Name() string { return codec.View(cluster.AppendKey(nil, q.Entity, q.key)) }

// NextLine is after all rows of the same Line.
func (q *Queued) NextLine() string { return q.Line + strings.Repeat("\xff", periodBytes) }

// FetchRows begins to read up to so many of the index's rows. A read that begins before FinishedQueue ends there. The replica must be Indexed.
func (r *Replica) FetchRows(from string, most int) *disk.Keys {
	if from >= FinishedQueue.Start() {
		return r.disk.FetchKeys(r.lasting(), from, most)
	}
	r.storeYoung(0)
	return r.disk.FetchKeys(r.index.table, from, most)
}

// RowsAfter returns where to go on after such a read, or "" at the index's end.
func RowsAfter(from string, read *disk.Keys) string {
	if read.Next == "" && from < FinishedQueue.Start() {
		return FinishedQueue.Start()
	}
	return read.Next
}
