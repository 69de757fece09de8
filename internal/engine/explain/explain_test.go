package explain

import (
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/model/verdict"
)

// input checks a history against one rule, given as YAML fields with "; " between. Events have "; " between
// them too, and are written "TYPE SOURCE:SEQ", then any of "<SOURCE:SEQ", "@SECONDS", attributes, "resumes" and "dropped".
func input(t *testing.T, rule, history string) *Input {
	t.Helper()
	set, err := rules.Parse([]byte("entity: parcel\nrules:\n  - name: r\n    " + strings.ReplaceAll(rule, "; ", "\n    ")))
	if err != nil {
		t.Fatal(err)
	}
	id := func(text string) (string, uint64) {
		source, digits, _ := strings.Cut(text, ":")
		seq, _ := strconv.ParseUint(digits, 10, 64)
		return source, seq
	}
	var lines strings.Builder
	for text := range strings.SplitSeq(history, "; ") {
		words, after := strings.Fields(text), map[string]uint64{}
		e := map[string]any{"entity": "parcel", "key": "P1", "type": words[0], "after": after}
		e["source"], e["seq"] = id(words[1])
		for _, word := range words[2:] {
			switch word[0] {
			case '<':
				source, seq := id(word[1:])
				after[source] = seq
			case '@':
				e["time"] = json.RawMessage(word[1:])
			case '{':
				e["attrs"] = json.RawMessage(word)
			default:
				e[word] = true
			}
		}
		if err := json.NewEncoder(&lines).Encode(e); err != nil {
			t.Fatal(err)
		}
	}
	in, err := FromFile(t.Context(), set.Entity("parcel"), "P1", strings.NewReader(lines.String()))
	if err != nil {
		t.Fatal(err)
	}
	return in
}

// summary writes the causes and marks of the first finding of the rule.
func summary(x schema.Explanation) string {
	f := x.Findings[slices.IndexFunc(x.Findings, func(f schema.Finding) bool { return f.Rule == "r" })]
	parts := []string{f.Outcome}
	for _, c := range f.Causes {
		parts = append(parts, fmt.Sprintf("[%s] %s", c.Kind, c.Text))
	}
	for _, m := range f.Marks {
		parts = append(parts, fmt.Sprintf("%s=%s:%d", m.Role, x.Events[m.Event].Source, x.Events[m.Event].Seq))
	}
	return strings.Join(parts, " ")
}

func wantParts(t *testing.T, got string, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if !strings.Contains(got, part) {
			t.Errorf("no %q in: %s", part, got)
		}
	}
}

const (
	order   = "when: released; require: cleared -> paid"
	covered = "when: released; require: cleared as c -> paid as p; where: p.amount >= c.duty"
	answer  = "when: held as h; expect: freed as f; within: 1m"
	parts   = `when: t as t; until: distinct("p", attrs.id) >= t.n; within: 1m`
)

func TestCauses(t *testing.T) {
	for _, c := range []struct {
		name, rule, history string
		want                []string
	}{
		{"never", order, "cleared c:1; released d:1 <c:1", []string{"[never_happened] paid never"}},
		{"afterwards", order, "cleared c:1; released d:1 <c:1; paid p:1 <d:1", []string{"[afterwards] paid (p:1)", "offender=p:1"}},
		{"unlinked from the trigger", order, "cleared c:1; paid p:1 <c:1; released d:1", []string{"[unlinked]", "from p to d. trigger", "step=c:1"}},
		{"unlinked within the chain", order, "cleared c:1; paid p:1; released d:1 <c:1 <p:1", []string{"[unlinked]", "from c to p."}},
		{"two faults", order, "paid p:1; released d:1", []string{"[unlinked]", "[never_happened] cleared"}},
		{"wrong order", order, "paid p:1; cleared c:1 <p:1; released d:1 <c:1", []string{"[wrong_order] cleared (c:1) happened after paid (p:1)"}},
		{"where", covered, `cleared c:1 {"duty":10}; paid c:2 {"amount":5}; released c:3`, []string{"[where]", "c.duty is 10", "p.amount is 5"}},
		{"where unknown", covered, `cleared c:1; paid c:2 {"amount":5}; released c:3`, []string{"inconclusive [where]", "c.duty is missing"}},
		{"guard", "when: released; require: paid[attrs.ok]", `paid c:1 {"ok":false}; released c:2`, []string{"[guard]", "attrs.ok is false"}},
		{"guard unknown", "when: released[attrs.ok]; require: paid", `released c:1`, []string{"inconclusive [guard]", "attrs.ok is missing"}},
		{"not", "when: released; require: cleared -> not revoked", "cleared c:1; revoked c:2; released c:3", []string{"[intervened] revoked (c:2)", "offender=c:2"}},
		{"too old", "when: t; require: a; window: {last: 1m, by: attrs.at}", `a c:1 {"at":5}; t c:2 {"at":66}`, []string{"[out_of_sight] a (c:1) happened 1m1s before", "offender=c:1"}},
		{"no time", "when: t; require: a; window: {last: 1m, by: attrs.at}", `a c:1; t c:2 {"at":66}`, []string{"inconclusive [guard] a (c:1) has no time"}},
		{"before the marker", "when: t; require: a; since: m", "a c:1; m c:2; t c:3", []string{"[out_of_sight] a (c:1) happened before m (c:2)"}},
		{"unknown marker", "when: t; require: a; since: m[attrs.ok]", "a c:1; m c:2; t c:3", []string{"inconclusive [guard]", "attrs.ok is missing"}},
		{"total in sight", `when: t; assert: sum("a", attrs.n) == 3; since: m`, `a c:1 {"n":1}; m c:2; a c:3 {"n":2}; t c:4`, []string{"is 2, over 1 event since m"}},
		{"one of two", "when: released; require: signed, signed", "signed c:1; released c:2", []string{"[never_happened] another signed"}},
		{"not concurrent", "when: released; require: a || b", "b c:1; a c:2; released c:3", []string{"[wrong_order] b (c:1) happened before a (c:2)"}},
		{"forbid", "when: released; forbid: seized -> not freed", "seized c:1; released c:2", []string{"[matched]", "offender=c:1"}},
		{"race", "never: rerouted || loaded", "rerouted a:1; loaded b:1", []string{"raced", "offender=a:1", "offender=b:1"}},
		{"twice", "never: sent, sent", "sent a:1; sent a:2", []string{"[matched]", "offender=a:1", "offender=a:2"}},
		{"satisfied", order, "cleared c:1; paid c:2; released c:3", []string{"satisfied trigger=c:3 step=c:1 step=c:2"}},
		{"resumed", order, "paid p#9:1; cleared p#10:1 resumes; released p#10:2", []string{"[wrong_order]"}},
		{"not resumed", order, "paid p#9:1; cleared p#10:1; released p#10:2", []string{"[unlinked]"}},
		{"unanswered", answer, "held a:1", []string{"[never_happened] freed"}},
		{"answered without context", answer, "held a:1; freed b:1", []string{"[unlinked]", "from a to b."}},
		{"answered too soon", answer, "freed a:1; held a:2", []string{"[wrong_order]"}},
		{"answered wrongly", answer + "; where: h.id == f.id", `held a:1 {"id":1}; freed a:2 {"id":2}`, []string{"[where]", "h.id is 1", "f.id is 2"}},
		{"answered wrongly in any order", answer + "; order: any; where: h.id == f.id", `freed a:1 {"id":2}; held b:1 {"id":1}`, []string{"[where] Both happened", "f.id is 2"}},
		{"answered long before", answer + "; order: any", "freed a:1 @0; held b:1 @61", []string{"[late] freed (a:1) matches, but its time is 1m1s earlier"}},
		{"past its own deadline", "when: t as t; expect: a; within: {expr: t.s}", `t a:1 @0 {"s":5}; a a:2 @6`, []string{"[late]", "6s later, which is not within 5s"}},
		{"no deadline", "when: t as t; expect: a; within: {expr: t.s}", `t a:1 {"s":-5}`, []string{"[guard] t (a:1) has no deadline", "at most 366d: t.s is -5"}},
		{"given unknown", "when: t; given: f[attrs.ok]; require: a", "f a:1; t a:2", []string{"inconclusive [guard]", "for f (a:1): attrs.ok is missing"}},
		{"too few parts", parts, `t a:1 @0 {"n":2}; p a:2 @1 {"id":1}; p a:3 @61 {"id":2}; p b:1 {"id":3}`,
			[]string{"is 1, over 1 event; t.n is 2", "[late] p (a:3)", "[unlinked] t (a:1) and p (b:1)", "step=a:2"}},
		{"all parts", parts, `t a:1 {"n":2}; p a:2 {"id":1}; p a:3 {"id":2}`, []string{"satisfied trigger=a:1 step=a:3"}},
		{"no start", order + "\nstarts: [made]", "made m:1; released d:1", []string{"[no_start] released (d:1) follows no made", "from m to d."}},
		{"only links lack", order + "; unlinked: {wait: 1s}", "cleared c:1; paid p:1; released p:2", []string{"inconclusive [unlinked]", "from c to p.", "offender=c:1 step=p:1"}},
		{"gap", order, "released d:1 <p:9000000000000", []string{"[awaiting]", "p:1..9000000000000 (missing)"}},
		{"drop", order, "x p:1 dropped; released d:1 <p:1", []string{"p:1 (dropped)"}},
		{"cycle", order, "x p:1 <d:1; released d:1 <p:1", []string{"cycle"}},
		{"it may be the missing one", order, "cleared c:1; released c:2; x p:2", []string{"[undetermined] paid is not among"}},
		{"its past is missing", order, "cleared c:1; released c:2; paid p:2", []string{"[undetermined] paid (p:2) and released (c:2) both"}},
	} {
		t.Run(c.name, func(t *testing.T) { wantParts(t, summary(Explain(input(t, c.rule, c.history))), c.want...) })
	}
}

func TestOpenInstancesSayWhatTheyWaitFor(t *testing.T) {
	for _, c := range []struct{ rule, history, want string }{
		{answer + "; order: any", "held a:1", "waits for freed to come within 1m0s"},
		{answer + "; given: x", "held a:1; x a:2; held a:3; held b:1", "held (a:3) waits for freed"},
		{parts, `t a:1 {"n":2}; p a:2 {"id":1}`, "is 1, over 1 event; t.n is 2"},
		{order + "; unlinked: {wait: 5s}", "released a:1", "waits 5s for events that only lack a link"},
	} {
		in := input(t, c.rule, c.history)
		var m monitor.Monitor
		if err := m.Load(in.Rules, "P1", nil); err != nil {
			t.Fatal(err)
		}
		for i := range in.Arrivals {
			m.Fold(&in.Arrivals[i].Event, 1, 1)
		}
		in.Monitor.Verdicts, in.Reach = m.Verdicts(), m.Reach()
		x := Explain(in)
		if wantParts(t, summary(x), "pending [awaiting]", c.want); len(x.Findings) != 1 {
			t.Errorf("%s: %+v", c.rule, x.Findings)
		}
	}
}

func TestMisspelledTypesGetAHint(t *testing.T) {
	for history, want := range map[string]string{
		"cleared c:1; pain c:2; pain c:3; released c:4": "The rules name paid, and the key has pain (c:2): is it a typing error?",
		"cleared c:1; pahyd c:2; released c:3":          "The rules name paid, and the key has pahyd (c:2): is it a typing error?",
		"cleared c:1; paid c:2; relaesed c:3":           "The rules name released, and the key has relaesed (c:3): is it a typing error?",
		"paid c:1; pain c:2; scanned c:3":               "",
	} {
		if got := strings.Join(Explain(input(t, order, history)).Hints, "\n"); got != want {
			t.Errorf("%s: got %q, want %q", history, got, want)
		}
	}
}

func TestAbsentEventsAreNeverSaidNotToHaveHappened(t *testing.T) {
	const history = "cleared c:1; released d:1 <c:1; paid p:1"
	for _, c := range []struct {
		name   string
		lost   int
		unread []string
		state  schema.EventState
	}{
		{"the needed event expired", 2, nil, schema.EventReady},
		{"the needed event is unreachable", 2, []string{"n3"}, schema.EventReady},
		{"the past expired", 0, nil, schema.EventExpired},
		{"the past is unreachable", 0, []string{"n3"}, schema.EventUnreachable},
		{"the trigger expired", 1, nil, schema.EventReady},
	} {
		in := input(t, order, history)
		in.Arrivals, in.Unread = slices.Delete(in.Arrivals, c.lost, c.lost+1), c.unread
		x := Explain(in)
		if got := summary(x); !strings.HasPrefix(got, "violated [undetermined]") || len(x.Gaps) == 0 || x.Events[0].State != c.state {
			t.Errorf("%s: %s, gaps %q, events %+v", c.name, got, x.Gaps, x.Events)
		}
	}
}

func TestAnExpiredGenerationMayHoldTheLink(t *testing.T) {
	in := input(t, "when: released; require: paid -> not revoked", "paid p:1; revoked d#1:1 <p:1; released d#2:1 resumes")
	in.Arrivals = slices.Delete(in.Arrivals, 1, 2)
	wantParts(t, summary(Explain(in)), "[undetermined]")
}

func TestPendingNamesWhatIsAwaitedAndFromWhere(t *testing.T) {
	in := input(t, order, "cleared p:1; cleared p:1; released d:1 <p:3 <q:1")
	for i, node := range []string{"n1", "n2", "n2"} {
		in.Arrivals[i].Node = node
	}
	in.Monitor.Verdicts = nil
	x := Explain(in)
	wantParts(t, summary(x), "pending [awaiting]", "p:2..3 (missing), q:1 (missing)")
	if len(x.Awaited) != 2 || x.Awaited[0].LastNode != "n2" || x.Awaited[1].LastNode != "" {
		t.Errorf("awaited: %+v", x.Awaited)
	}
	if got := fmt.Sprint(x.Route, x.Events[0].Nodes, len(x.Events)); got != "[{n1 1} {n2 2}] [n1 n2] 4" {
		t.Errorf("route, nodes of the repeat, and vertices: %s", got)
	}
}

func TestTenThousandEventsFromAThousandSources(t *testing.T) {
	var events []string
	previous := ""
	for i := range 10_000 {
		id := event.ID{Source: fmt.Sprint("s", i%1000), Seq: uint64(i/1000 + 1)}
		events = append(events, fmt.Sprintf("%s %s:%d %s", []string{"cleared", "revoked", "released"}[i%3], id.Source, id.Seq, previous))
		previous = fmt.Sprintf("<%s:%d", id.Source, id.Seq)
	}
	x := Explain(input(t, "when: released; require: cleared -> not revoked", strings.Join(events, "; ")))
	if len(x.Events) != 10_000 || len(x.Findings) != 3333 || len(x.Events[9999].Follows) != 1 {
		t.Fatalf("%d events, %d findings", len(x.Events), len(x.Findings))
	}
	for _, f := range x.Findings {
		if f.Causes[0].Kind != schema.Intervened {
			t.Fatalf("%+v", f)
		}
	}
}

func TestEndlessLoopsEndWithTheBudget(t *testing.T) {
	t.Parallel()
	list := `{"l":[` + strings.Repeat("1,", 5000) + `1]}`
	for _, c := range [][2]string{
		{"when: t; require: b", "when: t; require: a[attrs.l.all(i, attrs.l.all(j, attrs.l.all(k, i == k)))]"},
		{"when: t; expect: b; within: 1s", "when: t; expect: a as x; within: 1s; where: x.l.all(i, x.l.all(j, x.l.all(k, i == k)))"},
	} {
		in := input(t, c[0], "a s:1 "+list+"; t s:2; a s:3 "+list)
		in.Rules = input(t, c[1], "b s:1").Rules
		if got := summary(Explain(in)); !strings.HasSuffix(got, "[undetermined] Looking into this finding as well would take too long. trigger=s:2") || strings.Count(got, "[") > 1 {
			t.Errorf("%s: got %s", c[1], got)
		}
	}
}

func TestTotalsTiesAndUnlinkedEvents(t *testing.T) {
	const refundCap = `when: refund; assert: sum("refund", attrs.n) <= sum("paid", attrs.n)`
	for _, c := range [][3]string{
		{refundCap, `paid a:1 {"n":0.1}; paid a:2 {"n":0.2}; refund a:3 {"n":0.31}`,
			`sum("refund", attrs.n) is 0.31, over 1 event; sum("paid", attrs.n) is 0.3, over 2 events. trigger=a:3 step=a:1 step=a:2`},
		{refundCap, `paid a:1; refund a:2 {"n":1}`, `sum("paid", attrs.n) is unknown because of paid (a:1), in which attrs.n is missing`},
		{`when: try as t; assert: count("try", attrs.card == t.card) == 1 && t.card != 2`, `try a:1 {"card":1}; try a:2 {"card":2}`, "is 1, over 1 event; t.card is 2."},
		{refundCap, `paid a:1 {"n":1}; refund b:1 {"n":0}`, "inconclusive [unlinked] paid (a:1) and refund (b:1) both happened, but no context links them."},
		{"when: t; forbid: a -> b", "a a:1; b a:2; t b:1 <a:1", "The link is missing from a to b. trigger=b:1 step=a:1 offender=a:2"},
		{"when: t; require: hold as h -> not free[attrs.id == h.id]", `hold a:1 {"id":1}; free a:2 {"id":2}; free a:3 {"id":1}; t a:4`,
			"[intervened] free (a:3) came between hold (a:1) and t (a:4)."},
		{"when: t; require: packed -> not *", "packed a:1; rove.join a:2; weighed a:3; t a:4", "[intervened] weighed (a:3) came between"},
	} {
		wantParts(t, summary(Explain(input(t, c[0], c[1]))), c[2])
	}
}

func TestATriggerThatMayFollowLostEventsIsNotCalledLate(t *testing.T) {
	in := input(t, "when: released; require: paid", "released d#1:1 resumes")
	v := &in.Monitor.Verdicts[0]
	v.Outcome, v.Reason, v.Message = verdict.Inconclusive, verdict.MissingEvent, "event d#1:1"+monitor.MayFollowLost
	if got := summary(Explain(in)); !strings.Contains(got, "can never be checked") || strings.Contains(got, "[late]") {
		t.Errorf("the explanation is %s", got)
	}
}

func TestAnUnsureTriggerNamesWhereTheDoubtBegan(t *testing.T) {
	for _, doubt := range []string{"unsure", "<lost-context:1", "<?w?1:1"} {
		x := Explain(input(t, "when: t; require: a", "a s:1; b u:1 "+doubt+"; t v:1 <u:1"))
		wantParts(t, summary(x), "inconclusive [undetermined] b (u:1) may follow events that it does not name")
		if len(x.Events) != 3 || len(x.Gaps) > 0 {
			t.Errorf("%s stands for an event: %+v", doubt, x)
		}
	}
}
