package replay

import (
	"fmt"
	"strings"
	"testing"
)

func TestAnEventThatWasPackedIntoAnAnnotationKeepsItsName(t *testing.T) {
	const span = `{"traceId":"1","id":"a","name":"order","timestamp":10,"duration":9,"localEndpoint":{"serviceName":"x"},"annotations":[%s]}`
	annotation := func(text string) string { return fmt.Sprintf(`{"timestamp":15,"value":%s}`, textValue(text)) }
	for _, c := range []struct {
		text, name, attrs string
		lost              bool
	}{
		{`refund: {"amount":5}`, "refund", `"amount":5`, false},
		{`a: b: {"note":"c: {\"d\":1}"}`, "a: b", `"note":"c: {\"d\":1}"`, false},
		{`"refund":{"amount":5}`, "refund", `"amount":5`, false},
		{`"refund":{}`, "refund", "", false},
		{"\"exception\":{\"a\":\"for \"x\"\n\tat y\",\"b\":[\"p\",\"q\"],\"c\":5}", "exception", `"a":"for \"x\"\u000a\u0009at y","b":["p","q"],"c":5`, false},
		{`"refund":{"body":"{"a":"b","amount":"5"}"}`, "refund", "", true},
		{`{"refund": {"amount": 5}}`, "refund", `"amount":5`, false},
		{`refund|{"amount":5}|0`, "refund", `"amount":5`, false},
		{`refund|{}|2`, "refund", "", true},
		{`state: {open}`, "state: {open}", "", false},
		{`{"a":1}`, `{"a":1}`, "", false},
	} {
		events, notes, err := readEvents(Traces{}, "["+fmt.Sprintf(span, annotation(c.text))+"]", "")
		if err != nil || len(events) < 3 {
			t.Fatalf("%s: got %v, %v", c.text, events, err)
		}
		e := events[len(events)-2]
		if lost := strings.Contains(fmt.Sprint(notes), "SDK dropped"); e.Type != c.name || !strings.Contains(string(e.Attrs), c.attrs) || lost != c.lost {
			t.Errorf("%s: got the type %q with %s, and the notes %q", c.text, e.Type, e.Attrs, notes)
		}
	}

	both := annotation(`refund: {"amount":5}`) + "," + annotation(`refund: {"amount":6}`)
	if events, _, err := readEvents(Traces{}, "["+fmt.Sprintf(span, "")+","+fmt.Sprintf(span, both)+"]", ""); err != nil || len(events) != 4 {
		t.Errorf("two events of one name and time, in a span's second part, gave %d events in all, and %v", len(events), err)
	}
}
