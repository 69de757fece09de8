package cluster

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/model/dropfilter"
)

func (v *View) suspects(entity, key string) bool {
	return v.Suspects(string(AppendKey(nil, entity, key)))
}

func TestFullFilterStaysWithItsEntity(t *testing.T) {
	var v View
	full := dropfilter.Filter(bytes.Repeat([]byte{0xff}, dropfilter.Size))
	for i := range 20 {
		v.AddDrops(Drops{Entity: fmt.Sprint("flood", i), Filter: full}, 0)
	}
	v.AddDrops(Drops{Entity: "parcel", Filter: dropfilter.Of("parcel", "P1")}, 0)
	if !v.suspects("flood0", "k") || !v.suspects("flood19", "k") || !v.suspects("parcel", "P1") || v.DropBytes() > maxDropBytes {
		t.Errorf("a drop is lost, or the filters' %d bytes are too many", v.DropBytes())
	}
	if v.suspects("parcel", "P2") || v.suspects("order", "P1") {
		t.Error("a key that was not dropped is suspected")
	}
}

func TestManyReportsMergeAndEndApart(t *testing.T) {
	var v View
	v.Timeouts.RetainIdle = time.Hour
	for i := range 2000 {
		last := uint64(0)
		if i > 0 {
			last = v.Drops[len(v.Drops)-1].ID
		}
		v.AddDrops(Drops{ID: 1, Entity: "parcel", Filter: dropfilter.Of("parcel", fmt.Sprint(i))}, time.Duration(i)*time.Second)
		if v.Drops[len(v.Drops)-1].ID <= last {
			t.Fatal("a changed filter has no new ID")
		}
	}
	if len(v.Drops) > 9 || v.Drops[0].Latest > 15*time.Minute {
		t.Errorf("there are %d filters, and the first has reports up to %v", len(v.Drops), v.Drops[0].Latest)
	}
	for i := range 4000 {
		if v.suspects("parcel", fmt.Sprint(i)) != (i < 2000) {
			t.Fatalf("the filters are wrong about key %d", i)
		}
	}
}

func TestDropsOfCountlessEntitiesStayBounded(t *testing.T) {
	var v View
	for i := range 2 * maxDrops {
		entity := fmt.Sprint("e", i)
		v.AddDrops(Drops{Entity: entity, Filter: dropfilter.Of(entity, "k")}, 0)
	}
	for i := range 3 * maxDrops {
		if v.suspects(fmt.Sprint("e", i), "k") != (i < 2*maxDrops) || len(v.Drops) > maxDrops+1 {
			t.Fatalf("%d filters are wrong about entity %d", len(v.Drops), i)
		}
	}
}

func TestFiltersFollowTheRetentionInForce(t *testing.T) {
	var v View
	v.Timeouts = Timeouts{Retain: time.Hour, RetainIdle: 4 * time.Hour}
	v.AddDrops(Drops{Entity: "order", Filter: dropfilter.Of("order", "k")}, 0)
	v.AddDrops(Drops{Entity: "parcel", Filter: dropfilter.Of("parcel", "k")}, 0)
	v.AddDrops(Drops{Filter: dropfilter.Of("parcel", "any")}, 0)
	v.SetRetentions([]Retention{{Entity: "parcel", RetainIdle: 40 * time.Hour}})
	for _, step := range []struct {
		now           time.Duration
		order, parcel bool
	}{{4 * time.Hour, true, true}, {6 * time.Hour, false, true}, {40 * time.Hour, false, true}, {42 * time.Hour, false, false}} {
		v.ExpireDrops(step.now, func(uint64) bool { return true })
		if v.suspects("order", "k") != step.order || v.suspects("parcel", "k") != step.parcel || v.suspects("parcel", "any") != step.parcel {
			t.Errorf("the filters at %v are %+v", step.now, v.Drops)
		}
	}
}
