package verdict

import (
	"cmp"
	"encoding/json"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/event"
)

// Cause is what the recorded order shows of a step that a rule asks for.
type Cause uint8

// The causes. Their numbers are stored.
const (
	NoCause Cause = iota
	Absent
	Reversed
	Unlinked
	// Doubt has as its step where the doubt began, if that is known.
	Doubt
	// Unmet says that each step has an event, and that a "where" or a "not" rules them out.
	Unmet
)

// Finding is what a verdict that is not satisfied tells whoever must act on it.
type Finding struct {
	Cause Cause
	Step  string // the part of the rule that the cause is about
	// To is the trigger's service. From is that of the other event concerned, if there is one.
	// For a step that is reversed or unlinked, they are the services at its two ends, in the rule's order.
	From, To string
	Record   string // the attributes that the rule records, as a JSON object
}

// PackedFinding is an encoded Finding, or "" for none. Most verdicts have none, and are copied often.
type PackedFinding string

// Append encodes the finding.
func (f *Finding) Append(b []byte) []byte {
	return append(codec.Bytes(codec.Bytes(codec.Bytes(append(b, byte(f.Cause)), f.Step), f.From), f.To), f.Record...)
}

// Pack encodes the finding in new memory.
func (f *Finding) Pack() PackedFinding {
	if *f == (Finding{}) {
		return ""
	}
	var room [128]byte
	return PackedFinding(f.Append(room[:0]))
}

// Unpack decodes a finding, whose strings alias p.
func (p PackedFinding) Unpack() Finding {
	r := codec.NewReader(codec.Unview(string(p)))
	return Finding{Cause(r.Below(len(causeNames))), r.View(), r.View(), r.View(), codec.View(r.Rest())}
}

func (f *Finding) appendJSON(b []byte) []byte {
	if f.Cause != NoCause {
		b = append(append(b, `,"cause":"`...), f.Cause.String()...)
		b = event.AppendString(append(b, `","step":`...), f.Step)
	}
	if f.To != "" {
		if b = append(b, `,"services":[`...); f.From != "" {
			b = append(event.AppendString(b, f.From), ',')
		}
		b = append(event.AppendString(b, f.To), ']')
	}
	if f.Record != "" {
		b = append(append(b, `,"record":`...), f.Record...)
	}
	return b
}

// FindingJSON has the fields of a verdict's JSON that make up its finding.
type FindingJSON struct {
	Cause, Step string
	Services    []string
	Record      json.RawMessage
}

// Pack leaves out a cause that this program doesn't know.
func (in *FindingJSON) Pack() PackedFinding {
	f := Finding{Cause: Cause(max(0, slices.Index(causeNames, in.Cause))), Step: in.Step, Record: string(in.Record)}
	for _, service := range in.Services {
		f.From, f.To = f.To, service
	}
	return f.Pack()
}

const linkArrow = " -> "

// Link names two services, or the second alone if there is no first.
func Link(from, to string) string {
	if from == "" {
		return to
	}
	return from + linkArrow + to
}

// IsLink reports whether a text names a link. The spaces around its arrow may be left out.
func IsLink(text, from, to string) bool {
	first, second, _ := strings.Cut(text, "->")
	return from != "" && strings.TrimSpace(first) == from && strings.TrimSpace(second) == to || text == Link(from, to)
}

// maxService bounds the name of a service, since a source may be as long as an event.
const maxService = 120

// requestID finds the start of a UUID, or of a trace's or a span's id.
var requestID = regexp.MustCompile(`(^|[-_./:])[[:xdigit:]]{8}([[:xdigit:]]{8}|(-[[:xdigit:]]{4}){3})`)

// findRequestID spares most sources the search, which takes a microsecond.
func findRequestID(source string) []int {
	digits := 0
	for _, c := range []byte(source) {
		if digits++; (c < '0' || c > '9') && (c|0x20 < 'a' || c|0x20 > 'f') {
			digits = 0
		} else if digits == 8 {
			return requestID.FindStringIndex(source)
		}
	}
	return nil
}

// ServiceOf returns the NAME in a source of the form NAME.INSTANCE#GENERATION or NAME#GENERATION, and in a database's db.ID@NAME, or else "db".
// Any other source is its own service, up to a request's id. Either way, numbers at the end name an instance, as in depot-4.
// Timelines store the result for verdicts from before format 4, so a change needs a migration.
func ServiceOf(source string) string {
	if hash := strings.LastIndexByte(source, '#'); hash > 0 {
		source = source[:hash]
		if dot := strings.LastIndexByte(source, '.'); dot > 0 {
			source = source[:dot]
		}
	} else if strings.HasPrefix(source, "db.") {
		_, service, _ := strings.Cut(source, "@")
		source = cmp.Or(service, "db")
	} else if id := findRequestID(source); id != nil {
		source = cmp.Or(source[:id[0]], "unnamed")
	}
	return withoutNumber(source)
}

// ServiceNamed returns the service that a user means by its name, by that of an instance, or by a library's source.
func ServiceNamed(text string) string {
	if strings.Contains(text, "#") {
		return ServiceOf(text)
	}
	return withoutNumber(text)
}

func withoutNumber(source string) string {
	if name := strings.TrimRight(source, "0123456789-_."); name != "" {
		if separator := strings.IndexAny(source[len(name):], "-_."); separator >= 0 {
			source = source[:len(name)+separator]
		}
	}
	end := min(len(source), maxService)
	for end > 0 && end < len(source) && !utf8.RuneStart(source[end]) {
		end--
	}
	return source[:end]
}
