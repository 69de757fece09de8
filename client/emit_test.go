package client_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os/exec"
	"strings"
	"testing"
	"time"

	"rove.example/rove/client"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/verify/streamtest"
)

func TestAttrsBecomeJSON(t *testing.T) {
	node := streamtest.Start(t, 1)
	c := start(t, client.Options{}, node)
	raw := []byte(` {"o": [1]} `)
	c.Emit(t.Context(), "parcel", "P1", "paid", client.Attr{}, client.Object([]byte("null")), client.String("s", "a\"\n\xffé"), client.Int("i", math.MinInt64),
		client.Uint("u", uint64(math.MaxUint64)), client.Float("f", 0.5), client.Float("nan", math.NaN()), client.Bool("b", true),
		client.Time("t", time.Unix(0, 0)), client.JSON("j", []byte("[1]")), client.Object(raw), client.Object([]byte("{ }")))
	clear(raw)
	flush(c)
	const want = `{"s":"a\"\u000a` + "\ufffd" + `é","i":-9223372036854775808,"u":18446744073709551615,"f":0.5,"nan":null,"b":true,"t":"1970-01-01T00:00:00Z","j":[1],"o": [1]}`
	if got := string(node.Events()[0].Attrs); got != want {
		t.Fatalf("got  %s\nwant %s", got, want)
	}
}

func TestReceiptsAndAcksAgree(t *testing.T) {
	node, acks := streamtest.Start(t, 1), make(chan client.Ack, 2)
	c := start(t, client.Options{Name: "depot", OnAck: func(a client.Ack) { acks <- a }}, node)
	_, first := c.EmitAfter(client.Token{}, "parcel", "P1", "scanned")
	_, second := c.EmitAfter(client.Token{}, "parcel", "P1", "loaded")
	flush(c)
	if a, b := <-acks, <-acks; a.ID != first.ID || b.ID != second.ID || b.Type != "loaded" || b.Seq != 2 || !strings.HasPrefix(b.Source, "depot.") {
		t.Fatalf("emitted %v and %v, and heard of %v and %v", first, second, a, b)
	}
	wantPast(t, node, "P1", "loaded", "scanned")
}

func TestLingerMakesOneBatch(t *testing.T) {
	node := streamtest.Start(t, 1)
	c := start(t, client.Options{Linger: time.Hour}, node)
	c.Emit(t.Context(), "parcel", "P0", "scanned")
	flush(c)
	for range 100 {
		c.Emit(t.Context(), "parcel", "P1", "scanned")
	}
	flush(c)
	if node.Frames() > 3 || len(node.Events()) != 101 {
		t.Fatalf("%d events came in %d frames", len(node.Events()), node.Frames())
	}
}

func TestEvictedKeysResume(t *testing.T) {
	node := streamtest.Start(t, 1)
	c := start(t, client.Options{Keys: 2}, node)
	for round := range 3 {
		for i := range 5 {
			c.Emit(t.Context(), "parcel", fmt.Sprint("P", i), fmt.Sprint("round", round))
			flush(c)
		}
	}
	sources := map[string]bool{}
	for _, e := range node.Events() {
		if e.Seq != 1 || sources[e.Key+e.Source] || e.Type != "round0" && !e.Resumes {
			t.Errorf("%+v does not resume under a new source", e)
		}
		sources[e.Key+e.Source] = true
	}
}

func TestABusyKeyKeepsItsSource(t *testing.T) {
	c := start(t, client.Options{Keys: 16, Linger: -1}, streamtest.Start(t, 1))
	for round := range uint64(50) {
		if _, receipt := c.EmitAfter(client.Token{}, "parcel", "busy", "scanned"); receipt.Seq != round+1 {
			t.Fatalf("in round %d the key started again, as %+v", round, receipt)
		}
		for i := range 3 {
			c.Emit(t.Context(), "parcel", fmt.Sprint(round, "-", i), "scanned")
		}
		flush(c)
	}
	if evicted := c.Stats().Evicted; evicted != 151-16 {
		t.Errorf("evicted %d keys", evicted)
	}
}

func TestAKeyIsResumedOnlyAfterItsEarlierEventsAreAcknowledged(t *testing.T) {
	node := streamtest.Start(t, 1)
	node.SetDown(true)
	tried := map[string]bool{}
	node.SetPolicy(func(e *event.Event) clientproto.Result {
		if e.Type == "paid" && !tried[e.Key] {
			tried[e.Key] = true
			return clientproto.Retry
		}
		return clientproto.Acked
	})
	c := start(t, client.Options{Keys: 2}, node)
	for _, eventType := range []string{"paid", "released"} {
		for i := range 50 {
			c.Emit(t.Context(), "parcel", fmt.Sprint("P", i), eventType)
		}
		eventually(t, "the keys are forgotten", func() bool { return c.Stats().Evicted >= 48 })
	}
	node.SetDown(false)
	flush(c)
	paid, resumed := map[string]bool{}, 0
	for _, e := range node.Events() {
		if paid[e.Key] = paid[e.Key] || e.Type == "paid"; e.Resumes {
			resumed++
		}
		if e.Type == "released" && e.Seq != 2 && (!e.Resumes || !paid[e.Key]) {
			t.Errorf("%+v does not follow its key's payment", e)
		}
	}
	if resumed < 48 {
		t.Errorf("%d keys were resumed", resumed)
	}
}

func TestHintNamesTheLastHost(t *testing.T) {
	one, two := streamtest.Start(t, 1), streamtest.Start(t, 2)
	a, b := start(t, client.Options{}, one), start(t, client.Options{}, two)
	eventually(t, "both are connected", func() bool { return a.Stats().Connects+b.Stats().Connects == 2 })
	message := a.Export(a.Emit(t.Context(), "parcel", "P1", "loaded"))
	b.Emit(b.Import(t.Context(), message), "parcel", "P1", "scanned")
	reply := b.Export(b.Emit(b.Import(t.Context(), message), "parcel", "P1", "scanned"))
	a.Emit(a.Import(t.Context(), reply), "parcel", "P1", "billed")
	flush(a, b)
	if got := [...]uint32{one.Events()[0].Hint, two.Events()[0].Hint, two.Events()[1].Hint, one.Events()[1].Hint}; got != [...]uint32{0, 1, 2, 2} {
		t.Fatalf("got the hints %v", got)
	}
}

func TestEmitNeverPanics(t *testing.T) {
	node := streamtest.Start(t, 1)
	c := start(t, client.Options{}, node)
	var none *client.Client
	var noContext context.Context
	huge := strings.Repeat("x", event.MaxBodyBytes+1)
	for _, c := range []*client.Client{none, c.Client} {
		c.Export(c.Emit(noContext, "", "", ""))
		c.Emit(noContext, "parcel", huge, "paid")
		c.Emit(noContext, "parcel", "P1", "paid", client.String("note", huge))
		c.Emit(noContext, "parcel", "P2", "paid", client.Object([]byte("{")))
		c.Emit(noContext, "parcel", "P3", "paid", client.JSON("n", nil))
	}
	flush(c)
	if count, _ := node.Drops(); count != 5 || c.Stats().Refused != 3 || len(node.Events()) != 3 {
		t.Fatalf("the node counted %d drops and has %d notices; %+v", count, len(node.Events()), c.Stats())
	}
	if err := c.Close(t.Context()); !errors.Is(err, client.ErrRefused) {
		t.Fatal(err)
	}
	if _, receipt := c.EmitAfter(client.Token{}, "parcel", "P4", "paid"); !receipt.Dropped || !errors.Is(c.Flush(t.Context()), client.ErrClosed) {
		t.Fatal("a closed client took an event")
	}
}

func TestBadOptions(t *testing.T) {
	t.Setenv("ROVE_URL", "")
	nodes := []string{streamtest.Start(t, 1).URL}
	for want, options := range map[string]client.Options{
		"no nodes":     {},
		"not a URL":    {Nodes: []string{strings.TrimPrefix(nodes[0], "http://")}},
		"only letters": {Nodes: nodes, Name: "a#b"},
		"negative":     {Nodes: nodes, Window: -1},
		"at least 128": {Nodes: nodes, HeaderBytes: 5},
	} {
		if _, err := client.New(options); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestLinksNoStoreRaftOrCEL(t *testing.T) {
	out, err := exec.Command("go", "list", "-deps", "-f", "{{with .Module}}{{.Path}}{{end}}", ".").Output()
	if err != nil || len(out) == 0 {
		t.Fatalf("go list: %v", err)
	}
	for module := range strings.FieldsSeq(string(out)) {
		if module != "rove.example/rove" && module != "github.com/cespare/xxhash/v2" {
			t.Errorf("the client links %s", module)
		}
	}
}

func TestTextThatIsNotOneValueIsRefused(t *testing.T) {
	node := streamtest.Start(t, 1)
	c := start(t, client.Options{}, node)
	c.Emit(t.Context(), "parcel", "P1", "paid", client.JSON("note", []byte(`1,"amount":999`)))
	c.Emit(t.Context(), "parcel", "P2", "paid", client.Int("amount", 1), client.Object([]byte(`000}`)))
	c.Emit(t.Context(), "parcel", "P3", "paid", client.JSON("list", []byte(`[1,{"a":",","b":2}]`)))
	flush(c)
	if stats := c.Stats(); stats.Refused != 2 || stats.Acked != 1 {
		t.Fatalf("%+v", stats)
	}
}

func TestOneProblemDoesNotHideAnother(t *testing.T) {
	c := start(t, client.Options{Linger: time.Hour}, streamtest.Start(t, 1))
	ctx := c.Emit(t.Context(), "parcel", "first", "loaded")
	flush(c)
	for i := range 10_000 {
		c.Emit(ctx, "parcel", fmt.Sprintf("key%05d", i), "loaded")
	}
	c.Emit(t.Context(), "parcel", "P1", "paid", client.String("note", strings.Repeat("x", event.MaxBytes)))
	flush(c)
	if !c.heard(client.ErrForgotten) || !c.heard(client.ErrDropped) {
		t.Fatalf("heard only of %v", c.errors)
	}
}

func TestEmitAllocatesNothingForTheUsualToken(t *testing.T) {
	node := streamtest.Start(t, 1)
	node.SetPolicy(always(streamtest.Silence))
	c, note := start(t, client.Options{Linger: time.Hour, BufferBytes: 1600 << 10, DropBytes: 100 << 10}, node), strings.Repeat("x", 500)
	eventually(t, "it is connected", func() bool { return c.Stats().Connects == 1 })
	ctx, token := client.Fork(t.Context()), client.Token{}
	for _, where := range []string{"buffer", "notices", "filter"} {
		mean := testing.AllocsPerRun(1400, func() {
			c.Emit(ctx, "parcel", "P1", "scanned", client.String("note", note))
			token, _ = c.EmitAfter(token, "parcel", "P2", "scanned", client.String("note", note))
		})
		if mean > 0 {
			t.Errorf("two events for the %s allocate %v times; %+v", where, mean, c.Stats())
		}
	}
	if c.Stats().Filtered == 0 {
		t.Errorf("%+v", c.Stats())
	}
}
