package postgres

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pglogrepl"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/rulebook"
	"rove.example/rove/internal/tools/connect/delivery"
	"rove.example/rove/internal/tools/connect/mapping"
	"rove.example/rove/internal/tools/connect/progress"
)

const (
	// maxSeen bounds the kinds of events that are learned from rows, and maxSeenType their names.
	maxSeen, maxSeenType = 64, 100
	// firstRow numbers a transaction's first row, so that all numbers have ten digits.
	firstRow = 1_000_000_000
	// previewPatience is how long a preview waits for more rows, after its first.
	previewPatience = 3 * time.Second
)

// reader is the loop that receives, maps and sends. It holds no more of a transaction than one batch.
//
// An event's source is the position of its row's commit, and then the row's number in that transaction. So it is the same for any reader,
// and a key's sources rise in the order of the log.
type reader struct {
	*spell
	// proof is nil once it has held.
	proof *proof
	// reached is the place before which all rows have been read, and marked the last that went with a batch.
	reached, marked place
	batch           *delivery.Batch // nil while it would be empty

	// begin is nil between transactions.
	begin *pglogrepl.BeginMessage
	// replayed says that it has a replication origin, which supplies its commit's time.
	replayed bool
	number   int64
	rows     int

	tables map[uint32]*table
	// described has those that have come since the last row.
	described []*table
	encoders  map[uint32]encoder
	row       row

	entities, open []string
	process        string
	mapper         mapping.Mapper
	// prober maps a row as it was before an update.
	prober mapping.Mapper
	gates  progress.Gates
	filler delivery.Filler
	source []byte
	keys   []uint64 // of the row's events so far
}

func newReader(s *spell, p *proof) *reader {
	r := &reader{spell: s, proof: p, tables: map[uint32]*table{}, encoders: map[uint32]encoder{}, entities: s.mapping.Entities(), open: s.openEntities()}
	r.process, r.mapper.NullIsNoKey = s.process(), true
	r.filler = delivery.Filler{Log: s.out.Log, InOrder: true, LastFields: r.row.fields}
	r.reached = place{s.Offset, s.Last} // which nothing changes before the first mark
	r.marked = r.reached
	return r
}

// openEntities lists those of the items that list no types.
func (s *Source) openEntities() (entities []string) {
	for _, kind := range mapping.Kinds(s.mapping.Entries) {
		if kind.Type == rulebook.AnyType {
			entities = append(entities, kind.Entity)
		}
	}
	return entities
}

func (r *reader) read(ctx context.Context) error {
	for {
		if err := r.step(ctx); err != nil {
			return r.passRefusal(ctx, err)
		}
		if r.batch != nil && r.batch.Full() || r.stream.idle() {
			if err := r.flush(ctx); err != nil {
				return err
			}
		}
	}
}

func (r *reader) step(ctx context.Context) error {
	message, passed, err := r.stream.receive()
	switch m := message.(type) {
	case nil:
		if err == nil && r.begin == nil {
			err = r.pass(ctx, passed)
		}
	case *pglogrepl.BeginMessage:
		r.begin, r.number, r.replayed = m, firstRow, false
		if err = r.pass(ctx, int64(m.FinalLSN)); err == nil {
			err = r.awaitLook(ctx)
		}
	case *pglogrepl.OriginMessage:
		r.replayed = true
	case *pglogrepl.TypeMessage:
		r.encoders[m.DataType], err = r.encoderOfNamed(ctx, m)
	case *pglogrepl.CommitMessage:
		if last := landmarkOf(int64(m.CommitLSN), m.CommitTime); r.proof != nil {
			r.proof.seen = last
		} else {
			r.reached = place{int64(m.TransactionEndLSN), last}
		}
		r.begin, r.described = nil, nil
	case *pglogrepl.RelationMessage:
		err = r.describe(ctx, m)
	case *pglogrepl.InsertMessage:
		err = r.take(ctx, m.RelationID, change{op: "insert", new: m.Tuple})
	case *pglogrepl.UpdateMessage:
		err = r.take(ctx, m.RelationID, change{op: "update", new: m.NewTuple, old: m.OldTuple})
	case *pglogrepl.DeleteMessage:
		err = r.take(ctx, m.RelationID, change{op: "delete", old: m.OldTuple})
	case *pglogrepl.TruncateMessage:
		if r.described = nil; r.proof == nil {
			r.breakHere("a table was truncated")
		}
	}
	return err
}

// awaitLook holds a transaction's rows until a look has seen it, and so any change to the tables before them.
// One look serves all that have committed by then. A commit that waits for a standby is in the log but does not show, and a failover may still undo it.
func (r *reader) awaitLook(ctx context.Context) error {
	for r.out.Preview == 0 {
		r.mu.Lock()
		last, pace := r.seen[len(r.seen)-1], r.pace
		shows := last.sees(r.begin.Xid)
		if shows {
			r.Sent = max(r.Sent, int64(r.begin.FinalLSN)+1)
		}
		if r.mu.Unlock(); shows {
			break
		}
		if err := r.flush(ctx); err != nil {
			return err
		}
		delivery.Rest(ctx, time.Until(last.at.Add(pace)))
		if _, err := r.look(ctx); err != nil {
			return err
		}
	}
	return nil
}

// pass notes that every commit before a position has come.
func (r *reader) pass(ctx context.Context, position int64) error {
	if r.proof != nil && position >= r.proof.until {
		now, err := r.look(ctx)
		if err != nil {
			return err
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.proof.seen != r.proof.want {
			r.restart(now)
			r.report(r.Offset, causeRestored)
			return errors.New(causeRestored)
		}
		r.proof, r.proven = nil, true
	}
	r.reached.offset = max(r.reached.offset, position)
	return nil
}

func (r *reader) breakHere(cause string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.noteBreak(int64(r.begin.FinalLSN)+1, cause)
}

// take puts a row's events in the batch.
func (r *reader) take(ctx context.Context, relation uint32, c change) (err error) {
	if r.begin == nil || r.tables[relation] == nil {
		return errors.New("the server sent a row with no transaction or no table")
	}
	// A row that is published under its root follows the descriptions of that and of its own partition.
	if d := r.described; len(d) == 2 && d[0].id == relation {
		d[0].notePartition(d[1])
	}
	if r.described = nil; r.proof != nil {
		return nil
	}
	r.row.reset(r.tables[relation], r.begin, c)
	offset, now := int64(r.begin.FinalLSN), time.Now()
	r.mu.Lock()
	breaks, committed := r.Breaks, r.begin.CommitTime.Add(r.skew)
	if r.replayed {
		committed = r.growth.before(offset)
	}
	r.mu.Unlock()
	r.source = strconv.AppendInt(strconv.AppendInt(append(r.source[:0], r.process...), offset, 10), r.number, 10)
	add := func(e *event.Event, own time.Time) {
		if r.batch == nil {
			r.batch = delivery.NewBatch()
		}
		if err == nil && !e.Dropped && !event.IsSilent(e.Type) && slices.Contains(r.open, e.Entity) {
			err = r.learn(ctx, rulebook.Unnamed{Entity: e.Entity, Type: e.Type})
		}
		r.filler.Add(r.batch, e, delivery.Date{At: delivery.Believe(committed, now), Witnessed: !r.replayed}, own, func() (string, time.Time) { return r.nameOfRow(), committed })
	}
	r.keys = r.keys[:0]
	unmarked, failure := r.mapper.Each(r.mapping.Entries, r.entities, r.row.get, add, func(entry *mapping.Entry, e *event.Event) (time.Time, error) {
		own, unknown := r.mapper.Time(entry, r.row.get)
		if unknown != nil {
			*e = mapping.NoticeOf(e)
		}
		key := delivery.HashKey(e)
		e.ID, r.keys = event.ID{Source: codec.View(r.source)}, append(r.keys, key)
		for _, earlier := range r.keys {
			if earlier == key {
				e.Seq++
			}
		}
		if e.Resumes = e.Seq == 1 && !e.Dropped; !e.Dropped && breaks.InDoubt(offset, now, r.doubtFor) {
			starts := r.starts[e.Entity]
			r.gates.DoubtAs(&breaks, r.process, offset, key, len(starts) > 0, slices.Contains(starts, e.Type) && r.mayBegin(e), e, add)
		}
		return own, unknown
	})
	if failure != nil {
		r.out.Reject(r.nameOfRow(), r.row.explain(failure), r.row.content())
	}
	if unmarked {
		r.breakHere("the key of a row of " + r.row.name + " can't be told")
	}
	r.filler.Mapped()
	r.out.Records.Inc()
	r.number, r.rows = r.number+1, r.rows+1
	return err
}

// mayBegin reports whether the row may be the first of a start's key. An update is only if the row is known to have given that key no event before.
func (r *reader) mayBegin(start *event.Event) bool {
	if r.row.op != "update" {
		return r.row.op == "insert"
	}
	return !slices.ContainsFunc(r.mapping.Entries, func(entry *mapping.Entry) bool {
		if entry.Entity != start.Entity {
			return false
		}
		var e event.Event
		found, err := r.prober.Apply(entry, r.row.former, &e)
		return found && e.Key == start.Key || !found && err != nil && !entry.HasNullKey(r.row.former)
	})
}

func (r *reader) nameOfRow() string {
	return fmt.Sprintf("%s@%s/%d", r.slot, r.begin.FinalLSN, r.number-firstRow+1)
}

// learn tells the cluster that rows give a type. Until then a rule that looks for it takes it for another source's.
func (r *reader) learn(ctx context.Context, kind rulebook.Unnamed) error {
	if slices.Contains(r.Seen, kind) || len(r.Seen) >= maxSeen || len(kind.Type) > maxSeenType { // only this goroutine changes it
		return nil
	}
	kind.Type = strings.Clone(kind.Type)
	r.mu.Lock()
	r.Seen = append(r.Seen, kind)
	r.mu.Unlock()
	return r.announce(ctx, r.Seen)
}

// flush waits while the cluster is far behind. The slot holds the rest.
func (r *reader) flush(ctx context.Context) error {
	if r.batch == nil && r.reached == r.marked {
		return nil
	}
	m := mark{place: r.reached}
	if r.batch != nil {
		m.done = r.batch.Done()
		if err := r.out.Send(ctx, r.batch); err != nil {
			return err
		}
	}
	select {
	case r.marks <- m:
	case <-ctx.Done():
		return ctx.Err()
	}
	r.batch, r.marked = nil, r.reached
	return nil
}

// preview reads the next rows that are written, through a slot that ends with its connection.
func (s *spell) preview(ctx context.Context) error {
	slot := fmt.Sprint("rove_preview_", rand.Uint32())
	options := pglogrepl.CreateReplicationSlotOptions{Temporary: true, Mode: pglogrepl.LogicalReplication, SnapshotAction: "NOEXPORT_SNAPSHOT"}
	_, err := pglogrepl.CreateReplicationSlot(ctx, s.stream.conn, slot, "pgoutput", options)
	if err == nil {
		err = s.stream.start(ctx, slot, s.publication)
	}
	if err != nil {
		return err
	}
	s.out.Log.Info("waiting for rows to be written", "publication", s.publication)
	reading, stop := context.WithCancel(ctx)
	defer stop()
	context.AfterFunc(reading, s.stream.close)
	go delivery.Every(reading, confirmInterval, nil, func() { _ = s.stream.confirm(reading, 0) }) // a failure ends the reading too
	s.SQLTexts = true                                                                             // as for any new slot
	r, patience := newReader(s, nil), time.AfterFunc(previewPatience, stop)
	patience.Stop()
	defer r.filler.Finish()
	for r.gates.Alone = true; r.rows < s.out.Preview && err == nil; r.batch = nil {
		before := r.rows
		if err = r.step(reading); r.rows > before {
			patience.Reset(previewPatience)
		}
		if err == nil && r.batch != nil {
			err = s.out.Send(ctx, r.batch)
		}
	}
	if reading.Err() != nil {
		return ctx.Err()
	}
	return err
}
