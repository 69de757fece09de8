package outbox

import (
	"bytes"
	"context"
	"encoding/json"
	"slices"
	"strings"
	"time"

	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/model/event"
)

const (
	// tokenSource begins an entry of a row's after that stands for what some tokens say of its key.
	tokenSource = "token "
	// idleMember begins a row whose key had been idle.
	idleMember = `{"idle": `
	// A batch has at most maxRuns runs of stand-ins for keys that need more than one.
	maxRuns = 2
	// A run counts only if a node takes all of it. So the first is short, as is one after a failure, and each
	// other has as many as the node would take in runTime.
	shortestRun, longestRun = 500, 10_000
	runTime                 = 250 * time.Millisecond
)

// parse reads a row's event. The result depends on its transaction's rows alone, since any relay may repeat it.
func (r *row) parse(parser *event.Parser, e *event.Event) error {
	if err := parser.Parse(r.Line, e); err != nil {
		return err
	}
	after, texts := e.After, []string(nil)
	if i := slices.IndexFunc(after, func(id event.ID) bool { return strings.HasPrefix(id.Source, tokenSource) }); i >= 0 {
		texts = strings.Split(after[i].Source[len(tokenSource):], ",")
		after = slices.Delete(after, i, i+1)
	}
	if texts = r.withFlow(texts); len(texts) == 0 {
		e.After = after
		return nil
	}
	var tickets string // is in the name of those of the row's own database, whose events for the key it follows anyway
	for _, text := range texts {
		if strings.HasPrefix(text, "?db.") {
			tickets = text[1:]
			continue
		}
		token, _ := causal.Parse(text) // a damaged or sealed one is lossy, which makes the event unsure
		after = event.JoinIDs(after, token.Clock(e.Entity, e.Key).Latest)
	}
	e.After = slices.DeleteFunc(after, func(id event.ID) bool {
		return id.Source == e.Source || tickets != "" && strings.Contains(id.Source, tickets)
	})
	return nil
}

// findForgotten sets Forgotten in the rows whose keys have been idle for over retain. Their numbers go on, so a monitor that has
// started afresh would wait for the earlier ones. Nobody knows whether it has, so silent events stand in for them.
func findForgotten(ctx context.Context, t *table, rows []row, retain time.Duration) error {
	var sources []string
	for i, r := range rows {
		var line struct {
			Idle struct {
				event.ID
				Since, Until time.Time
			}
		}
		idle := &line.Idle
		if retain == 0 || !bytes.HasPrefix(r.Line, []byte(idleMember)) || json.Unmarshal(r.Line, &line) != nil ||
			idle.Until.Sub(idle.Since) < retain {
			continue
		}
		rows[i].Forgotten, sources = idle.ID, append(sources, idle.Source)
	}
	if len(sources) == 0 {
		return nil
	}
	lowest, err := t.lowest(ctx, sources)
	for i, r := range rows {
		if seq, ok := lowest[r.Forgotten.Source]; ok && seq <= r.Forgotten.Seq { // one of the real events still waits here
			rows[i].Forgotten = event.ID{}
		}
	}
	return err
}

// inRuns cuts a batch down, so that a key with many forgotten events gets its stand-ins a run at a time.
// Such a key counts as stalled meanwhile, which holds its later rows back.
func (r *relay) inRuns(rows []row) (batch []row) {
	long := map[string]bool{}
	for _, next := range rows {
		if long[next.Source] {
			continue
		}
		if next.Forgotten.Seq > shortestRun {
			long[next.Source] = true
			s, known := r.stalled.all[next.Source]
			if !known && len(r.stalled.all) >= window && !r.ruleless.has(next) {
				continue
			}
			s.probing = len(long) <= maxRuns && r.link.hasRoomToProbe() || r.ruleless.has(next)
			if r.stalled.all[next.Source] = s; !s.probing {
				continue
			}
			if next.Probe = true; s.standsFor == next.Forgotten {
				next.stoodIn, next.pace = s.stoodIn, s.pace
			}
		}
		batch = append(batch, next)
	}
	return batch
}

// runEnd is the number of the last stand-in that is sent this time.
func (r *row) runEnd() uint64 {
	return min(r.stoodIn+min(max(r.pace, shortestRun), longestRun), r.Forgotten.Seq)
}

// afterRun is where the row's key stands once its run is taken. The next is due at once.
func (r *row) afterRun() stall {
	pace := (r.runEnd() - r.stoodIn) * uint64(runTime) / uint64(max(time.Since(r.sentAt), 1))
	return stall{stoodIn: r.runEnd(), standsFor: r.Forgotten, pace: pace}
}

// isRun reports whether only stand-ins are sent for the row this time.
func (r *row) isRun() bool { return r.runEnd() < r.Forgotten.Seq }

// items counts the events that are sent for a row.
func (r *row) items() int {
	if r.isRun() {
		return int(r.runEnd() - r.stoodIn)
	}
	return 1 + int(r.Forgotten.Seq-r.stoodIn)
}
