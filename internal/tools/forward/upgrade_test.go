package forward

import (
	"testing"
	"time"
)

// The alerts of 5a0151f3 lack their verdict's time.
func TestAnAlertOfAnEarlierReleaseEndsWithItsResolution(t *testing.T) {
	t.Parallel()
	w, now := watchAlert(t), time.Now()
	a := w.start()
	sent := a.alertOf(w.node.mark.Load(), now, now.Add(time.Hour))
	delete(sent.Annotations, timeAnnotation)
	must(t, a.raise(t.Context(), sent))
	must(t, w.resolve(w.start()))
}
