package replay

import (
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/verify/known"
)

// A subscriber's span and its acknowledgement's link to each other, and one acknowledgement covers several messages.
func TestSpansThatLinkToEachOtherMarkOnlyAKeyWhoseOrderTheyLeaveOpen(t *testing.T) {
	order := func(key string) string {
		return fmt.Sprintf(`"attributes":[{"key":"order","value":{"stringValue":%q}}]`, key)
	}
	const consumer = `"kind":5`
	worker, acker := []string{"service.name", "worker"}, []string{"service.name", "acker"}
	for _, c := range []struct {
		name, second string
		ackedBy      []string
		marked       bool
	}{
		{"one process", "o", worker, false},
		{"two processes, other keys", "p", acker, false},
		{"two processes, one key", "o", acker, true},
	} {
		log := otlpOf(shop, otlpSpanOf("T", "create", "", 10, 20, order("o")), otlpSpanOf("U", "create2", "", 10, 20, order(c.second))) +
			otlpOf(worker, otlpSpanOf("T", "subscribe", "create", 30, 90, consumer, order("o"), linkTo("A", "ack")),
				otlpSpanOf("U", "subscribe2", "create2", 30, 90, consumer, order(c.second), linkTo("A", "ack"))) +
			otlpOf(c.ackedBy, otlpSpanOf("A", "ack", "", 60, 70, consumer, `"links":[{"traceId":"T","spanId":"subscribe"},{"traceId":"U","spanId":"subscribe2"}]`))
		events, _, err := readEvents(Traces{Case: "order"}, log, "")
		ready, marked := judged(events, "o")
		if err != nil || marked != c.marked || !hasType(ready, "create") {
			t.Fatalf("%s: marked %v, with %v (%v)", c.name, marked, ready, err)
		}
		if !marked {
			checkOrder(t, ready, "create < subscribe")
		}
	}
}

func TestASharedRootSpanLacksItsClientsHalf(t *testing.T) {
	events, _, err := readEvents(Traces{}, `{"traceId":"T","id":"a","kind":"SERVER","shared":true,"localEndpoint":{"serviceName":"x"}}`, "")
	if _, marked := judged(events, "T"); err != nil || !marked {
		t.Errorf("got %v, %v", events, err)
	}
}

func TestALinkToALaterSpanDoesNotOrderEarlierWork(t *testing.T) {
	const order = `"attributes":[{"key":"order","value":{"stringValue":"o"}}]`
	const processes = `"attributes":[{"key":"messaging.operation.type","value":{"stringValue":"process"}}]`
	depot, bank := []string{"service.name", "depot", "service.instance.id", "1"}, []string{"service.name", "bank"}
	for _, c := range []struct {
		name, job      string
		shipper, payer []string
		want           string // "" if it is open
	}{
		{"a server in the same process", `"kind":2`, depot, depot, "paid || shipped"},
		{"a consumer in any replica", `"kind":5`, bank, bank, ""},
		{"another process", `"kind":1`, depot, bank, ""},
		{"a message's processing on a slow clock", processes, depot, bank, "paid < shipped"},
	} {
		t.Run(c.name, func(t *testing.T) {
			log := otlpOf(c.shipper, otlpSpanOf("T", "job", "", 10, 90, c.job, linkTo("U", "paid")), otlpSpanOf("T", "shipped", "job", 20, 30, order)) +
				otlpOf(c.payer, otlpSpanOf("U", "paid", "", 60, 70, order))
			events, _, err := readEvents(Traces{Case: "order"}, log, "")
			ready, marked := judged(events, "o")
			if err != nil || marked != (c.want == "") {
				t.Fatalf("marked %v, with %v (%v)", marked, ready, err)
			}
			if !marked {
				checkOrder(t, ready, c.want)
			}
		})
	}
}

// The payment and its link came after the shipping, but the bank's clock is behind.
func TestALateLinkShowsUnderAnyClocks(t *testing.T) {
	const order = `"attributes":[{"key":"order","value":{"stringValue":"o"}}]`
	log := otlpOf(shop, otlpSpanOf("T", "job", "", 30, 90, linkTo("U", "paid")), otlpSpanOf("T", "shipped", "job", 40, 50, order)) +
		otlpOf([]string{"service.name", "bank"}, otlpSpanOf("U", "paid", "", 10, 20, order))
	events, _, err := readEvents(Traces{Case: "order"}, log, "")
	if ready, marked := judged(events, "o"); err != nil || !marked {
		t.Errorf("marked %v, with %v (%v)", marked, ready, err)
	}
}

// The link may have been added before the shipping, or after it.
func TestWorkAfterALinkedSpansStartIsOpen(t *testing.T) {
	const order = `"attributes":[{"key":"order","value":{"stringValue":"o"}}]`
	const mark = `"events":[{"name":"shipped","timeUnixNano":60000,` + order + `}]`
	for _, kind := range []string{`"kind":1`, `"kind":2`, `"kind":5`} {
		job := func(more ...string) string {
			return otlpSpanOf("T", "job", "", 10, 90, append(more, kind, linkTo("U", "paid"))...)
		}
		for name, spans := range map[string][]string{
			"a child":                 {job(), otlpSpanOf("T", "shipped", "job", 60, 70, order)},
			"a mark":                  {job(mark)},
			"a running child's child": {job(), otlpSpanOf("T", "step", "job", 15, 80), otlpSpanOf("T", "shipped", "step", 60, 70, order)},
			"a running child's mark":  {job(), otlpSpanOf("T", "step", "job", 15, 80, mark)},
		} {
			for _, paid := range []string{order, order + "," + linkTo("T", "job")} {
				log := otlpOf([]string{"service.name", "depot", "service.instance.id", "1"}, append(spans, otlpSpanOf("U", "paid", "", 20, 30, paid))...)
				events, _, err := readEvents(Traces{Case: "order"}, log, "")
				if ready, marked := judged(events, "o"); err != nil || !marked {
					t.Errorf("%s under %s is not marked beside %s, with %v (%v)", name, kind, paid, ready, err)
				}
			}
		}
	}
}

// The depot's clock is behind, so its link looks late. What the shop's trace leaves open may hide the order's payment.
func TestALinkThatLooksLateKeepsTheLinkedTracesDoubt(t *testing.T) {
	const order = `"attributes":[{"key":"order","value":{"stringValue":"o"}}]`
	publish, depot := otlpSpanOf("U", "publish", "checkout", 80, 85, `"kind":4`), []string{"service.name", "depot"}
	checkout := otlpSpanOf("U", "checkout", "", 50, 90)
	for name, c := range map[string]struct {
		trace  string
		marked bool
	}{
		"a whole trace": {otlpOf(shop, checkout, publish), false},
		"a lost span":   {otlpOf(shop, publish), true},
		"a call with no outcome": {otlpOf(shop, checkout, publish, otlpSpanOf("U", "call", "checkout", 55, 70, `"kind":3`)) +
			otlpOf([]string{"service.name", "bank"}, otlpSpanOf("U", "paid", "call", 60, 65, `"kind":2`, order)), true},
	} {
		log := c.trace + otlpOf(depot, otlpSpanOf("T", "consume", "", 10, 40, `"kind":5`, linkTo("U", "publish")), otlpSpanOf("T", "shipped", "consume", 20, 30, order))
		events, _, err := readEvents(Traces{Case: "order"}, log, "")
		if ready, marked := judged(events, "o"); err != nil || marked != c.marked {
			t.Errorf("%s: marked %v, with %v (%v)", name, marked, ready, err)
		}
	}
}

// The server may have added its link before it answered, though it ended its span after its caller's.
func TestALateLinkOfAServerThatOutlastsItsCallLeavesTheCallerOpen(t *testing.T) {
	const order = `"attributes":[{"key":"order","value":{"stringValue":"o"}}]`
	const answered = `"attributes":[{"key":"http.response.status_code","value":{"intValue":200}}]`
	for paidAt, want := range map[int]bool{30: true, 150: false} {
		log := otlpOf(shop, otlpSpanOf("T", "job", "", 1, 90), otlpSpanOf("T", "call", "job", 10, 50, `"kind":3`, answered), otlpSpanOf("T", "shipped", "job", 60, 70, order)) +
			otlpOf([]string{"service.name", "bank", "service.instance.id", "1"},
				otlpSpanOf("T", "wait", "call", 20, 200, `"kind":2`, linkTo("U", "paid")), otlpSpanOf("U", "paid", "", paidAt, paidAt+5, order))
		events, _, err := readEvents(Traces{Case: "order"}, log, "")
		if ready, marked := judged(events, "o"); err != nil || marked != want {
			t.Errorf("paid at %d: marked %v, with %v (%v)", paidAt, marked, ready, err)
		}
	}
}

// JavaScript's SDK cuts starts to the millisecond, so the payment may have begun after the shipping.
func TestALinkBetweenSpansOfOneMillisecondMayBeLate(t *testing.T) {
	const order = `"attributes":[{"key":"order","value":{"stringValue":"o"}}]`
	const processes = `"attributes":[{"key":"messaging.operation.type","value":{"stringValue":"process"}}]`
	const mark = `"events":[{"name":"shipped","timeUnixNano":2100000,` + order + `}]`
	for name, c := range map[string]struct {
		paidAt        int
		job           string
		awaited, open bool
	}{
		"a tie":                  {2000, `"kind":1`, false, true},
		"with --awaited":         {2000, `"kind":1`, true, false},
		"a message's processing": {2000, processes, false, false},
		"a millisecond before":   {1000, `"kind":1`, false, false},
	} {
		log := otlpOf(shop, otlpSpanOf("T", "job", "", 2000, 9123, c.job, mark, linkTo("U", "paid")), otlpSpanOf("U", "paid", "", c.paidAt, 5123, order))
		events, _, err := readEvents(Traces{Case: "order", Spans: Spans{Awaited: c.awaited}}, log, "")
		ready, marked := judged(events, "o")
		if err != nil || marked != c.open {
			t.Errorf("%s: marked %v, with %v (%v)", name, marked, ready, err)
		} else if !marked {
			checkOrder(t, ready, "paid < shipped")
		}
	}
}

// Each later child of a job lists all the starts that the job may have linked to by then.
func TestThousandsOfLateLinksTakeNoQuadraticWork(t *testing.T) {
	listed := func(count int) (total int) {
		job := &span{id: spanID{"T", "job"}, process: "shop", start: time.Unix(0, 1), end: time.Unix(1, 1)}
		spans := []*span{job}
		for i := range count {
			at := func(offset int64) time.Time { return time.Unix(0, int64(i)*100+offset) }
			paid := &span{id: spanID{"U", fmt.Sprint("paid", i)}, process: "shop", start: at(10), end: at(20)}
			shipped := &span{id: spanID{"T", fmt.Sprint("shipped", i)}, parent: job.id, process: "shop", start: at(30), end: at(40)}
			job.links, spans = append(job.links, paid.id), append(spans, paid, shipped)
		}
		g, err := newSpanGraph(spans, Spans{}, "order")
		if err != nil {
			t.Fatal(err)
		}
		for _, p := range g.points {
			total += len(p.mayFollow)
		}
		return total
	}
	var broken error
	if few, many := listed(100), listed(200); many > 3*few {
		broken = fmt.Errorf("twice the links list %d starts in place of %d", many, few)
	}
	known.Bug(t, broken, "twice the links")
}
