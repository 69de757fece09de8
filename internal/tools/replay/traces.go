package replay

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/big"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// Traces reads spans in the JSON of OTLP, Jaeger or Zipkin 2: one document, or many one after another.
type Traces struct {
	// Case names the attribute that has the key. If empty, the key is the trace's id.
	Case  string
	Spans Spans
}

// document is a JSON object of any of the formats. Their fields tell them apart.
type document struct {
	otlpExport
	// Result wraps an export in Jaeger's third API.
	Result *otlpExport `json:"result"`
	// Trace does so in Tempo's second API, and Java's logging exporter writes each resource's spans bare.
	Trace *otlpExport `json:"trace"`
	otlpResourceSpans
	// A collector's file also has the other signals.
	ResourceMetrics, ResourceLogs, ResourceProfiles, ScopeMetrics, ScopeLogs json.RawMessage

	jaegerTrace
	Data   []jaegerTrace     `json:"data"`
	Errors []json.RawMessage `json:"errors"`

	zipkinSpan
}

// Read implements Format. It holds all spans in memory, because a trace's may be anywhere in the file.
func (t Traces) Read(in Text, to *Sink) error {
	if in.decoded { // so a bad byte is one that a span was exported with
		exported, err := io.ReadAll(in)
		if err != nil {
			return err
		}
		in.Reader = bytes.NewReader(escapeBadBytes(exported))
	}
	data, err := in.all()
	if errors.Is(err, errNotUTF8) {
		return fmt.Errorf("%w, or pass --encoding utf-8 if some spans were exported with such bytes", err)
	}
	if err != nil {
		return err
	}
	r := &traceReader{data: data, decoder: json.NewDecoder(bytes.NewReader(data)), line: 1}
	for err == nil {
		err = r.next()
	}
	if !errors.Is(err, io.EOF) {
		return err
	}
	if r.logs.count > 0 {
		to.Note("%d objects hold logs, first on line %d; only spans were read", r.logs.count, r.logs.line)
	}
	g, err := newSpanGraph(r.spans, t.Spans, t.Case)
	if err != nil {
		return err
	}
	if err := t.Spans.checkSettled(g, true); err != nil {
		return err
	}
	return g.emit(to)
}

type traceReader struct {
	data    []byte
	decoder *json.Decoder
	// line is the line of the byte at counted.
	line, counted int
	depth         int // of arrays
	spans         []*span
	logs          tally
}

// next reads an object, or a bracket of the arrays around the objects.
func (r *traceReader) next() error {
	rest := bytes.TrimLeft(r.data[r.decoder.InputOffset():], " \t\n,")
	start := len(r.data) - len(rest)
	r.line, r.counted = r.line+bytes.Count(r.data[r.counted:start], []byte("\n")), start
	var err error
	switch {
	case len(rest) == 0 && r.depth == 0:
		return io.EOF
	case len(rest) == 0:
		err = io.ErrUnexpectedEOF
	case rest[0] == '[':
		_, err = r.decoder.Token()
		r.depth++
	case rest[0] == ']':
		_, err = r.decoder.Token()
		r.depth--
	case rest[0] == '{':
		err = r.readObject(rest)
	default:
		err = fmt.Errorf("%.20q does not start a JSON object or array", rest)
	}
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return errors.New("the file ends in the middle of its JSON: it was cut short")
	} else if err != nil {
		return fmt.Errorf("line %d: %w", r.line, err)
	}
	return nil
}

func (r *traceReader) readObject(text []byte) error {
	var object json.RawMessage
	if err := r.decoder.Decode(&object); err != nil {
		// The decoder's offsets leave out what it read as tokens, so the object is read again to place the mistake.
		again := json.NewDecoder(bytes.NewReader(text)).Decode(new(json.RawMessage))
		if syntax, ok := errors.AsType[*json.SyntaxError](again); ok {
			r.line += bytes.Count(text[:syntax.Offset-1], []byte("\n"))
		}
		return err
	}
	d, err := readDocument(object)
	if err != nil {
		return err
	}
	if d.ResourceLogs != nil || d.ScopeLogs != nil {
		r.logs.add(r.line)
	}
	spans, err := d.spans()
	for _, s := range spans {
		s.line, err = r.line, cmp.Or(err, s.unreadable)
	}
	r.spans = append(r.spans, spans...)
	return err
}

func readDocument(object []byte) (d document, err error) {
	err = json.Unmarshal(joinNames(object), &d)
	if d.Spans != nil || d.Data != nil || d.ID != "" { // Jaeger and Zipkin have members that programs name
		d = document{}
		err = json.Unmarshal(object, &d)
	}
	return d, describeJSON(err)
}

func (d *document) spans() (spans []*span, err error) {
	switch {
	case len(d.Errors) > 0:
		return nil, fmt.Errorf("the answer from Jaeger holds an error: %.200s", d.Errors[0])
	case d.ResourceSpans != nil || d.Batches != nil:
		return d.otlpExport.spans(), nil
	case d.Result != nil:
		return d.Result.spans(), nil
	case d.Trace != nil:
		return d.Trace.spans(), nil
	case d.ScopeSpans != nil || d.InstrumentationLibrarySpans != nil:
		return (&otlpExport{ResourceSpans: []otlpResourceSpans{d.otlpResourceSpans}}).spans(), nil
	case d.ResourceMetrics != nil || d.ResourceLogs != nil || d.ResourceProfiles != nil || d.ScopeMetrics != nil || d.ScopeLogs != nil:
		return nil, nil
	case d.Spans != nil:
		return d.jaegerTrace.spans(), nil
	case d.Data != nil:
		for _, trace := range d.Data {
			spans = append(spans, trace.spans()...)
		}
		return spans, nil
	case d.BinaryAnnotations != nil:
		return nil, errors.New("this span is in Zipkin's first format: export it from /api/v2")
	case d.TraceID != "" && d.ID != "":
		return []*span{d.span()}, nil
	}
	return nil, errors.New(`this object is not from OTLP ("resourceSpans"), Jaeger ("data" or "spans") or Zipkin ("traceId" and "id"); ` +
		"rove's own events go straight to rove check or rove emit")
}

var withExponent = regexp.MustCompile(`^\d{1,20}(\.\d{1,20})?[eE]\+?\d\d?$`)

// count is a whole number, which may be written as a string or with an exponent. JavaScript's exporter for Zipkin may add a fraction, which is dropped.
type count int64

func (c *count) UnmarshalJSON(text []byte) error {
	if string(text) == "null" {
		return nil
	}
	number := strings.Trim(string(text), `"`)
	if strings.ContainsAny(number, "eE") && withExponent.MatchString(number) {
		exact, _ := new(big.Rat).SetString(number)
		number = exact.FloatString(9)
	}
	whole, fraction, _ := strings.Cut(number, ".")
	n, err := strconv.ParseInt(whole, 10, 64)
	// A shorter number with a fraction is more likely to count seconds.
	const leastMicros = 1e14
	if err != nil || strings.Trim(fraction, "0123456789") != "" || strings.Trim(fraction, "0") != "" && n < leastMicros {
		return fmt.Errorf("the time, duration or count %.40s is not a whole number", text)
	}
	*c = count(n)
	return nil
}

// time is the Unix time in the given unit. All formats write 0 for none.
func (c count) time(unit time.Duration) time.Time {
	if c == 0 {
		return time.Time{}
	}
	perSecond := int64(time.Second / unit)
	return time.Unix(int64(c)/perSecond, int64(c)%perSecond*int64(unit))
}
