package check

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/oracle"
)

const orderRules = `
entity: order
ends: [closed]
rules:
  - {name: paid-first, when: shipped as s, require: placed -> paid as p, where: p.n >= s.n}
  - {name: closed-once, never: "closed, closed"}
  - {name: answered, when: asked, expect: paid, within: 1m}
`

func orderSet(t testing.TB) *rules.Set {
	t.Helper()
	set, err := rules.Parse([]byte(orderRules))
	if err != nil {
		t.Fatal(err)
	}
	return set
}

// randomEvents interleaves the histories of many keys, with repeats and gaps.
// Most keys end early and get more events much later, and a few are long.
func randomEvents(t testing.TB, keys int) (events []event.Event, lines []byte) {
	random := rand.New(rand.NewPCG(1, 2))
	types := []string{"placed", "paid", "shipped", "closed", "closed", "asked"}
	for k := range keys {
		seqs := map[string]uint64{}
		var last event.ID
		length := 6
		if k%1000 == 0 {
			length = 150
		}
		for range length {
			source := fmt.Sprint("s", random.IntN(length/2))
			seqs[source]++
			e := event.Event{
				Entity: "order", Key: fmt.Sprint("k", k), Type: types[random.IntN(len(types))],
				ID: event.ID{Source: source, Seq: seqs[source]}, Attrs: fmt.Appendf(nil, `{"n":%d}`, random.IntN(100)),
			}
			if last.Seq > 0 && random.IntN(4) > 0 {
				e.After = []event.ID{last}
			}
			last = e.ID
			if e.Seal() != nil {
				t.Fatalf("bad event %+v", e)
			}
			for range []int{0, 2, 1}[min(random.IntN(200), 2)] {
				events = append(events, e)
			}
		}
	}
	for i := range events {
		j := min(i+random.IntN(50), len(events)-1)
		if random.IntN(20) == 0 {
			j = random.IntN(len(events))
		}
		events[i], events[j] = events[j], events[i]
	}
	for i := range events {
		lines = append(event.AppendJSON(lines, &events[i]), '\n')
	}
	return events, lines
}

func collect(ctx context.Context, set *rules.Set, in io.Reader, workers int) (verdicts []verdict.Verdict, err error) {
	_, err = Run(ctx, set, in, Options{Workers: workers, Verdict: func(v *verdict.Verdict) error {
		verdicts = appendCopies(verdicts, []verdict.Verdict{*v})
		return nil
	}})
	return verdicts, err
}

func asFile(text string) *io.SectionReader {
	return io.NewSectionReader(strings.NewReader(text), 0, int64(len(text)))
}

func outcomes(verdicts []verdict.Verdict) (lines []string) {
	for _, v := range verdicts {
		lines = append(lines, fmt.Sprint(v.Key, v.Instance, v.Outcome, v.Reason))
	}
	slices.Sort(lines)
	return lines
}

func TestAnyNumberOfCoresGivesTheOraclesVerdictsInOneOrder(t *testing.T) {
	set := orderSet(t)
	events, lines := randomEvents(t, 10_000)
	truth, err := oracle.Evaluate([]byte(orderRules), events)
	if err != nil {
		t.Fatal(err)
	}
	want, err := Events(set, events)
	if err != nil || !slices.Equal(outcomes(want), outcomes(truth)) {
		t.Fatalf("%d verdicts differ from the oracle's %d (%v)", len(want), len(truth), err)
	}
	for _, workers := range []int{1, 2, 3, 8} {
		in := iotest.DataErrReader(bytes.NewReader(lines))
		if workers%2 == 0 {
			in = asFile(string(lines))
		}
		got, err := collect(t.Context(), set, in, workers)
		if err != nil || len(got) != len(want) {
			t.Fatalf("%d workers: %d verdicts, want %d (%v)", workers, len(got), len(want), err)
		}
		for i := range got {
			if got[i] != want[i] {
				t.Fatalf("%d workers: verdict %d is\n%+v, want\n%+v", workers, i, got[i], want[i])
			}
		}
	}
}

func TestEachLineOfAFileIsInOneChunk(t *testing.T) {
	buffer := make([]byte, chunkRoom)
	for _, first := range []int{0, chunkBytes - 3, chunkBytes - 2, chunkBytes - 1, chunkBytes, chunkBytes + filePage - 1, chunkBytes + filePage, 2*chunkBytes - 2, 2*chunkBytes - 1, blockBytes - 1} {
		for _, rest := range []string{"", "b", "b\n", "\n\nb\nc", strings.Repeat("b", blockBytes-1) + "\nc"} {
			text, got := strings.Repeat("a", first)+"\n"+rest, ""
			for offset := 0; offset < len(text); offset += chunkBytes {
				part, err := readChunk(asFile(text), int64(offset), buffer)
				got += string(part)
				if err != nil || got != text && !strings.HasSuffix(got, "\n") {
					t.Fatalf("lines of %d and %d bytes: a part ends after %d (%v)", first, len(rest), len(got), err)
				}
			}
			if got != text {
				t.Errorf("lines of %d and %d bytes: the parts have %d", first, len(rest), len(got))
			}
		}
	}
}

// FuzzFile lays any text across the end of a chunk or a block, and holds the reader of files to that of streams.
func FuzzFile(f *testing.F) {
	set := orderSet(f)
	_, lines := randomEvents(f, 3)
	f.Add(lines[:bytes.LastIndexByte(lines[:600], '\n')], uint16(100), uint8(0))
	f.Add([]byte("\xef\xbb\xbf"+`{"entity":"order","key":"k","type":"shipped","source":"s","seq":1}`+"\r\n\r\n{"), uint16(1), uint8(7))
	f.Fuzz(func(t *testing.T, text []byte, before uint16, chunks uint8) {
		if len(text) > event.MaxBytes {
			t.Skip() // they word this error differently
		}
		blank := strings.Repeat(strings.Repeat(" ", 1023)+"\n", (1+int(chunks%8))*chunkBytes/1024)
		input := blank[before%1024:] + string(text)
		want, wantErr := collect(t.Context(), set, strings.NewReader(input), 1)
		if got, err := collect(t.Context(), set, asFile(input), 2); !slices.Equal(got, want) || fmt.Sprint(err) != fmt.Sprint(wantErr) {
			t.Errorf("got %v, %v\nwant %v, %v", got, err, want, wantErr)
		}
	})
}

func TestEndedKeysLeaveMemoryAndKeepTheirPast(t *testing.T) {
	const keys = 20_000
	entity := orderSet(t).Entity("order")
	f := newFolder(t.Context())
	defer f.close()
	for seq := range uint64(2) {
		for k := range keys {
			e := event.Event{Key: fmt.Sprint(k), Type: "closed", ID: event.ID{Source: "web", Seq: seq + 1}}
			if verdicts, err := f.fold(newName(entity, e.Key), &e); err != nil || len(verdicts) != int(seq) {
				t.Fatalf("event %d of key %d gave %v, %v", e.Seq, k, verdicts, err)
			}
		}
	}
	if f.keys.count > lingering || f.attic.written == 0 {
		t.Errorf("%d keys are in memory, and %d bytes on disk", f.keys.count, f.attic.written)
	}
}

func TestArchiveTellsKeysWithOneHashApart(t *testing.T) {
	var a attic
	defer a.close()
	nameIn := func(entity int) name { return newName(&rules.Entity{Index: entity}, "k") }
	for i, state := range []string{"old", "other", "new"} {
		if err := a.put(nameIn(i%2), []byte(state)); err != nil {
			t.Fatal(err)
		}
	}
	for entity, want := range []string{"new", "other", ""} {
		if got, err := a.get(nameIn(entity)); err != nil || string(got) != want {
			t.Errorf("entity %d: got %q, %v", entity, got, err)
		}
	}
}

func TestBadInputNamesItsLine(t *testing.T) {
	set := orderSet(t)
	events, good := randomEvents(t, 2000)
	for want, bad := range map[string]string{
		`"key" is missing`:            `{"entity":"order"}`,
		`no rules for entity "other"`: `{"entity":"other","key":"k","type":"t","source":"s","seq":1}`,
		"over the limit":              strings.Repeat("x", event.MaxBytes+1),
		"it is over the limit":        strings.Repeat("x", 3*event.MaxBytes),
	} {
		text := string(good) + "\n" + bad + "\n" + string(good)
		for _, in := range []io.Reader{strings.NewReader(text), asFile(text)} {
			got, err := collect(t.Context(), set, in, 3)
			if at, ok := errors.AsType[*LineError](err); !ok || at.Line != len(events)+2 || !strings.Contains(err.Error(), want) {
				t.Errorf("got %v, want %q on line %d", err, want, len(events)+2)
			}
			if len(got) == 0 || slices.ContainsFunc(got, func(v verdict.Verdict) bool { return v.Outcome == verdict.Inconclusive }) {
				t.Errorf("%s: want the verdicts so far, and none from a timeout", want)
			}
		}
	}
	broken := errors.New("the disk is gone")
	if _, err := collect(t.Context(), set, io.MultiReader(bytes.NewReader(good[:1000]), iotest.ErrReader(broken)), 2); !errors.Is(err, broken) {
		t.Errorf("got %v", err)
	}
}

func TestAnOpenPipeGetsVerdictsAndCanBeCancelled(t *testing.T) {
	r, w := io.Pipe()
	defer w.Close()
	go fmt.Fprintln(w, `{"entity":"order","key":"k","type":"shipped","source":"s","seq":1}`)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err := Run(ctx, orderSet(t), r, Options{Verdict: func(*verdict.Verdict) error {
		cancel()
		return nil
	}})
	if !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}

func TestAnEndlessFoldCanBeCancelled(t *testing.T) {
	set, err := rules.Parse([]byte(`{entity: e, rules: [{name: r, never: "t[attrs.l.all(x, attrs.l.all(y, attrs.l.all(z, x == z)))]"}]}`))
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	line := `{"entity":"e","key":"k","type":"t","source":"s","seq":1,"attrs":{"l":[` + strings.Repeat("1,", 10_000) + "1]}}"
	if got, err := collect(ctx, set, asFile(line), 2); len(got) > 0 || !errors.Is(err, ctx.Err()) || err == nil {
		t.Errorf("got %v, %v", got, err)
	}
}

// BenchmarkScaling reports how many times longer ten times the keys take on one core.
func BenchmarkScaling(b *testing.B) {
	set := orderSet(b)
	for _, keys := range []int{1000, 10_000} {
		b.Run(fmt.Sprint("keys/", keys), func(b *testing.B) {
			_, few := randomEvents(b, keys)
			_, many := randomEvents(b, 10*keys)
			best := [2]time.Duration{math.MaxInt64, math.MaxInt64}
			for b.Loop() {
				for i, lines := range [][]byte{few, many} {
					start := time.Now()
					if _, err := Run(b.Context(), set, bytes.NewReader(lines), Options{Workers: 1, Verdict: discard}); err != nil {
						b.Fatal(err)
					}
					best[i] = min(best[i], time.Since(start))
				}
			}
			b.ReportMetric(float64(best[1])/float64(best[0]), "times")
		})
	}
}

func discard(*verdict.Verdict) error { return nil }

func BenchmarkRun(b *testing.B) {
	set := orderSet(b)
	events, lines := randomEvents(b, 20_000)
	for b.Loop() {
		if _, err := Run(b.Context(), set, bytes.NewReader(lines), Options{Verdict: discard}); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.N*len(events))/b.Elapsed().Seconds(), "events/s")
}

func TestAnUnreadableTimeIsPointedOut(t *testing.T) {
	set, err := rules.Parse([]byte("entity: e\nrules: [{name: r, when: a, expect: b, within: 1s}]"))
	if err != nil {
		t.Fatal(err)
	}
	const line = `{"entity":"e","key":"k","type":"%s","source":"s","seq":%d,"time":"noon"}` + "\n"
	var lines []int
	_, err = Run(t.Context(), set, strings.NewReader(fmt.Sprintf(line+line+line, "other", 1, "a", 2, "b", 3)), Options{
		Verdict: func(*verdict.Verdict) error { return nil },
		BadTime: func(line int) { lines = append(lines, line) },
	})
	if err != nil || !slices.Equal(lines, []int{2}) {
		t.Errorf("lines %d, %v", lines, err)
	}
}
