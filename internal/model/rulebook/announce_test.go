package rulebook

import (
	"math/rand/v2"
	"testing"
)

// Processes with random types start and stop under one name, and each that runs announces itself once a second.
func TestARunningConnectorsTypesStayAndOthersGo(t *testing.T) {
	for seed := range uint64(200) {
		random, stored, running, claimedAt := rand.New(rand.NewPCG(seed, 0)), Connector{}, make([]Connector, 3), map[Unnamed]uint64{}
		for now := uint64(1); now < 1000; now++ {
			for _, i := range random.Perm(len(running)) {
				again := random.IntN(100) > 0
				if !again {
					running[i] = Connector{Name: "c"}
					for _, letter := range random.Perm(4)[:random.IntN(3)] {
						running[i].Unnamed = append(running[i].Unnamed, Unnamed{"e", "abcd"[letter:][:1]})
					}
				}
				if len(running[i].Unnamed) == 0 {
					running[i].Name, running[i].Unnamed = "c", []Unnamed{{"e", "other"}}
				}
				stored = stored.Hearing(running[i], again, now)
				for _, c := range running {
					if !stored.Covers(c) {
						t.Fatalf("seed %d: %v lacks some of %v", seed, stored, c)
					}
					for _, u := range c.Unnamed {
						claimedAt[u] = now
					}
				}
			}
			for _, u := range stored.Unnamed {
				if now > claimedAt[u]+2*(spareSeconds+2) {
					t.Fatalf("seed %d: %v is still there", seed, u)
				}
			}
		}
	}
}

func TestADatabaseThatIsListedWithNoTypeGetsItsLogWithItsFirstType(t *testing.T) {
	said := Connector{Name: "db.1", Outbox: true}
	stored := Connector{}.Hearing(said, false, 1)
	said.Unnamed, said.Log, said.Ordered = []Unnamed{{"invoice", "paid"}}, "db.1/", true
	if stored = stored.Hearing(said, true, 2); !stored.Orders("db.1/7") || !stored.MayHold("invoice") || !stored.MayHold("order") {
		t.Errorf("the cluster has %+v after it heard %+v", stored, said)
	}
}

func TestADatabaseMayHoldAnyEntityUntilItIsRemoved(t *testing.T) {
	stored := Connector{}.Hearing(Connector{Name: "db.1", Outbox: true}, false, 1)
	if !stored.Outbox || !stored.MayHold("order") || stored.MayLog("order") {
		t.Errorf("a database is listed as %+v", stored)
	}
	if stored = stored.Hearing(Connector{Name: "db.1"}, false, 2); stored.Outbox {
		t.Errorf("a removal leaves %+v", stored)
	}
	topic := Connector{Name: "db.changes@orders", Log: "orders.0123abcd/", Unnamed: []Unnamed{{"order", "paid"}}}
	if topic.MayHold("invoice") {
		t.Error("a topic is taken for a database")
	}
}
