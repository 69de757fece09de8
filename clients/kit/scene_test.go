package kit

import (
	"strings"
	"testing"

	"rove.example/rove/internal/verify/streamtest"
)

// scene has agents of one language, and a stand-in node that shows each event's past.
type scene struct {
	*testing.T
	command []string
	node    *streamtest.Node
}

func inEachScene(t *testing.T, test func(*scene)) {
	inEachLanguage(t, func(t *testing.T, command []string) { test(&scene{t, command, streamtest.Start(t, 1)}) })
}

func (s *scene) start(env ...string) *agent {
	return startAgent(s.T, s.command, append(env, "ROVE_URL="+s.node.URL, "ROVE_CONTEXT_SECRET=shared")...)
}

// emit also checks the event's past.
func (s *scene) emit(a *agent, flow, key, eventType, want string) {
	s.Helper()
	a.must(s.T, step{Do: "emit", Flow: flow, Key: key, Type: eventType}, step{Do: "settle"})
	if past := strings.Join(s.node.Past(key, eventType), " "); past != want {
		s.Errorf("%s of %s follows %q, and not %q", eventType, key, past, want)
	}
}

// paid returns the token of a new flow that has paid for a parcel.
func (s *scene) paid(a *agent, key string) string {
	s.Helper()
	a.must(s.T, step{Do: "import", Name: key + ".payer"})
	s.emit(a, key+".payer", key, "paid", "")
	return a.must(s.T, step{Do: "export", Flow: key + ".payer"})
}

// get makes a flow's one call, and reads the response to its end.
func (s *scene) get(a *agent, flow, url string) {
	s.Helper()
	for _, do := range []string{"call", "answer", "drain"} {
		a.must(s.T, step{Do: do, Flow: flow, Name: flow + ".call", Text: url})
	}
}
