package httpapi

import (
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"

	"rove.example/rove/internal/model/request"
)

// page is one scrape in Prometheus's text format, by the names of its families. The library would make
// a dozen objects for each sample, and a node has six for each rule. See journal/a-small-host.md.
type page map[string]*family

type family struct {
	name string
	text []byte
}

func (p page) family(name, kind, help string) *family {
	if p[name] == nil {
		p[name] = &family{name, []byte("# HELP " + name + " " + help + "\n# TYPE " + name + " " + kind + "\n")}
	}
	return p[name]
}

var labelEscaper = strings.NewReplacer(`\`, `\\`, `"`, `\"`, "\n", `\n`)

// add takes labels as name, value, name, value.
func (f *family) add(suffix string, value float64, labels ...string) {
	text, before := append(append(f.text, f.name...), suffix...), byte('{')
	for pair := range slices.Chunk(labels, 2) {
		text = append(append(append(text, before), pair[0]...), `="`...)
		text, before = append(append(text, labelEscaper.Replace(strings.ToValidUTF8(pair[1], "\uFFFD"))...), '"'), ','
	}
	if len(labels) > 0 {
		text = append(text, '}')
	}
	f.text = append(strconv.AppendFloat(append(text, ' '), value, 'g', -1, 64), '\n')
}

func (p page) gauge(name, help string, value float64, labels ...string) {
	p.family(name, "gauge", help).add("", value, labels...)
}

func (p page) counter(name, help string, value uint64, labels ...string) {
	p.family(name, "counter", help).add("", float64(value), labels...)
}

func (p page) histogram(name, help string, h *request.Histogram) {
	f, count := p.family(name, "histogram", help), 0.0
	for i, n := range h.Buckets {
		bound := "+Inf"
		if count += float64(n); i < len(h.Buckets)-1 {
			bound = strconv.FormatFloat(h.Bound(i).Seconds(), 'g', -1, 64)
		}
		f.add("_bucket", count, "le", bound)
	}
	f.add("_sum", h.Sum.Seconds())
	f.add("_count", count)
}

func (p page) writeTo(w io.Writer) {
	for _, name := range slices.Sorted(maps.Keys(p)) {
		_, _ = w.Write(p[name].text) // the caller has gone
	}
}
