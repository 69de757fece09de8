package sim

import (
	"compress/gzip"
	"encoding/gob"
	"os"
	"testing"
	"time"

	"rove.example/rove/internal/protocol/replica"
)

// storedInFormat4 starts the cluster of an endlessKey from the disks that it left in that format.
func storedInFormat4(t *testing.T, name string) *endlessKey {
	t.Helper()
	file, err := os.Open("testdata/format-4/" + name + ".gob.gz")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	text, err := gzip.NewReader(file)
	if err != nil {
		t.Fatal(err)
	}
	var disks []struct {
		Tables tables
		WAL    [][]byte
	}
	if err := gob.NewDecoder(text).Decode(&disks); err != nil {
		t.Fatal(err)
	}
	k := &endlessKey{stage: &stage{World: New(endlessOptions(0)), t: t}}
	*k.OpenExpires = true
	k.cutPower()
	for i, d := range disks {
		k.Nodes[i].Disk = Image{checkpoint: d.Tables, wal: d.WAL}
	}
	k.startAllBut()
	k.await(time.Minute, "the cluster is whole", k.Healthy)
	k.cast()
	return k
}

func TestTheWitnessGetsTheRowsOfAnEarlierFormat(t *testing.T) {
	t.Parallel()
	k := storedInFormat4(t, "unwitnessed-rows")
	lacked := func() (rows int) {
		for key, rec := range k.Node(k.View().Shards[0].Members[2].Node).tables(0).Records(replica.FirstPiece) {
			if replica.RowIn(key) != "" && len(rec.State) == 0 {
				rows++
			}
		}
		return rows
	}
	if lacked() == 0 {
		t.Fatal("the witness has them too soon")
	}
	if k.idleAlong(); lacked() > 0 {
		t.Errorf("it lacks %d", lacked())
	}
}

// The rule is `never: fraud`, and bank:1 broke it.
func TestARuleIsBrokenAgainThoughItsVerdictExpiredInFormat4(t *testing.T) {
	t.Parallel()
	k := storedInFormat4(t, "spent-rule")
	k.wantVerdicts()
	k.idleAlong()
	k.ack(k.home, ev("k", "fraud", "bank", 2))
	k.wantVerdicts("k honest violated")
	if k.verdictsAt(k.home)[0].Expiry == 0 {
		t.Error("the expired verdict's id has come again")
	}
	k.JumpClocks(k.Retain / 2)
	k.Run(5 * time.Second)
	k.ack(k.home, ev("k", "fraud", "bank", 3))
	k.wantVerdicts("k honest violated")
}

// A filter marked a long key, and has ended. In the second case that mark has expired, and the key got another.
func TestAFiltersMarkOfFormat4OutlastsItsVerdict(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"suspected", "suspected-again"} {
		k := storedInFormat4(t, name)
		k.wantVerdicts("k * inconclusive dropped")
		k.idleAlong()
		k.wantVerdicts()
		k.ack(k.home, ev("k", "closed", "desk", 1))
		k.wantVerdicts("k * inconclusive dropped")
	}
}

func TestAFiltersMarkOfFormat4KeepsNoIdleKeyAlive(t *testing.T) {
	t.Parallel()
	k := storedInFormat4(t, "suspected")
	for idle := time.Duration(0); idle < k.RetainIdle+2*k.Retain; idle += k.Retain / 2 {
		k.JumpClocks(k.Retain / 2)
		k.Run(5 * time.Second)
	}
	k.wantVerdicts()
	if digests, others, _ := k.stored(); digests+others > 0 {
		t.Error("the key has not expired")
	}
}
