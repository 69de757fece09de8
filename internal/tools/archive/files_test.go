package archive

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/rulebook"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/model/verdict"
)

var dawn = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

// recording writes an archive with no cluster, at times of its own.
type recording struct {
	*testing.T
	archiver
}

func newRecording(t *testing.T, dir string, part cluster.Part) *recording {
	w, err := openWriter(dir, &hour{Family: 7, Part: part}, dawn)
	must(t, err)
	t.Cleanup(w.closeFiles)
	w.Timeouts = cluster.Timeouts{Pending: 30 * time.Second, Retain: 24 * time.Hour, RetainIdle: 720 * time.Hour}
	r := &recording{T: t}
	r.writer = w
	return r
}

func (r *recording) add(at time.Time, all ...event.Event) {
	for _, e := range all {
		must(r.T, r.writeEvent(&arrival{Event: e, node: "n1", at: at}))
	}
}

func (r *recording) addStamped(at time.Time, stamp schema.Stamp, e event.Event) {
	must(r.T, r.writeEvent(&arrival{Event: e, node: "n1", at: at, stamp: stamp}))
}

func (r *recording) commitAt(at time.Time) { r.commitUnder(at, orderRules) }

func (r *recording) commitUnder(at time.Time, rules string) {
	r.Through, r.Resume.VerdictsAt = at, at
	must(r.T, r.write(inForce, lineOf(schema.RulesInForce{Sets: map[string]string{"default": rules}})))
	must(r.T, r.commit(at))
}

// threeHours has 1,200 orders, each of which is shipped ten minutes after its capture. The shipment resumes.
func threeHours(t *testing.T) string {
	dir := t.TempDir()
	r := newRecording(t, dir, cluster.Part{})
	var shipments []event.Event
	for step := range 16 {
		at := dawn.Add(time.Duration(step)*10*time.Minute + 5*time.Minute)
		r.add(at, shipments...)
		shipments = nil
		for i := 0; i < 80 && step < 15; i++ {
			all, _ := order(80*step+i, true, 1)
			all[0].Attrs = fmt.Appendf(nil, `{"note":"%x"}`, noise(all[0].Key))
			r.add(at, all[:2]...)
			shipments = append(shipments, all[2])
		}
		r.commitAt(at.Add(5 * time.Minute))
	}
	return dir
}

func noise(seed string) (b []byte) {
	for x := binary.BigEndian.Uint64([]byte(fmt.Sprintf("%8s", seed))); len(b) < 500; x = x*6364136223846793005 + 1442695040888963407 {
		b = append(b, byte(x>>56))
	}
	return b
}

func outcomesOf(t *testing.T, dir string, since time.Time) string {
	files, err := Open(dir)
	if err != nil {
		return err.Error()
	}
	b, counts := &Backtest{}, map[string]int{}
	b.Since = since
	got, err := backtest(t, files, b)
	for _, v := range got {
		counts[v.Entity+" "+v.Outcome.String()+" "+v.ReasonCode()]++
	}
	return fmt.Sprint(counts, err)
}

func TestFilesAreReadAsPeopleLeaveThem(t *testing.T) {
	const (
		second = "2027-01-01T01-00-00Z.1of1"
		packed = second + ".events.jsonl.gz"
		rules  = second + ".in-force.jsonl.gz"
		whole  = "map[order satisfied match:1200] <nil>"
		holed  = "map[order inconclusive dropped:80 order satisfied match:640 rove.archive inconclusive dropped:1] <nil>"
	)
	original := threeHours(t)
	read := func(name string) []byte {
		text, err := os.ReadFile(filepath.Join(original, name))
		must(t, err)
		return text
	}
	in, err := gzip.NewReader(bytes.NewReader(read(packed)))
	must(t, err)
	text, err := io.ReadAll(in)
	must(t, err)
	var repacked bytes.Buffer
	out, _ := gzip.NewWriterLevel(&repacked, gzip.NoCompression)
	_, _ = out.Write(text)
	must(t, out.Close())
	flipped := read(packed)
	flipped[len(flipped)/2] ^= 0x10
	windows := func(text []byte) []byte {
		return append([]byte("\ufeff"), bytes.ReplaceAll(text, []byte("\n"), []byte("\r\n\r\n"))...)
	}
	type files = map[string][]byte // nil removes one
	for name, c := range map[string]struct {
		files files
		want  string
	}{
		"as written":      {nil, whole},
		"unpacked":        {files{packed: nil, second + ".events.jsonl": bytes.TrimSpace(text)}, whole},
		"on Windows":      {files{packed: nil, second + ".events.jsonl": windows(text), second + ".json": windows(read(second + ".json"))}, whole},
		"packed again":    {files{packed: repacked.Bytes()}, whole},
		"with a tail":     {files{packed: append(read(packed), "\x00torn"...)}, whole},
		"among others":    {files{"._" + packed: {0}, "notes.json": {'{'}}, whole},
		"moved":           {files{packed: nil, second + ".json": nil, rules: nil, "old/" + rules: read(rules), "old/" + packed: read(packed), "old/" + second + ".json": read(second + ".json")}, whole},
		"copied":          {files{"old/" + packed: read(packed), "old/" + second + ".json": read(second + ".json")}, whole},
		"without events":  {files{packed: nil}, holed},
		"emptied":         {files{packed: {}}, holed},
		"an hour less":    {files{packed: nil, second + ".json": nil, rules: nil}, holed},
		"cut short":       {files{packed: read(packed)[:30_000]}, "rove.archive inconclusive dropped:1] <nil>"},
		"with a bad bit":  {files{packed: flipped}, packed + " is damaged"},
		"a bad line":      {files{packed: nil, second + ".events.jsonl": bytes.Replace(text, []byte("arrived"), []byte("came"), 1)}, `"arrived" must be a time`},
		"only returns":    {files{packed: nil, second + ".events.jsonl": bytes.ReplaceAll(text, []byte("\n"), []byte("\r"))}, "on each line"},
		"no summary":      {files{second + ".json": nil}, "has no summary"},
		"a bad summary":   {files{second + ".json": {'{'}}, second + ".json is damaged"},
		"of two archives": {files{second + ".json": bytes.Replace(read(second+".json"), []byte(`"id":`), []byte(`"was":`), 1)}, "of different archives"},
		"a later format":  {files{second + ".json": []byte(`{"format":2}`)}, "a newer release"},
	} {
		dir := t.TempDir()
		must(t, os.CopyFS(dir, os.DirFS(original)))
		must(t, os.Mkdir(filepath.Join(dir, "old"), 0o700))
		for name, text := range c.files {
			if text == nil {
				must(t, os.Remove(filepath.Join(dir, name)))
			} else {
				must(t, os.WriteFile(filepath.Join(dir, name), text, 0o600))
			}
		}
		if got := outcomesOf(t, dir, time.Time{}); !strings.Contains(got, c.want) || strings.Contains(got, "violated") {
			t.Errorf("%s: %s, want %s", name, got, c.want)
		}
	}
}

// Garbage may or may not pass for more of the packed stream.
func TestAFileThatIsCutAndHasATailIsAGapOrIsRefused(t *testing.T) {
	dir := threeHours(t)
	path := filepath.Join(dir, "2027-01-01T01-00-00Z.1of1.events.jsonl.gz")
	packed, err := os.ReadFile(path)
	must(t, err)
	for _, length := range []int{0, 5, 11, 100, 1000, len(packed) / 2, len(packed) - 9, len(packed) - 1} {
		must(t, os.WriteFile(path, append(packed[:length:length], "\x1f\x8b\x00\x00torn"...), 0o600))
		got := outcomesOf(t, dir, time.Time{})
		whole := got == "map[order satisfied match:1200] <nil>" // only the stream's end is lost
		if told := strings.Contains(got, "rove.archive inconclusive dropped") || strings.Contains(got, "is damaged"); !told && !whole || strings.Contains(got, "violated") {
			t.Errorf("cut at %d: %s", length, got)
		}
	}
}

func TestOldHoursMayBeRemoved(t *testing.T) {
	dir := threeHours(t)
	for _, end := range []string{"json", "events.jsonl.gz", "in-force.jsonl.gz"} {
		must(t, os.Remove(filepath.Join(dir, "2027-01-01T00-00-00Z.1of1."+end)))
	}
	must(t, os.Mkdir(filepath.Join(dir, "lost+found"), 0))
	for since, want := range map[time.Duration]string{
		70 * time.Minute: "map[order satisfied match:720] <nil>",
		30 * time.Minute: "map[order inconclusive dropped:80 order satisfied match:720 rove.archive inconclusive dropped:1] <nil>",
	} {
		if got := outcomesOf(t, dir, dawn.Add(since)); got != want {
			t.Errorf("since %v: %s, want %s", since, got, want)
		}
	}
}

func TestAnAbsentPartIsAGap(t *testing.T) {
	dir := t.TempDir()
	for part, want := range []string{"map[rove.archive inconclusive dropped:1] <nil>", "map[] <nil>"} {
		newRecording(t, dir, cluster.Part{Index: part, Of: 2}).commitAt(dawn.Add(time.Minute))
		if got := outcomesOf(t, dir, time.Time{}); got != want {
			t.Errorf("with %d parts: %s", part+1, got)
		}
	}
}

// Each order's shipment has lost its context, and has no capture beside it.
func TestDoubtSettlesOnlyWhereTheClusterCouldSettleIt(t *testing.T) {
	dir := t.TempDir()
	r, at := newRecording(t, dir, cluster.Part{}), dawn.Add(10*time.Minute)
	var run verdictRun
	for i, theirs := range []verdict.Verdict{
		{},
		{Outcome: verdict.Inconclusive, Reason: verdict.Unsure, Instance: verdict.Instance{Rule: "paid-first"}, UnixMilli: at.Add(35 * time.Second).UnixMilli()},
		{Outcome: verdict.Inconclusive, Reason: verdict.Dropped, Instance: verdict.Instance{Rule: verdict.Monitor}, UnixMilli: at.Add(time.Second).UnixMilli(), Message: monitor.SuspectedMessage},
	} {
		all, _ := order(i, false, 0)
		all[1].After, theirs.Entity, theirs.Key = []event.ID{event.Lost}, "order", all[1].Key
		r.add(at, all...)
		run.add(&theirs, verdict.AppendJSON(nil, &theirs))
	}
	must(t, r.takeVerdicts(run, "", at))
	r.commitAt(at.Add(time.Minute))
	if got := outcomesOf(t, dir, time.Time{}); got != "map[order inconclusive dropped:1 order inconclusive unsure:2 order violated no_match:1] <nil>" {
		t.Error(got)
	}
}

func TestRepeatsAreKnownForAGenerationAcrossRestarts(t *testing.T) {
	path, at := filepath.Join(t.TempDir(), "seen"), seenPlace{}
	for next := range 20 {
		s, err := openSeen(path, &at)
		must(t, err)
		s.most = 3
		for earlier := max(next-3, 0); earlier <= next; earlier++ {
			if isNew, _ := s.add(identity{byte(earlier)}, ticks{}, 0); isNew != (earlier == next) {
				t.Fatalf("at %d, %d is taken wrongly", next, earlier)
			}
		}
		must(t, s.sync())
		s.tidy()
		committed := at
		s.add(identity{byte(next + 1)}, ticks{}, 0) // which no commit counts
		must(t, s.sync())
		at = committed
	}
	if files, _ := filepath.Glob(path + "*"); len(files) > 3 {
		t.Errorf("left: %v", files)
	}
}

func TestANodesClockIsCorrectedByWhatItIsProvenOff(t *testing.T) {
	for off, want := range map[time.Duration]time.Duration{-time.Hour: -time.Hour, time.Second: 0, time.Hour: time.Hour - 2*time.Second} {
		if got := decodePage(&schema.TracePage{UnixNano: dawn.Add(off).UnixNano()}, "n1", dawn, dawn.Add(2*time.Second)).skew; got != want {
			t.Errorf("%v off: %v", off, got)
		}
	}
}

// The connector reads for ten minutes, is down for ten, and finds its break just after its return. The cluster has no such rule, so no verdict tells of that.
func TestNoDoubtSettlesInABacktestAcrossAConnectorsBreak(t *testing.T) {
	const rules, name, gate = "{entity: order, settle: 1s, rules: [{name: r, when: captured, require: paid}]}", "postgres:erp", "erp.0/0#~break"
	dir := t.TempDir()
	r := newRecording(t, dir, cluster.Part{})
	roster, log := schema.Roster{Family: r.Family, Cluster: r.Family, Timeouts: r.Timeouts}, schema.RosterLog{}
	const back = 1200
	for second := range 1800 {
		if second < 600 || second >= back {
			log.Version++
		}
		if second == back+2 {
			log.Broken, log.Proofs = true, []string{gate}
		}
		roster.Logs = map[string]schema.RosterLog{name: log}
		must(t, r.takeRoster(&roster, dawn.Add(time.Duration(second)*time.Second)))
	}
	r.add(dawn.Add(24*time.Minute), event.Event{Entity: "order", Key: "whole", Type: event.JoinType, ID: event.ID{Source: gate, Seq: 1}})
	for key, minute := range map[string]time.Duration{"before": 5, "meanwhile": 11, "after": 25, "whole": 25} {
		r.add(dawn.Add(minute*time.Minute), event.Event{Entity: "order", Key: key, Type: "captured", ID: event.ID{Source: "bank", Seq: 1}})
	}
	connector := rulebook.Connector{Name: name, Log: "erp.0/", Ordered: true, Unnamed: []rulebook.Unnamed{{Entity: "order", Type: "paid"}}}
	r.Through = r.Resume.RosterAt
	must(t, r.write(inForce, lineOf(schema.RulesInForce{Sets: map[string]string{"default": rules}, Connectors: []rulebook.Connector{connector}})))
	must(t, r.commit(r.Through))
	files, err := Open(dir)
	must(t, err)
	verdicts, err := backtest(t, files, &Backtest{})
	must(t, err)
	got := map[string]string{}
	for _, v := range verdicts {
		got[v.Key] = v.ReasonCode()
	}
	if fmt.Sprint(got) != "map[after:unsure before:no_match meanwhile:unsure whole:no_match]" {
		t.Error(got)
	}
}
