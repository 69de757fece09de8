package compat

import (
	"archive/zip"
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"testing"
	"time"

	"rove.example/rove/client"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/short"
)

func TestEveryFixtureOpens(t *testing.T) {
	const lastRelease = "13add524"
	fixtures, err := os.ReadDir("testdata")
	must(t, err)
	for _, fixture := range fixtures {
		t.Run(fixture.Name(), func(t *testing.T) {
			if fixture.Name() != lastRelease {
				short.Skip(t)
			}
			f, c := open(t, filepath.Join("testdata", fixture.Name()))
			f.checkSeen()
			f.checkContents(c)
			f.checkInFlight()
			f.checkGoesOn(c, "old-", nil)
			f.checkGoesOn(c, "new-", outcomes{"inspected": verdict.Violated})
			f.checkLabels(c.Abridged)
			f.checkLongNames(c.Pieced)
			f.checkFilter()
			if c.Format >= 2 {
				f.checkFormat2(c)
			}
			f.checkCursors(c)
			f.checkNewest()
			f.checkRestart(c)
			f.checkFilterEnds()
		})
	}
}

// open starts nodes on a copy of a fixture. They get free ports, so all of them have moved.
func open(t *testing.T, dir string) (fleet, contents) {
	var c contents
	text, err := os.ReadFile(filepath.Join(dir, contentsName))
	must(t, err)
	must(t, json.Unmarshal(text, &c))
	archive, err := zip.OpenReader(filepath.Join(dir, dataName))
	must(t, err)
	defer archive.Close()
	for _, addr := range c.Peers {
		hangUpAt(t, addr)
	}
	options := clusterOptions()
	options.Zones = c.Zones
	options.Prepare = func(n *local.Node) error {
		data, err := fs.Sub(archive, n.Name)
		if err != nil {
			return err
		}
		return os.CopyFS(n.Dir, data)
	}
	return fleet{t, local.StartTest(t, options)}, c
}

// hangUpAt takes the calls that nodes make to a peer's former address, where this machine lets it.
func hangUpAt(t *testing.T, addr string) {
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		t.Logf("not listening at a former address: %v", err)
		return
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			conn.Close()
		}
	}()
}

func (f fleet) checkContents(c contents) {
	rules, err := f.api().Rules(f.Context())
	if must(f.T, err); string(rules) != c.Rules {
		f.Errorf("the rules are:\n%s\nwant:\n%s", rules, c.Rules)
	}
	for key, want := range c.Monitors {
		if got := f.monitor(key); !reflect.DeepEqual(got, want) {
			f.Errorf("%s is\n%+v, want\n%+v", key, got, want)
		}
	}
}

// checkCursors wants from each of the fixture's cursors every later verdict, once.
func (f fleet) checkCursors(c contents) {
	var before, since []string
	for _, m := range c.Monitors {
		for _, v := range m.Verdicts {
			before = append(before, v.ID())
		}
	}
	for _, key := range allKeys(c) {
		for _, v := range f.monitor(key).Verdicts {
			if !slices.Contains(before, v.ID()) {
				since = append(since, v.ID())
			}
		}
	}
	for cursor, stored := range map[string][]string{"": before, c.Cursor: c.AfterCursor, c.LastCursor: nil} {
		want := slices.Sorted(slices.Values(slices.Concat(stored, since)))
		if got, _ := f.verdictsAfter(cursor); !slices.Equal(got, want) {
			f.Errorf("the verdicts after %q are %v, want %v", cursor, got, want)
		}
	}
}

// checkNewest wants the fixture's verdicts listed and counted with the later ones.
func (f fleet) checkNewest() {
	want, _ := f.verdictsAfter("")
	newest, err := f.Nodes[0].Client().Newest(f.Context(), request.Filter{Outcomes: verdict.AllOutcomes}, request.MaxNewest)
	must(f.T, err)
	var listed []string
	for _, v := range newest.Verdicts {
		listed = append(listed, v.ID())
	}
	var counted uint64
	for _, c := range newest.Counts {
		counted += c.Satisfied + c.Violated + c.Inconclusive
	}
	slices.Sort(listed)
	if !slices.Equal(listed, want) || counted != uint64(len(want)) {
		f.Errorf("of %d verdicts, %d are listed and %d counted, without %d shards", len(want), len(listed), counted, newest.ShardsMissing)
	}
	summary, err := f.Nodes[0].Client().Summary(f.Context(), request.Filter{Outcomes: verdict.AllOutcomes}, request.ByLink|request.ByMinute, 0)
	must(f.T, err)
	if c := summary.Total; c.Satisfied+c.Violated+c.Inconclusive != uint64(len(want)) {
		f.Errorf("of %d verdicts, a summary counts %+v", len(want), c)
	}
}

func allKeys(c contents) []string {
	keys := slices.Concat(slices.Collect(maps.Keys(c.Monitors)), inFlight(), []string{filteredUnborn})
	if c.Format >= 2 {
		keys = append(keys, expiredKey)
	}
	return keys
}

// checkMarks wants each store where the release of its format looks for it, and with the only mark that it opens.
func (f fleet) checkMarks(c contents) {
	for _, n := range f.Nodes {
		format, err := os.ReadFile(filepath.Join(n.Dir, "store", "FORMAT"))
		if want := fmt.Sprintf("rove store %d\n", max(c.Format, cluster.OldestFormat)); string(format) != want {
			f.Errorf("%s is marked %q, want %q (%v)", n.Name, format, want, err)
		}
	}
}

// checkRestart reads back what this version has written on top of the fixture.
func (f fleet) checkRestart(c contents) {
	verdicts := map[string][]verdict.Verdict{}
	for _, key := range allKeys(c) {
		verdicts[key] = f.monitor(key).Verdicts
	}
	f.killAll()
	f.checkMarks(c)
	for _, n := range f.Nodes {
		must(f.T, n.Start())
	}
	must(f.T, f.WaitHealthy(f.Context()))
	f.checkMarks(c)
	for key, want := range verdicts {
		if got := f.monitor(key).Verdicts; !reflect.DeepEqual(got, want) {
			f.Errorf("after a restart, %s has the verdicts %+v, want %+v", key, got, want)
		}
	}
	f.checkCursors(c)
}

// checkInFlight repeats the events that got no answer, as their sender would.
func (f fleet) checkInFlight() {
	for i, key := range inFlight() {
		if acked := f.send(i%3, released(key)); acked.Acked != 1 {
			f.Errorf("the release of %s got %+v", key, acked)
		}
		f.wantOutcomes(key, outcomes{"duty-covered": verdict.Satisfied, "inspected": verdict.Violated})
	}
}

// checkFilter wants the stored filter to mark a key that it names. The other checks show that it marks no others.
func (f fleet) checkFilter() {
	f.send(0, cleared(filteredUnborn))
	for _, key := range []string{filteredLive, filteredUnborn} {
		if got := f.monitor(key).Verdicts; len(got) != 1 || got[0].Rule != verdict.Monitor || got[0].Reason != verdict.Dropped {
			f.Errorf("%s has the verdicts %+v", key, got)
		}
	}
	f.await("the shards have the filter", func() bool {
		list, err := f.api().DropFilters(f.Context())
		return err == nil && len(list.Filters) == 1
	})
}

// checkFilterEnds comes last.
func (f fleet) checkFilterEnds() {
	list, err := f.api().DropFilters(f.Context())
	must(f.T, err)
	if len(list.Filters) != 1 {
		f.Fatalf("after a restart the filters are %+v", list)
	}
	_, err = f.api().Do(f.Context(), http.MethodPost, "/v1/drop-filters/end?id="+list.Filters[0].ID, nil)
	must(f.T, err)
	if list, err = f.api().DropFilters(f.Context()); err != nil || len(list.Filters) != 0 {
		f.Errorf("%+v are left: %v", list, err)
	}
}

func (f fleet) await(what string, holds func() bool) {
	f.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			f.Fatal("waited in vain until " + what)
		}
	}
}

// checkSeen must come before any event.
func (f fleet) checkSeen() {
	f.await("the shards have the types that were seen", func() bool {
		status, err := f.api().RulesStatus(f.Context())
		return err == nil && status.Rules[0].Seen
	})
}

func (f fleet) wantOutcomes(key string, want outcomes) {
	f.Helper()
	got, verdicts := outcomes{}, f.monitor(key).Verdicts
	for _, v := range verdicts {
		got[v.Rule] = v.Outcome
	}
	if !maps.Equal(got, want) || len(verdicts) != len(want) {
		f.Errorf("%s has the verdicts %+v, want %v", key, verdicts, want)
	}
}

// outcomes are one parcel's verdicts, by rule.
type outcomes map[string]verdict.Outcome

// checkGoesOn finishes the open monitors that were born under one version of the rules.
// added has the verdicts that a release gets from that version alone.
func (f fleet) checkGoesOn(c contents, prefix string, added outcomes) {
	want := func(kind string, want outcomes) {
		f.Helper()
		maps.Copy(want, added)
		f.wantOutcomes(prefix+kind, want)
	}

	f.send(1, released(prefix+"live"))
	want("live", outcomes{"duty-covered": verdict.Satisfied})
	f.send(2, released(prefix+"marked"))
	want("marked", outcomes{"duty-covered": verdict.Satisfied, "*": verdict.Inconclusive})
	f.send(2, paid(prefix+"pending", 9))
	want("pending", outcomes{"duty-covered": verdict.Violated})
	f.send(0, line(prefix+"held", "released", "depot", 1, `"customs":1`, ``))
	want("held", outcomes{"hold-resolved": verdict.Satisfied, "duty-covered": verdict.Violated})
	// Only the last payment covers the duty.
	f.send(0, line(prefix+"large", "released", "depot", 1, fmt.Sprintf(`"bank":%d`, largePayments), ``))
	want("large", outcomes{"duty-covered": verdict.Satisfied})
	f.emit(1, func(service *client.Client) {
		service.Emit(service.Import(f.Context(), c.Tokens[prefix+"token"]), "parcel", prefix+"token", "released")
	})
	want("token", outcomes{"duty-covered": verdict.Satisfied})

	// A stored digest still tells a repeat from other content.
	if acked := f.send(2, paid(prefix+"ended", 10), paid(prefix+"underpaid", 10)); acked.Acked != 1 || len(acked.Conflicts) != 1 {
		f.Errorf("a repeat and a changed event got %+v", acked)
	}
	want("ended", outcomes{"duty-covered": verdict.Satisfied})
	want("underpaid", outcomes{"duty-covered": verdict.Violated, "*": verdict.Inconclusive})
}

// checkLongNames readies the payments, of which only the last covers the duty.
func (f fleet) checkLongNames(key string) {
	f.send(0, line(key, "cleared", "customs", 1, ``, fmt.Sprintf(`"duty":%d`, longBanks)))
	want := map[string]verdict.Outcome{longBank(longBanks - 1): verdict.Violated, longBank(longBanks): verdict.Satisfied}
	for bank := range want {
		f.send(1, line(key, "released", bank, 2, ``, ``))
	}
	got := map[string]verdict.Outcome{}
	for _, v := range f.monitor(key).Verdicts {
		if v.Rule != "inspected" {
			got[v.Trigger.Source] = v.Outcome
		}
	}
	if !maps.Equal(got, want) {
		f.Errorf("%s has the outcomes %v", key, slices.Collect(maps.Values(got)))
	}
}

// checkLabels compares new events with whole and with abridged values.
func (f fleet) checkLabels(key string) {
	want := map[int]verdict.Outcome{1: verdict.Satisfied, labels - 1: verdict.Violated, labels: verdict.Satisfied, labels + 1: verdict.Violated}
	for n := range want {
		f.send(1, line(key, "read", fmt.Sprint(n), 1, fmt.Sprintf(`"printer":%d`, labels), label(n)+`,"least":50000`))
	}
	got := map[int]verdict.Outcome{}
	for _, v := range f.monitor(key).Verdicts {
		n, _ := strconv.Atoi(v.Trigger.Source) // a stray verdict shows as 0
		got[n] = v.Outcome
	}
	if !maps.Equal(got, want) {
		f.Errorf("the labels got %v, want %v", got, want)
	}
}
