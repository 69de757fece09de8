package replay

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"rove.example/rove/internal/model/event"
)

// Spans says what to assume where spans record nothing.
type Spans struct {
	// Partial judges a trace that lacks spans or parts of them, and takes a span whose parent is missing for a root. Otherwise its key is inconclusive.
	// It also accepts spans that name no process.
	Partial bool
	// Calls says whether a parent waited ("sync") or not ("async") for a child in another process, where their kinds don't show it.
	Calls string
	// Awaited takes spans that are closer than their clock can tell apart to have followed each other, where only one order is possible.
	Awaited bool

	// strict takes no order from equal times.
	strict bool
}

// endSuffix follows a span's name in the type of its end. Its start has the name alone.
const endSuffix = ".end"

// span is a span in any format.
type span struct {
	line       int
	id, parent spanID
	links      []spanID
	name       string
	kind       spanKind
	failed     bool
	// unset says that it is OpenTelemetry's, and has no status. Older tracers have no such state, and mark a cancelled call as failed.
	unset bool
	// unreadable says why the other fields can't be trusted. The span is then kept as it was written.
	unreadable error
	written    json.RawMessage
	// mayAnswerEarly says that this server's call may have ended before it, or with the answer of one that is missing.
	mayAnswerEarly bool
	// statusMessage is OTLP's. Other formats have it among the attributes.
	statusMessage string
	// statusColumn is the HTTP status in a table's column of statuses, or 0.
	statusColumn int
	// shared says that a client's span has the same id, and lostParts that the SDK threw some of the span away.
	shared, lostParts bool
	service           string
	// process is the same for spans that are timed by one clock, and "" if that is not known.
	process string
	// instance is what the span says of that process. One process may go by several names, since not all of its spans need say as much.
	instance instance
	// hasResource says that the format describes the process apart from the span, so that any difference there may mean another one.
	hasResource bool
	start, end  time.Time     // zero if not recorded
	slack       time.Duration // how much later all its times may really be
	attrs       values
	marks       []mark
}

// mark is something that happened during a span: an event in OTLP, a log in Jaeger, an annotation in Zipkin.
type mark struct {
	name  string
	at    time.Time
	attrs values
}

// values are attributes as JSON.
type values map[string]json.RawMessage

func textValue(text string) json.RawMessage { return event.AppendString(nil, text) }

// text returns a string or a number as text, and "" for anything else.
func (v values) text(name string) string {
	var text string
	if v[name] != nil && json.Unmarshal(v[name], &text) != nil && isJSONNumber(string(v[name])) {
		return string(v[name])
	}
	return text
}

func (v values) json() []byte {
	var a attrs
	for _, name := range slices.Sorted(maps.Keys(v)) {
		a = a.raw(name, string(v[name]))
	}
	return a.close()
}

// joinValues prefers the later ones.
func joinValues(all ...values) values {
	joined := values{}
	for _, v := range all {
		maps.Copy(joined, v)
	}
	return joined
}

// checkSettled refuses spans that leave open an order which may have held, since its lack could give a false violation.
func (o Spans) checkSettled(g *spanGraph, timed bool) error {
	switch {
	case len(g.unknownCalls) > 0 && o.Calls == "":
		return fmt.Errorf("%d spans have a parent in another process, and no kinds that show whether it waited for them: "+
			"pass --calls sync if it did, as with RPCs, or else --calls async", len(g.unknownCalls))
	case timed && !o.Partial && g.hasUnplacedSiblings():
		return errors.New("some spans name no service or host, so nothing shows which times come from one clock: " +
			"name their service, or pass --partial to leave their children unordered")
	}
	return nil
}
