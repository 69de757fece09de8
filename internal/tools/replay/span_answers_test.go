package replay

import (
	"fmt"
	"strings"
	"testing"

	"rove.example/rove/internal/model/event"
)

const shipsAfterPaying = "pay.end < ship"

// checkClaim requires a claim to hold in a trace that is judged whole. With no claim, "ship" must be left unjudged.
func checkClaim(t *testing.T, format Format, log, claim string) {
	t.Helper()
	events, _, err := readEvents(format, log, "")
	ready, marked := judged(events, "T")
	if err != nil || marked != (claim == "") || hasType(ready, "ship") == marked {
		t.Fatalf("the key is marked: %v, and %d of %d events are judged (%v)", marked, len(ready), len(events), err)
	}
	if claim != "" {
		checkOrder(t, events, claim)
	}
}

// tagged is a span in Zipkin's format, whose tags are pairs of a name and a text.
func tagged(s testSpan, tags string) string {
	var list []string
	for tag := range strings.FieldsSeq(tags) {
		name, text, _ := strings.Cut(tag, "=")
		list = append(list, fmt.Sprintf("%q:%q", name, text))
	}
	return strings.Replace(writers["zipkin"](s), `"tags":{`, `"tags":{`+strings.Join(list, ","), 1)
}

// checkout makes a call, and then ships.
func checkout(kind, tags string) string {
	return tagged(testSpan{"root", "", "shop", "SERVER", 1001, 2001, false}, "") +
		tagged(testSpan{"call", "root", "shop", kind, 1101, 1201, false}, tags) +
		tagged(testSpan{"ship", "root", "shop", "INTERNAL", 1301, 1401, false}, "")
}

func TestACallThatIsRefusedFollowsItsServer(t *testing.T) {
	const http, grpc, unordered = "http.response.status_code=", "rpc.grpc.status_code=", "pay.end || ship"
	for _, c := range []struct {
		got, given string
		takes      int
		awaited    bool
		claim      string
	}{
		{http + "409", http + "409", 50, false, shipsAfterPaying},
		{http + "304", http + "304", 50, false, shipsAfterPaying},
		{"http.status_code=500", http + "500", 50, false, shipsAfterPaying},
		{grpc + "5", "rpc.response.status_code=NOT_FOUND", 50, false, shipsAfterPaying},
		{grpc + "14", grpc + "14", 50, false, ""},
		{grpc + "14", grpc + "14", 50, true, shipsAfterPaying},
		{"grpc.status_code=NOT_FOUND", "grpc.status_code=5", 50, false, shipsAfterPaying},
		{"rpc.connect_rpc.error_code=not_found", "rpc.connect_rpc.error_code=not_found", 50, false, shipsAfterPaying},
		{"outcome=CLIENT_ERROR status=409", "outcome=CLIENT_ERROR status=409", 50, false, shipsAfterPaying},
		{"status=409", "status=409", 50, false, ""},
		{"thrift.reply=DECLINED", "thrift.reply=DECLINED", 50, false, ""},
		{"timeout=5s exception.stacktrace=listOnTimeout", "", 50, false, ""},
		{"", "", 500, false, unordered},
		{"error.type=LockTimeoutException", "error.type=LockTimeoutException", 50, false, ""},
		{"error.type=LockTimeoutException", "error.type=LockTimeoutException", 500, false, unordered},
		{"error.message=408:RequestTimeout", http + "408", 50, false, ""},
		{"error.type=java.net.SocketTimeoutException", "", 50, false, unordered},
		{"error.type=ECONNRESET", "error=true", 50, false, unordered},
		{grpc + "14", grpc + "0", 50, false, unordered},
		{http + "404", "", 50, false, ""},
		{http + "404", "", 50, true, shipsAfterPaying},
		{http + "502", http + "200", 50, true, ""},
		{http + "504", http + "200", 500, false, unordered},
		{http + "200", http + "200", 50, true, unordered}, // it stopped reading the body
		{grpc + "4", grpc + "4", 50, true, unordered},
		{"", http + "409", 50, true, ""},
		{"error.type=timeout", http + "409", 50, true, unordered},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			log := checkout("CLIENT", "error=true "+c.got) + tagged(testSpan{"pay", "call", "bank", "SERVER", 9001, 9001 + c.takes, false}, c.given)
			checkClaim(t, Traces{Spans: Spans{Awaited: c.awaited}}, log, c.claim)
		})
	}
}

func TestATablesRefusedCallFollowsItsServer(t *testing.T) {
	const log = "trace_id,span_id,parent_id,service_name,name,kind,start_time,end_time,status_code\n" +
		"T,a,,shop,root,server,1001,2001,200\nT,b,a,shop,call,client,1101,1201,404\nT,c,b,bank,pay,server,9001,9051,404\nT,d,a,shop,ship,internal,1301,1401,200\n"
	checkClaim(t, CSV{Times: Times{Format: "unix-us"}}, log, shipsAfterPaying)
}

func TestACallWithTwoServersMayFollowEither(t *testing.T) {
	log := checkout("CLIENT", "") + tagged(testSpan{"moved", "call", "bank", "SERVER", 9001, 9011, false}, "") +
		tagged(testSpan{"pay", "call", "bank", "SERVER", 9021, 9051, false}, "")
	checkClaim(t, Traces{}, log, "")
}

func TestACallThroughSpansOfOtherKindsNeedsToBeTold(t *testing.T) {
	for _, kinds := range []string{"CLIENT SERVER SERVER", "CLIENT CLIENT SERVER SERVER", "INTERNAL SERVER", "CLIENT INTERNAL", "CONSUMER SERVER"} {
		t.Run(kinds, func(t *testing.T) {
			chain := strings.Fields(kinds)
			log, parent := checkout(chain[0], ""), "call"
			if chain[0] == "CONSUMER" { // which never shares its parent's clock, so it is the one that waits
				log, parent = tagged(testSpan{"root", "", "shop", chain[0], 1001, 1201, false}, ""), "root"
			}
			for i, kind := range chain[1:] {
				id := map[bool]string{true: "pay", false: fmt.Sprint("proxy", i)}[i == len(chain)-2]
				log, parent = log+tagged(testSpan{id, parent, id, kind, 9001 + i, 9051 - i, false}, ""), id
			}
			if _, err := read(Traces{}, log, ""); err == nil || !strings.Contains(err.Error(), "--calls sync") {
				t.Errorf("got %v", err)
			}
			for calls, claim := range map[string]string{"sync": "pay.end < root.end", "async": "pay.end || root.end"} {
				events, _, _ := readEvents(Traces{Spans: Spans{Calls: calls}}, log, "")
				checkOrder(t, events, claim)
			}
		})
	}
}

// Some programs name one process's spans after several services, as in Zipkin's sample from Yelp.
func TestAChildElsewhereThatNoKindCallsLeavesOnlyItsParentsEndOpen(t *testing.T) {
	for _, kind := range []string{"CLIENT", "INTERNAL"} {
		log := checkout("INTERNAL", "") + tagged(testSpan{"pay", "call", "shop-db", kind, 9001, 9051, false}, "")
		checkClaim(t, Traces{}, log, "")
		checkClaim(t, Traces{Spans: Spans{Calls: "sync"}}, log, shipsAfterPaying)
		checkClaim(t, Traces{Spans: Spans{Calls: "async"}}, log, "pay.end || ship")
		events, notes, _ := readEvents(Traces{}, log, "")
		if ready, _ := judged(events, "T"); !hasType(ready, "pay.end") || !strings.Contains(fmt.Sprint(notes), "--calls sync") {
			t.Errorf("%s: %d events are judged, with the notes %v", kind, len(ready), notes)
		}
	}
}

func TestACallFollowsItsServerOnlyIfItShowsAnAnswer(t *testing.T) {
	for tags, claim := range map[string]string{
		"otel.status_code=OK": shipsAfterPaying, "http.status_code=200": shipsAfterPaying, "http.status_code=404": shipsAfterPaying, "rpc.grpc.status_code=0": shipsAfterPaying,
		"otel.status_code=UNSET": "", "rpc.grpc.status_code=1": "", "http.status_code=499": "", "http.status_code=504": "",
	} {
		t.Run(tags, func(t *testing.T) {
			log := checkout("CLIENT", tags) + tagged(testSpan{"pay", "call", "bank", "SERVER", 9001, 9051, false}, "")
			checkClaim(t, Traces{}, log, claim)
			checkClaim(t, Traces{Spans: Spans{Awaited: true}}, log, shipsAfterPaying)
		})
	}
}

func TestASiblingOfAChildElsewhereMayFollowIt(t *testing.T) {
	checkClaim(t, Traces{}, checkout("INTERNAL", "")+tagged(testSpan{"pay", "root", "shop-db", "INTERNAL", 9001, 9051, false}, ""), "")
}

func TestOneInstanceOnTwoHostsNeitherPassesNorFails(t *testing.T) {
	const through = "service.instance.id=627cc493 host.name="
	for hosts, claim := range map[string]string{"aa": "", "ab": "", "ba": "", "bb": shipsAfterPaying} {
		checkClaim(t, Traces{}, tagged(testSpan{"root", "", "shop", "SERVER", 1001, 2001, false}, through+"b")+
			tagged(testSpan{"pay", "root", "shop", "INTERNAL", 1101, 1201, false}, through+hosts[:1])+
			tagged(testSpan{"ship", "root", "shop", "INTERNAL", 1301, 1401, false}, through+hosts[1:]), claim)
	}
}

func TestAFileOfOTLPIsReadAsAnExportIs(t *testing.T) {
	const log = `{"resource_spans":[{"scope_spans":[{"spans":[{"trace_id":"T","span_id":"a","name":"ship","start_time_unix_nano":1.7e18,` +
		`"attributes":[{"key":"to_city","value":{"string_value":"Z` + "\xfc" + `rich","int_value":null,"double_value":null}}]}]}]}]}`
	if _, err := read(Traces{}, log, ""); err == nil || !strings.Contains(err.Error(), "--encoding utf-8") {
		t.Errorf("got %v", err)
	}
	if events, _, err := readEvents(Traces{}, log, "utf-8"); err != nil || string(event.Attr(events[0].Attrs, "to_city")) != "\"Z\ufffdFCrich\"" {
		t.Errorf("got %v, %v", events, err)
	}
}
