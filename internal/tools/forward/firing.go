package forward

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/durable"
)

// maxFiringBytes bounds the alerts that are kept for reminders: about 60,000. Of older ones, only spans are.
const maxFiringBytes = 32 << 20

// raised is an alert as it was sent.
type raised struct {
	json.RawMessage
	endsAt time.Time
	// id and given are its verdict's, if it has one. An alert that has ended is kept until endsAt too, since Alertmanager may have missed that.
	id      string
	given   time.Time
	ended   bool
	mark    bool // its verdict is a "*"
	outcome verdict.Outcome
}

// raisedOf reads an alert's JSON.
func raisedOf(text []byte, alertFor time.Duration) (raised, error) {
	var a alert
	err := json.Unmarshal(text, &a)
	r := a.raisedAs(text)
	if r.ended {
		r.endsAt = a.StartsAt.Add(alertFor)
	}
	return r, err
}

func (a *alert) raisedAs(text []byte) raised {
	r := raised{RawMessage: text, endsAt: a.EndsAt, id: a.Labels[idLabel], ended: a.Annotations[resolvedAnnotation] != "", mark: a.Labels["rule"] == verdict.Monitor}
	r.given, _ = time.Parse(time.RFC3339, a.Annotations[timeAnnotation]) // a notice has none, nor has an alert of release 5a0151f3
	for outcome, kind := range alertKinds {
		if kind.name == a.Labels["alertname"] {
			r.outcome = verdict.Outcome(outcome)
		}
	}
	return r
}

// spansLine is the file's first. An earlier release takes it for an alert that has expired.
type spansLine struct {
	Forgotten spans `json:"forgotten"`
}

// firingAlerts are those that Alertmanager should still hold. Their file has one on each line, and outlasts both programs.
type firingAlerts struct {
	mu        sync.Mutex
	path      string
	alerts    []raised // oldest first
	bytes     int
	fileBytes int // also counts alerts that have ended
	forgotten spans
	resumed   bool // an earlier run has left the file
}

// load takes up the alerts of an earlier run.
func (f *firingAlerts) load(path string, alertFor time.Duration) error {
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.path, f.alerts, f.bytes, f.forgotten, f.resumed = path, nil, 0, nil, err == nil
	for line := range bytes.Lines(text) {
		if first := (spansLine{}); len(f.alerts) == 0 && json.Unmarshal(line, &first) == nil && first.Forgotten != nil {
			f.forgotten = first.Forgotten
		} else if r, err := raisedOf(bytes.TrimSpace(line), alertFor); err == nil { // a write that was cut short left the cursor before its verdicts
			f.keep(r)
		}
	}
	return f.rewrite()
}

// add returns once the alerts are on disk.
func (f *firingAlerts) add(alerts []raised) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	text := linesOf(alerts)
	if err := durable.Write(f.path, os.O_APPEND, text); err != nil {
		return fmt.Errorf("storing the firing alerts: %w", err)
	}
	f.fileBytes += len(text)
	f.keep(alerts...)
	if f.fileBytes > 2*f.bytes {
		return f.rewrite()
	}
	return nil
}

// change replaces the alerts for which a function has another, and returns those once they are on disk.
func (f *firingAlerts) change(next func(raised) (raised, bool)) (changed []raised, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for i, was := range f.alerts {
		if is, ok := next(was); ok {
			f.alerts[i], f.bytes, changed = is, f.bytes+len(is.RawMessage)-len(was.RawMessage), append(changed, is)
		}
	}
	if len(changed) == 0 {
		return nil, nil
	}
	return changed, f.rewrite()
}

// list returns the alerts that are kept, but for those whose verdicts have later ones.
func (f *firingAlerts) list() []raised {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.keep()
	var latest []raised
	seen := map[string]bool{}
	for _, r := range slices.Backward(f.alerts) {
		if r.id == "" || !seen[r.id] {
			latest, seen[r.id] = append(latest, r), true
		}
	}
	slices.Reverse(latest)
	return latest
}

// forgottenSpans returns those whose alerts may still be firing.
func (f *firingAlerts) forgottenSpans() spans {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.forgotten = slices.DeleteFunc(f.forgotten, func(s span) bool { return s.EndsAt.Before(time.Now()) })
	return slices.Clone(f.forgotten)
}

// keep adds alerts in memory, and forgets the old ones.
func (f *firingAlerts) keep(alerts ...raised) {
	for _, r := range alerts {
		f.alerts, f.bytes = append(f.alerts, r), f.bytes+len(r.RawMessage)
	}
	for now := time.Now(); len(f.alerts) > 0 && (f.bytes > maxFiringBytes || f.alerts[0].endsAt.Before(now)); {
		if !f.alerts[0].endsAt.Before(now) {
			f.forgotten.add(&f.alerts[0])
		}
		f.bytes -= len(f.alerts[0].RawMessage)
		f.alerts[0], f.alerts = raised{}, f.alerts[1:]
	}
}

// rewrite syncs the directory too, since later alerts go only to the new file.
func (f *firingAlerts) rewrite() error {
	var text []byte
	if len(f.forgotten) > 0 {
		text, _ = json.Marshal(spansLine{f.forgotten}) // which has only numbers and times
	}
	text = append(text, linesOf(f.alerts)...)
	if err := durable.Replace(f.path, text); err != nil {
		return fmt.Errorf("storing the firing alerts: %w", err)
	}
	f.fileBytes = len(text)
	return durable.SyncDir(filepath.Dir(f.path))
}

// linesOf puts each line's end before it, which also ends a line that a failed write has cut short.
func linesOf(alerts []raised) (text []byte) {
	for _, r := range alerts {
		text = append(append(text, '\n'), r.RawMessage...)
	}
	return text
}
