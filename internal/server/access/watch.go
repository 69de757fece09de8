package access

import (
	"context"
	"log/slog"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/base/alarm"
)

// watchEvery is how often the files are read. Reading them, unlike a notice from the
// kernel, also follows the links that certbot and Kubernetes swap.
const watchEvery = 500 * time.Millisecond

// watched is one secret, and what was last seen of its files.
type watched struct {
	name  string
	files []string
	apply func(texts []string) error

	seen, taken contents
	refused     atomic.Bool
}

// contents is the files' texts, or why one could not be read.
type contents struct {
	texts []string
	err   error
}

func (c contents) equal(other contents) bool {
	return slices.Equal(c.texts, other.texts) && (c.err == nil) == (other.err == nil)
}

func (w *watched) read() (c contents) {
	for _, path := range w.files {
		text, err := os.ReadFile(path)
		if err != nil {
			return contents{err: err}
		}
		c.texts = append(c.texts, string(text))
	}
	return c
}

// take leaves the secret as it was if the contents are no good.
func (w *watched) take(c contents) error {
	w.seen, w.taken = c, c
	err := c.err
	if err == nil {
		err = w.apply(c.texts)
	}
	w.refused.Store(err != nil)
	return err
}

// Watch takes up changed files until ctx ends, and at once at each signal from reload. It calls changed after that.
func (s *Secrets) Watch(ctx context.Context, reload <-chan os.Signal, log *slog.Logger, changed func()) {
	for {
		asked := false
		select {
		case <-ctx.Done():
			return
		case <-reload:
			asked = true
		case <-time.After(alarm.Together(watchEvery)):
		}
		if s.refresh(asked, log) {
			changed()
		}
	}
}

// refresh reports whether it took anything up. Unless it was asked, it waits
// until it has seen a change twice, since a file may be half written.
func (s *Secrets) refresh(asked bool, log *slog.Logger) (changed bool) {
	for _, w := range s.watched {
		now := w.read()
		due := len(w.files) > 0 && (asked || now.equal(w.seen) && !now.equal(w.taken))
		w.seen = now
		if !due {
			continue
		}
		if err := w.take(now); err != nil {
			log.Error("kept the last good secret, since its file is no good", "files", w.files, "error", err)
			continue
		}
		log.Info("reloaded a secret", "files", w.files)
		changed = true
	}
	return changed
}

// Refused counts the secrets whose files are no good, so that older values are still in use.
func (s *Secrets) Refused() (count int) {
	for _, w := range s.watched {
		if w.refused.Load() {
			count++
		}
	}
	return count
}
