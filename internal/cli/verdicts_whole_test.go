package cli

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/model/verdict"
)

// expiringNode has one verdict for each of two pages. Its cursor is the number of expiries so far, and any other is refused.
type expiringNode struct {
	expiries atomic.Int64
	held     atomic.Bool
	// holdLapses lets the second page's verdict expire in spite of a hold.
	holdLapses bool
}

func (n *expiringNode) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	line := verdict.AppendJSON(nil, &verdict.Verdict{Entity: "e", Key: "k", Instance: verdict.Instance{Rule: "r"}, Outcome: verdict.Violated, Reason: verdict.NoMatch})
	cursor, after := strconv.FormatInt(n.expiries.Load(), 10), r.FormValue("after")
	switch call := strings.TrimPrefix(r.URL.Path, "/v1/verdicts"); {
	case call == "/hold":
		n.held.Store(true)
		w.WriteHeader(http.StatusNoContent)
	case call == "/summary":
		fmt.Fprint(w, `{"groups":[{"violated":1}],"more":true}`)
	case call == "/search" && r.FormValue("page") == "":
		fmt.Fprintf(w, `{"verdicts":[%s],"more":true,"next":"2"}`, line)
	case call == "/search" && n.held.Load() && !n.holdLapses:
		fmt.Fprintf(w, `{"verdicts":[%s]}`, line)
	case call == "/search":
		n.expiries.Add(1)
		fmt.Fprint(w, `{"verdicts":[]}`)
	case call != "":
		fmt.Fprint(w, `{}`)
	case after != "" && after != cursor:
		http.Error(w, `{"code":"cursor_gone","error":"verdicts have expired","cursor":"`+cursor+`"}`, http.StatusGone)
	default:
		if w.Header().Set("Content-Type", schema.VerdictsType); after != "" {
			fmt.Fprintf(w, "%s\n", line)
		}
		fmt.Fprintf(w, `{"cursor":%q,"complete":%t}`+"\n", cursor, after != "")
	}
}

func (n *expiringNode) verdicts(t *testing.T, flags ...string) (code, lines int, notes string) {
	server := httptest.NewServer(n)
	defer server.Close()
	code, text, notes := runOnFiles(t, "", append([]string{"verdicts", "--url", server.URL}, flags...)...)
	return code, strings.Count(text, "\n"), notes
}

func TestVerdictsExitsWithZeroOnlyOnAWholeList(t *testing.T) {
	for _, flag := range []string{"--since=1h", "--until=1m", "--record=a=b", "--newest=5000"} {
		if code, lines, notes := new(expiringNode).verdicts(t, flag); code != 0 || lines != 2 {
			t.Errorf("%s: exit %d after %d of 2 verdicts: %s", flag, code, lines, notes)
		}
	}
	for _, flag := range []string{"--since=1h", "--group-by=rule"} {
		if code, _, notes := (&expiringNode{holdLapses: true}).verdicts(t, flag); code != ExitFailure || !strings.Contains(notes, "partial") {
			t.Errorf("%s: exit %d on a partial list: %s", flag, code, notes)
		}
	}
}

func TestTheAdviceAfterALossWorksHoweverLateItIsTaken(t *testing.T) {
	node := new(expiringNode)
	node.expiries.Add(1)
	if code, _, notes := node.verdicts(t, "--after", "0"); code != ExitFailure || !strings.Contains(notes, "add --past-loss and use --after 1") {
		t.Fatalf("exit %d: %s", code, notes)
	}
	node.expiries.Add(1)
	if code, lines, notes := node.verdicts(t, "--past-loss", "--after", "1"); code != 0 || lines != 1 {
		t.Errorf("exit %d after %d verdicts: %s", code, lines, notes)
	}
}
