package compat

import (
	"archive/zip"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"rove.example/rove/client"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/dropfilter"
	"rove.example/rove/internal/protocol/core"
	"rove.example/rove/internal/protocol/replica"
	"rove.example/rove/internal/storage/store"
	"rove.example/rove/internal/tools/local"
)

var fixtureName = flag.String("fixture", "", "write a new fixture under testdata, with this name")

const firstRules = `entity: parcel
ends: [delivered]
rules:
  - name: duty-covered
    when: released
    require: cleared as c -> paid as p
    where: p.amount >= c.duty
  - name: hold-resolved
    when: held
    expect: released
    within: 1000h
` + format2Rules

const secondRules = firstRules + `  - name: inspected
    when: released
    require: inspected
`

const thirdRules = secondRules + `  - name: label-known
    when: read as r
    require: labelled as l
    where: l.text == r.text && l.form == r.form && size(l.text) > r.least && !l.text.endsWith("3")
`

// writersHost is a loopback address that nothing else uses, since later nodes will look for their peers there.
const writersHost = "127.82.79.86"

// largePayments make a state so large that its host keeps it loaded, and commits only the new part.
const largePayments = 400

func TestWriteFixture(t *testing.T) {
	if *fixtureName == "" {
		t.Skip("only with -fixture")
	}
	options := clusterOptions()
	options.Dir, options.Zones = t.TempDir(), 3
	c := contents{Format: cluster.Format, Zones: options.Zones, Rules: thirdRules, Monitors: map[string]monitor{}, Tokens: map[string]string{}}
	options.Prepare = func(n *local.Node) error {
		n.PeerAddr = strings.Replace(n.PeerAddr, "127.0.0.1", writersHost, 1)
		n.Advertise, n.LogFile = n.PeerAddr, filepath.Join(t.TempDir(), "log")
		c.Peers = append(c.Peers, n.PeerAddr)
		return nil
	}
	f := fleet{t, local.StartTest(t, options)}

	f.expireKey()
	keys := []string{f.withdrawRule()}
	keys = append(keys, f.sendParcels("old-", firstRules, &c)...)
	_, c.Cursor = f.verdictsAfter("")
	f.killAll()
	for _, n := range f.Nodes {
		checkpoint(t, n, c.Peers)
		must(t, n.Start())
	}
	must(t, f.WaitHealthy(t.Context()))

	// All that follows is only in the WALs. Some of it builds on states in the checkpoints.
	keys = append(keys, f.sendParcels("new-", secondRules, &c)...)
	for _, key := range inFlight() {
		f.send(0, cleared(key), paid(key, 10))
	}
	keys = append(keys, f.sendLongNames(&c), f.sendLabels(&c), f.sendFilter())
	f.replaceStore(f.Nodes[2])
	f.send(2, line("old-large", "scanned", "gate", 1, ``, ``), line("old-ended", "scanned", "gate", 1, ``, ``))
	for _, key := range keys {
		c.Monitors[key] = f.monitor(key)
	}
	c.AfterCursor, c.LastCursor = f.verdictsAfter(c.Cursor)
	time.Sleep(time.Second) // for the trace logs to be written
	f.killWithWorkInFlight()
	save(t, filepath.Join("testdata", *fixtureName), options.Dir, c)
}

// sendParcels stores rules, makes a monitor of each kind under them, and returns their keys.
func (f fleet) sendParcels(prefix, rules string, c *contents) (keys []string) {
	_, err := f.api().PutRules(f.Context(), []byte(rules))
	must(f.T, err)
	parcel := func(kind string) string {
		keys = append(keys, prefix+kind)
		return prefix + kind
	}

	for kind, amount := range map[string]int{"ended": 10, "underpaid": 5} {
		key := parcel(kind)
		f.send(0, cleared(key))
		f.send(1, paid(key, amount))
		f.send(2, released(key), line(key, "delivered", "depot", 2, ``, ``))
	}
	key := parcel("live")
	f.send(0, cleared(key), paid(key, 10))
	key = parcel("pending")
	f.send(1, cleared(key), released(key))
	key = parcel("held")
	f.send(2, line(key, "held", "customs", 1, ``, ``))

	key = parcel("marked")
	f.send(0, cleared(key), paid(key, 10))
	f.send(1, paid(key, 11))

	key = parcel("large")
	f.send(0, line(key, "cleared", "customs", 1, ``, fmt.Sprintf(`"duty":%d`, largePayments)))
	for i := 1; i <= largePayments; i++ {
		f.send(1, line(key, "paid", "bank", i, `"customs":1`, fmt.Sprintf(`"amount":%d`, i)))
	}

	key = parcel("token")
	f.emit(0, func(service *client.Client) {
		ctx := service.Emit(f.Context(), "parcel", key, "cleared", client.Int("duty", 10))
		c.Tokens[key] = service.Export(service.Emit(ctx, "parcel", key, "paid", client.Int("amount", 10)))
	})
	return append(keys, f.sendFormat2(prefix, c)...)
}

// sendLongNames makes a monitor with pieces, whose payments wait for their clearance, and returns its key.
func (f fleet) sendLongNames(c *contents) string {
	c.Pieced = "long-names"
	for n := 1; n <= longBanks; n++ {
		f.send(n%3, line(c.Pieced, "paid", longBank(n), 1, `"customs":1`, fmt.Sprintf(`"amount":%d`, n)))
	}
	return c.Pieced
}

// sendLabels stores so many rules that the last are packed, makes an abridged monitor under those, and returns its key.
func (f fleet) sendLabels(c *contents) string {
	for _, rules := range []string{secondRules + strings.Repeat("# filler\n", 30_000), thirdRules} {
		_, err := f.api().PutRules(f.Context(), []byte(rules))
		must(f.T, err)
	}
	c.Abridged = "labels"
	for n := 1; n <= labels; n++ {
		f.send(0, line(c.Abridged, "labelled", "printer", n, ``, label(n)))
	}
	return c.Abridged
}

// sendFilter stores a drop filter as a client library does, and returns the key that it marks at once.
func (f fleet) sendFilter() string {
	f.send(0, cleared(filteredLive))
	filter := dropfilter.Of("parcel", filteredLive, filteredUnborn)
	node, err := url.Parse(f.Nodes[0].URL)
	must(f.T, err)
	conn, err := clientproto.Dial(f.Context(), node, "", nil)
	must(f.T, err)
	defer conn.Close()
	_, err = conn.Write(clientproto.AppendFilter(nil, clientproto.SplitFilter, "parcel", filter))
	must(f.T, err)
	_, err = conn.Reader.ReadByte() // of the answer
	must(f.T, err)
	return filteredLive
}

// replaceStore leaves a node with copies of every shard in its WAL.
func (f fleet) replaceStore(n *local.Node) {
	n.Kill()
	must(f.T, os.RemoveAll(filepath.Join(n.Dir, "store")))
	must(f.T, n.Restart(f.Context()))
	must(f.T, f.WaitHealthy(f.Context()))
}

// killWithWorkInFlight freezes the control group's followers in turn, and kills all nodes before that is noticed.
// Some WALs are left with entries that were never committed, of shards and of the control group.
func (f fleet) killWithWorkInFlight() {
	state, err := f.api().Cluster(f.Context())
	must(f.T, err)
	at := slices.IndexFunc(f.Nodes, func(n *local.Node) bool { return n.Name == state.Leader })
	leader, keys := f.Nodes[at].Client(), inFlight()
	ctx, cancel := context.WithCancel(f.Context())
	defer cancel()
	for i, half := range [][]string{keys[:len(keys)/2], keys[len(keys)/2:]} {
		must(f.T, f.Nodes[(at+1+i)%3].Signal(syscall.SIGSTOP))
		for _, key := range half {
			go func() { _, _ = leader.Send(ctx, []byte(released(key))) }()
		}
		time.Sleep(40 * time.Millisecond)
	}
	go func() { _, _ = leader.PutRules(ctx, []byte(thirdRules)) }()
	time.Sleep(60 * time.Millisecond)
	f.killAll()
}

func (f fleet) killAll() {
	for _, n := range f.Nodes {
		n.Kill()
	}
}

// checkpoint does for a stopped node what a running one does each minute.
// Its cache is so small that some entries go to the cold tables.
func checkpoint(t *testing.T, n *local.Node, seeds []string) {
	log := slog.New(slog.DiscardHandler)
	disk, err := store.Open(filepath.Join(n.Dir, "store"), store.Options{FamilyOf: replica.FamilyOf, CacheBytes: 2 << 10, Log: log})
	must(t, err)
	machines, err := core.New(core.Config{
		Name: n.Name, Addr: n.Advertise, Zone: n.Zone, Seeds: seeds, Holds: true, Disk: disk, Replay: disk.Replay,
		Send: func(string, []byte) {}, Log: log, Rand: rand.New(rand.NewPCG(1, 2)),
	}, 0)
	must(t, err)
	machines.PrepareCheckpoint()
	disk.Checkpoint()
	disk.Flush()
	must(t, disk.Close())
	if disk.Stats().Checkpoints == 0 {
		t.Fatalf("%s made no checkpoint", n.Name)
	}
}

// save refuses to replace a fixture.
func save(t *testing.T, dir, data string, c contents) {
	must(t, os.Mkdir(dir, 0o750))
	text, err := json.MarshalIndent(c, "", " ")
	must(t, err)
	must(t, os.WriteFile(filepath.Join(dir, contentsName), append(text, '\n'), 0o600))
	file, err := os.Create(filepath.Join(dir, dataName))
	must(t, err)
	archive := zip.NewWriter(file)
	must(t, archive.AddFS(os.DirFS(data)))
	must(t, archive.Close())
	must(t, file.Close())
}
