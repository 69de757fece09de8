package kit

import (
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/verify/streamtest"
)

// faults are the ways in which a node can fail to acknowledge events.
var faults = map[string]func(n *streamtest.Node, count int64) clientproto.Result{
	"stalls":        func(*streamtest.Node, int64) clientproto.Result { return streamtest.Silence },
	"asks to retry": func(*streamtest.Node, int64) clientproto.Result { return clientproto.Retry },
	"disconnects": func(n *streamtest.Node, count int64) clientproto.Result {
		if count%20 == 0 {
			go n.SetDown(false)
		}
		return streamtest.Silence
	},
}

func emitMany(t *testing.T, a *agent, count int) {
	a.must(t, step{Do: "begin", Name: "job"})
	for i := range count {
		a.must(t, step{Do: "emit", Flow: "job", Key: "P" + strconv.Itoa(i%10), Type: "scanned"})
	}
}

func distinctEvents(nodes ...*streamtest.Node) int {
	seen := map[string]bool{}
	for _, n := range nodes {
		for _, e := range n.Events() {
			if !e.Dropped {
				seen[fmt.Sprint(e.Key, e.ID)] = true
			}
		}
	}
	return len(seen)
}

// The fault ends only after the last emit has returned, so one that waited would never return.
func TestEmittingNeverWaitsAndEveryEventArrives(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, command []string) {
		for name, fault := range faults {
			for _, lasting := range []bool{false, true} {
				t.Run(fmt.Sprintf("a node %s, lasting=%v", name, lasting), func(t *testing.T) {
					t.Parallel()
					own, second := streamtest.Start(t, 1), streamtest.Start(t, 2)
					var count atomic.Int64
					own.SetPolicy(func(*event.Event) clientproto.Result { return fault(own, count.Add(1)) })
					second.SetDown(true)
					a := startAgent(t, command, "ROVE_URL="+own.URL+","+second.URL)
					emitMany(t, a, 100)
					if await(t, "an event", func() bool { return count.Load() > 0 }); lasting {
						second.SetDown(false)
					} else {
						own.SetPolicy(nil)
					}
					if stats := a.must(t, step{Do: "settle"}, step{Do: "stats"}); stats != "100 100 0" || distinctEvents(own, second) != 100 {
						t.Errorf("emitted, acknowledged and dropped: %s; the nodes have %d", stats, distinctEvents(own, second))
					}
				})
			}
		}
	})
}

func TestARefusedEventIsReported(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, command []string) {
		node := streamtest.Start(t, 1)
		node.SetPolicy(func(e *event.Event) clientproto.Result {
			if e.Key == "P3" && !e.Dropped {
				return clientproto.Refused
			}
			return clientproto.Acked
		})
		a := startAgent(t, command, "ROVE_URL="+node.URL)
		emitMany(t, a, 10)
		closed, stats := a.result(t, step{Do: "close"}), a.must(t, step{Do: "stats"})
		counted, _ := node.Drops()
		noticed := slices.ContainsFunc(node.Events(), func(e event.Event) bool { return e.Key == "P3" && e.Dropped })
		if closed.Error == "" || stats != "10 9 1" || counted != 1 || !noticed {
			t.Errorf("closing gave %+v, and the counts are %s. The node has counted %d, and has a notice: %v", closed, stats, counted, noticed)
		}
	})
}

func TestAWriterAnswersQuestionsAndLeavesItsNotesBehind(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, command []string) {
		node := streamtest.Start(t, 1)
		writer, reader := startAgent(t, command, "ROVE_URL="+node.URL), startAgent(t, command, "ROVE_URL="+node.URL)
		want := func(key string, past ...string) {
			t.Helper()
			reader.must(t, step{Do: "emit", Flow: "job", Key: key, Type: "released"}, step{Do: "settle"})
			if got := node.Past(key, "released"); !slices.Equal(got, past) {
				t.Errorf("the release of %s follows %q, want %q", key, got, past)
			}
		}
		reader.must(t, step{Do: "begin", Name: "job"}, step{Do: "call", Flow: "job", Name: "call", Text: writer.url + "/plain/bank"})
		writer.must(t, step{Do: "accept", Name: "bank"}, step{Do: "flush", Flow: "bank"})
		reader.must(t, step{Do: "answer", Flow: "job", Name: "call"})
		want("untouched")

		node.SetDown(false) // a writer with nothing to send has to come back too
		want("untouched after a break")

		// This event's answer does not serve the key's next one, which follows more of the body.
		reader.must(t, step{Do: "emit", Flow: "job", Key: "open", Type: "ordered"}, step{Do: "settle"})
		if past := node.Past("open", "ordered"); len(past) > 0 {
			t.Errorf("the order follows %q", past)
		}

		for _, key := range []string{"open", "ended"} {
			writer.must(t, step{Do: "emit", Flow: "bank", Key: key, Type: "paid"})
		}
		writer.must(t, step{Do: "write", Flow: "bank", Bytes: 10}, step{Do: "flush", Flow: "bank"}, step{Do: "settle"})
		reader.must(t, step{Do: "read", Flow: "job", Name: "call", Bytes: 10})
		want("open", "missing", "ordered")

		writer.must(t, step{Do: "end", Flow: "bank"})
		reader.must(t, step{Do: "drain", Flow: "job", Name: "call"})
		writer.must(t, step{Do: "close"})
		await(t, "a farewell", func() bool { return node.Farewells() > 0 })
		want("ended", "paid")
	})
}

func TestAnUploadsNoteEndsWithItsBody(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, command []string) {
		node := streamtest.Start(t, 1)
		gateway, env := startGateway(t)
		caller, callee := startAgent(t, command, append(env, "ROVE_URL="+node.URL)...), startAgent(t, command, "ROVE_URL="+node.URL)
		caller.must(t, step{Do: "begin", Name: "job"},
			step{Do: "call", Flow: "job", Name: "call", Text: callee.behind(gateway) + "/plain/bank", Bytes: 10}, step{Do: "sent", Flow: "job", Name: "call"})
		callee.must(t, step{Do: "accept", Name: "bank"}, step{Do: "drain", Flow: "bank", Name: "bank.request"}, step{Do: "flush", Flow: "bank"})
		caller.must(t, step{Do: "answer", Flow: "job", Name: "call"}, step{Do: "emit", Flow: "job", Key: "P1", Type: "released"})
		callee.must(t, step{Do: "emit", Flow: "bank", Key: "P1", Type: "paid"}, step{Do: "settle"})
		if past := node.Past("P1", "paid"); len(past) > 0 {
			t.Errorf("the payment follows %q", past)
		}
	})
}
