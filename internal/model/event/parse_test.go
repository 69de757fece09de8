package event

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
)

const head = `{"entity":"parcel","key":"P1","type":"released","source":"depot","seq":3`

func parse(t testing.TB, line string) Event {
	t.Helper()
	var e Event
	if err := new(Parser).Parse([]byte(line), &e); err != nil {
		t.Fatalf("%s: %v", line, err)
	}
	return e
}

func TestParseReadsEveryField(t *testing.T) {
	got := parse(t, ` { "k\u0065y" : "P\n\ud83d\udce6é", "entity":"parcel","type":"paid","source":"a#2","seq":2.0,
		"after":{"z":1,"b":4,"z":3},"attrs":{"n":1},"time":17,"resumes":true,"hint":9,"trace":{"id":[1]}} `)
	want := Event{
		Entity: "parcel", Key: "P\n📦é", Type: "paid", ID: ID{"a#2", 2}, After: []ID{{"b", 4}, {"z", 3}},
		Attrs: []byte(`{"n":1}`), Time: []byte("17"), Resumes: true, Hint: 9,
	}
	if err := want.Seal(); err != nil {
		t.Fatal(err)
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
	if again := parse(t, string(AppendJSON(nil, &got))); !reflect.DeepEqual(again, want) {
		t.Errorf("after writing and reading: %+v, want %+v", again, want)
	}
	if e := parse(t, `{"entity":"e","key":"k","source":"a","seq":1,"dropped":true,"hint":"theirs"}`); !e.Dropped {
		t.Error("the drop notice was read as an event")
	}
}

func TestDigestIsByValue(t *testing.T) {
	n := func(spellings ...string) []string {
		for i, s := range spellings {
			spellings[i] = `,"attrs":{"n":` + s + `}`
		}
		return spellings
	}
	groups := [][]string{
		{``, `,"attrs":{}`, `,"attrs":null,"after":{ }`, `,"after":null,"time":"noon","hint":3,"other":1`},
		{`,"after":{"a":1,"b":2}`, `,"after":{"b":2.0, "\u0061":1}`},
		{`,"after":{"a":2,"b":1}`},
		{`,"type":"held"`},
		{`,"attrs":{"a":1,"b":2}`, `,"attrs":{ "b":2 , "\u0061":1 }`},
		{`,"attrs":{"a":2,"b":1}`},
		{`,"attrs":{"a":"b"}`}, {`,"attrs":{"b":"a"}`}, {`,"attrs":{"a":"a"}`}, {`,"attrs":{"b":"b"}`},
		n("12", "12.0", "1.2e1", "1200E-2", "12.000000000000000000000"),
		n("-12", "-1.2e+1"), n(`"12"`), n("0", "-0", "0.0", "0e99", "-0.0e-5"),
		n("0.1", "1e-1"), n("0.10000000000000001"),
		n("9007199254740993", "9007199254740993.0", "9.007199254740993e15"), n("9007199254740992"),
		n("18446744073709551615", "1.8446744073709551615e19"), n("18446744073709551614"),
		n("-9223372036854775808"), n("-9223372036854775807"), n("1e30", "1000000000000000000000000000000"),
		n(`"a long text/é📦"`, `"a long text\/\u00e9\ud83d\udce6"`), n(`"a"`), n(`"a\u0000"`), n(`""`),
		n("[1,2]", "[ 1, 2.0 ]"), n("[2,1]"), n("[[1],2]"), n("[]"), n("{}"), n("null"), n("false"), n("true"),
	}
	seen := map[uint64]string{}
	for _, group := range groups {
		digest := parse(t, head+group[0]+"}").Digest
		if other, ok := seen[digest]; ok {
			t.Errorf("%s and %s share a digest", group[0], other)
		}
		seen[digest] = group[0]
		for _, spelling := range group[1:] {
			if parse(t, head+spelling+"}").Digest != digest {
				t.Errorf("%s and %s have different digests", group[0], spelling)
			}
		}
	}
}

// Digests are stored, so a change to the hash would turn repeats into conflicts after an upgrade.
func TestDigestIsStable(t *testing.T) {
	if got := parse(t, head+`,"after":{"a":1},"attrs":{"n":-1.5,"list":[true,null,"a long text",7]}}`).Digest; uint32(got) != 0xc78c6f01 {
		t.Errorf("digest is %#x", got)
	}
}

func TestParseNamesTheCause(t *testing.T) {
	for line, want := range map[string]string{
		`{}`:                               `"entity" is missing`,
		head + `,"key":""}`:                `"key" is missing or empty`,
		head + `,"type":null}`:             `"type" is missing or empty`,
		head + `,"source":""}`:             `"source" is missing or empty`,
		head + `,"key":7}`:                 `"key" must be a string, not 7`,
		head + `,"key":"\ud800"}`:          "surrogate",
		head + `,"seq":0}`:                 `"seq" must be a whole number from 1`,
		head + `,"seq":-1}`:                "not -1",
		head + `,"seq":1.5}`:               "not 1.5",
		head + `,"seq":"1"}`:               "not a string",
		head + `,"seq":1e19}`:              "not 1e19",
		head + `,"after":{"a":0}}`:         `each value in "after"`,
		head + `,"after":{"":1}}`:          "empty source",
		head + `,"after":{"depot":3}}`:     "the event itself",
		head + `,"after":{"depot":4}}`:     "future",
		head + `,"after":[]}`:              `"after" must be an object`,
		head + `,"attrs":[]}`:              `"attrs" must be an object, not an array`,
		head + `,"dropped":"yes"}`:         "true or false",
		head + `,"resumes":true}`:          "PROCESS#GENERATION",
		head + `,"attrs":{"a":01}}`:        "invalid JSON at byte 87",
		head + `,"x":"\q"}`:                "bad escape",
		head + ",\"x\":\"caf\xe9\"}":       "not UTF-8",
		head + `,}`:                        "unexpected '}'",
		head:                               "ends in the middle",
		head + `}{}`:                       "text follows",
		`[` + head + `}]`:                  "JSON array",
		`entity,key`:                       "must be a JSON object",
		head + `,"x":` + times("[", 40000): "nested more than 32768 deep",
		head + times(" ", MaxBytes) + "}":  "over the limit",
	} {
		err := new(Parser).Parse([]byte(line), new(Event))
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.120s: got %v, want %q", line, err, want)
		}
	}
}

func times(s string, n int) string { return strings.Repeat(s, n) }

func TestSealRefusesWhatParseWould(t *testing.T) {
	for want, spoil := range map[string]func(*Event){
		"in the attributes": func(e *Event) { e.Attrs = []byte(`{"a":1} x`) },
		"must be an object": func(e *Event) { e.Attrs = []byte(`7`) },
		"in the time":       func(e *Event) { e.Time = []byte(`noon`) },
		"UTF-8":             func(e *Event) { e.Key = "\xff" },
		`"seq"`:             func(e *Event) { e.Seq = 0 },
		`"after"`:           func(e *Event) { e.After = []ID{{"a", 0}} },
		"over the limit":    func(e *Event) { e.Key = times("k", MaxBytes) },
	} {
		e := parse(t, head+"}")
		spoil(&e)
		if err := e.Seal(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestLines(t *testing.T) {
	var got []string
	for n, line := range Lines([]byte("\xef\xbb\xbfa\r\n\r\n \t\nb\n\nc")) {
		got = append(got, fmt.Sprintf("%d:%s", n, line))
	}
	if want := []string{"1:a", "4:b", "6:c"}; !reflect.DeepEqual(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestAttr(t *testing.T) {
	attrs := []byte(`{"in":{"n":0}, "n" : 1.50 ,"s":"n\"","\u0074":[1, 2],"twice":1,"twice":2}`)
	for name, want := range map[string]string{"n": "1.50", "s": `"n\""`, "t": "[1, 2]", "twice": "2", "none": ""} {
		if got := Attr(attrs, name); string(got) != want {
			t.Errorf("%s: got %s, want %s", name, got, want)
		}
	}
}

// typical is about 600 bytes, in many short attributes.
var typical = []byte(head + `,"after":{"payments-17":1},"time":"2027-01-05T10:00:00.123Z","attrs":{"amount":129.95,` +
	`"currency":"EUR","route":"import","weight_g":1840,"fragile":false,"depot":"rotterdam-04","scanner":"hh-220871",` +
	`"sender":{"name":"Harbour Books","street":"14 Quay Road","city":"Leith","country":"GB"},"recipient":{"name":` +
	`"Tulip Stationers","street":"Kade 221","city":"Delft","country":"NL"},"size_cm":[30,22,12],"service":"express",` +
	`"trace":"4bf92f3577b34da6a3ce929d0e0e4736","note":"Leave with the neighbour if nobody answers the door"}}`)

func TestHotPathsDoNotAllocate(t *testing.T) {
	var p Parser
	var e Event
	out := make([]byte, 0, 1024)
	allocs := testing.AllocsPerRun(10, func() {
		p.Reset()
		if p.Parse(typical, &e) != nil || e.Seal() != nil || Attr(e.Attrs, "service") == nil {
			t.Fatal("the event was refused")
		}
		out = AppendJSON(out[:0], &e)
	})
	if allocs != 0 {
		t.Errorf("%v allocations", allocs)
	}
}

// shapes holds events of one size with many values and with few.
var shapes = map[string][]byte{
	"many":   typical,
	"greek":  []byte(head + `,"after":{"payments-17":1},"attrs":{"amount":12,"pad":"` + times("λ", 235) + `"}}`),
	"padded": []byte(head + `,"after":{"payments-17":1},"attrs":{"amount":12,"pad":"` + times("x", 470) + `"}}`),
}

func BenchmarkParse(b *testing.B) {
	for name, line := range shapes {
		b.Run(name, func(b *testing.B) {
			var p Parser
			var e Event
			b.SetBytes(int64(len(line)))
			for b.Loop() {
				p.Reset()
				if err := p.Parse(line, &e); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func BenchmarkSeal(b *testing.B) {
	for name, line := range shapes {
		b.Run(name, func(b *testing.B) {
			e := parse(b, string(line))
			for b.Loop() {
				if err := e.Seal(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func TestDigestMergesNoValues(t *testing.T) {
	for _, pair := range [][2]string{
		{"0.10000000000000001", "0.1"}, {"18446744073709552001", "18446744073709552000"}, {"1.00000000000000000001", "1"},
		{"-9007199254740992.5", "-9007199254740992"}, {"1e-999", "0"}, {`["\udce9\udce9"]`, `["\ufffd\ufffd"]`},
	} {
		fine, coarse := parse(t, head+`,"attrs":{"v":`+pair[0]+"}}"), parse(t, head+`,"attrs":{"v":`+pair[1]+"}}")
		if fine.Digest == coarse.Digest || fine.FormerDigests().Rounded != coarse.Digest {
			t.Errorf("%s and %s: digests %x and %x, rounded %x", pair[0], pair[1], fine.Digest, coarse.Digest, fine.FormerDigests().Rounded)
		}
	}
	if parse(t, head+`,"attrs":{"v":0.10000000000000001}}`).Digest != parse(t, head+`,"attrs":{"v":100000000000000010E-18}}`).Digest {
		t.Error("two spellings of one long number differ")
	}
}

func FuzzOnlyIrregularEventsHaveFormerDigests(f *testing.F) {
	for _, attrs := range []string{
		`{"a":1,"b":[2.5,"é",{"c":null}]}`, `{"a":1,"a":2}`, `{"a":[{"b":1,"b":2}]}`, `{"a":"\ud800"}`, `{"\udc00":1}`,
		`{"a":[0.12345678901234567890123]}`, `{"a":123456789012345678901234567890}`, `{"a":9007199254740993}`, `{"a":1e400}`,
	} {
		f.Add(attrs)
	}
	f.Fuzz(func(t *testing.T, attrs string) {
		e := Event{Entity: "e", Key: "k", Type: "t", ID: ID{Source: "s", Seq: 1}, Attrs: []byte(attrs)}
		if e.Seal() != nil || len(e.Attrs) == 0 {
			return
		}
		worked := e
		if worked.Irregular = true; e.FormerDigests() != worked.FormerDigests() {
			t.Errorf("%s passes for regular, and has the former digests %x", attrs, worked.FormerDigests())
		}
	})
}
