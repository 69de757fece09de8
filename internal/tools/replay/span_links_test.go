package replay

import (
	"fmt"
	"testing"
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
