package archive

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/apiclient"
)

// verdictRun is the verdicts between two cursors.
type verdictRun struct {
	lines []byte
	ids   []identity
	marks int64
}

func (r *verdictRun) add(v *verdict.Verdict, line []byte) {
	id := v.BinaryID()
	// An instance is judged again after a restore, and on a key that is used again.
	binary.LittleEndian.PutUint64(id[:], binary.LittleEndian.Uint64(id[:])^uint64(v.UnixMilli)<<8^uint64(v.Outcome))
	if r.lines, r.ids = append(append(r.lines, line...), '\n'), append(r.ids, identity(id[:])); isMark(v) {
		r.marks++
	}
}

// followVerdicts hands each run to the archiver, from a cursor on, until the archiver ends.
func (a *archiver) followVerdicts(query apiclient.Query) {
	query.Follow = true
	query.Stored = func() string { return *a.storedCursor.Load() }
	for a.ctx.Err() == nil {
		var run verdictRun
		query.OnCursor = func(cursor string) {
			whole, at := run, time.Now()
			query.After, query.PastLoss, run = cursor, false, verdictRun{}
			a.post(func() error { return a.takeVerdicts(whole, cursor, at) })
			a.readCursor.Store(&cursor)
		}
		err := a.readVerdicts(a.ctx, query, &run)
		if !apiclient.RefusesCursor(err) {
			a.post(func() error { return a.failed("verdicts not read", err) })
			sleep(a.ctx, a.every)
			continue
		}
		query.After, query.PastLoss = apiclient.CursorPastLoss(err), true
		a.post(func() error {
			a.lose(verdicts, a.Resume.VerdictsWhole, time.Now(), "they expired unread, or the cluster was restored")
			return nil
		})
	}
}

// proofRounds is how many lie between two listings.
const proofRounds = 5

// proveVerdicts now and then lists the few verdicts that follow the stream's cursor. A listing ends only once every shard has answered.
func (a *archiver) proveVerdicts(query apiclient.Query) {
	for pause := a.every / 4; a.ctx.Err() == nil; {
		sleep(a.ctx, pause)
		cursor := a.readCursor.Load()
		if cursor == nil {
			continue
		}
		var run verdictRun
		began := time.Now().UTC()
		query.After, pause = *cursor, proofRounds*a.every
		query.OnCursor = func(string) {
			whole := run
			run = verdictRun{}
			a.post(func() error { return a.writeVerdicts(whole) })
		}
		ctx, cancel := context.WithTimeout(a.ctx, pause)
		if errors.Is(a.readVerdicts(ctx, query, &run), io.EOF) {
			a.post(func() error {
				a.Resume.VerdictsWhole = began
				return a.writeVerdicts(run)
			})
		}
		cancel()
	}
}

func (a *archiver) readVerdicts(ctx context.Context, query apiclient.Query, run *verdictRun) error {
	stream, err := a.cluster.Verdicts(ctx, query)
	if err != nil {
		return err
	}
	defer stream.Close()
	for {
		v, err := stream.Next()
		if err != nil {
			return err
		}
		if entity := a.config.Entity; entity == "" || v.Entity == entity || v.Entity == event.ProcessEntity { // which may have had any entity's events
			run.add(v, stream.Line())
		}
	}
}

func (a *archiver) takeVerdicts(run verdictRun, cursor string, at time.Time) error {
	a.Resume.Verdicts, a.Resume.VerdictsAt = cursor, at.UTC()
	return a.writeVerdicts(run)
}

func (a *archiver) writeVerdicts(run verdictRun) error {
	for line := range bytes.Lines(run.lines) {
		if isNew, _ := a.seen.add(run.ids[0], ticks{}, 0); isNew {
			if err := a.write(verdicts, line); err != nil {
				return err
			}
		}
		run.ids = run.ids[1:]
	}
	a.Marks += run.marks
	return nil
}
