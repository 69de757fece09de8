package cluster

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"
)

// inUse returns a view whose versions take so many bytes.
func inUse(size int) *View {
	return &View{Rules: append(slices.Repeat([]string{strings.Repeat("x", 1<<20)}, size>>20), "newest")}
}

// Most versions are packed against one before the newest, or against nothing.
func TestASmallChangeOfALargeFileFitsAtEveryVersion(t *testing.T) {
	v := inUse(MaxStoredRules / 2)
	text := randomText(0, 16*smallChange)
	v.Rules = append(v.Rules, string(text))
	for range 16 {
		text = slices.Concat(text, []byte("# mended\n"))
		if err := v.RoomForRules(text); err != nil {
			t.Fatalf("after version %d: %v", len(v.Rules), err)
		}
		if err := v.RoomForRules(randomText(1, 4*smallChange)); !errors.Is(err, ErrRulesFull) {
			t.Fatalf("after version %d, a large change got %v", len(v.Rules), err)
		}
		v.AddRules(text)
	}
}

func TestASmallChangeDoesNotPassTheLimitOfAllVersions(t *testing.T) {
	v := inUse(MaxStoredRules)
	if err := v.RoomForRules([]byte("other")); !errors.Is(err, ErrRulesFull) {
		t.Errorf("new text got %v", err)
	}
}

func TestVersionsThatMonitorsUseKeepTheirRoomUntilTheyExpire(t *testing.T) {
	v := inUse(MaxStoredRules/2 - 8<<20)
	before := len(v.Rules)
	textOf := func(version int) []byte { return randomText(byte(version), 1<<20-10) }
	put := func(used bool) error {
		text := textOf(len(v.Rules) + 1)
		v.FreeRules(v.UnusedRules(func(uint64) bool { return used }))
		err := v.RoomForRules(text)
		if err == nil {
			v.AddRules(text)
		}
		return err
	}
	var refused error
	for refused == nil && len(v.Rules) < before+100 {
		refused = put(true)
	}
	if all := v.rulesBytes(); !errors.Is(refused, ErrRulesFull) || all < MaxStoredRules/2 {
		t.Fatalf("with %d bytes in use, got %v", all, refused)
	}
	for i := before; i < len(v.Rules); i++ {
		if got, err := v.RulesText(uint64(i + 1)); err != nil || !bytes.Equal(got, textOf(i+1)) {
			t.Errorf("version %d has changed: %v", i+1, err)
		}
	}
	if err := put(false); err != nil {
		t.Errorf("with no monitors left, got %v", err)
	}
}

func TestNewRulesFitBesideAllThatMonitorsUse(t *testing.T) {
	v := &View{}
	var refused error
	for version := 0; version < 20 && refused == nil; version++ {
		text := randomText(byte(version), 1<<20-10)
		v.FreeRules(v.UnusedRules(func(uint64) bool { return true }))
		if refused = v.RoomForRules(text); refused == nil {
			v.AddRules(text)
		}
	}
	if refused != nil {
		t.Error(refused)
	}
}

func TestTablesOutgrowADiskThatAnotherProgramHasWrittenTo(t *testing.T) {
	for capacity := uint64(1000); capacity >= 700; capacity -= 10 {
		var g Gauge
		g.Read(Usage{Used: 600, Capacity: 1000})
		for used := uint64(600); used < 2000; used += 10 {
			if got := g.Read(Usage{Used: used, Capacity: capacity}); got.Outgrown != (100*used > outgrownPercent*capacity) {
				t.Fatalf("the gauge reads %+v", got)
			}
		}
	}
}

func TestTablesNeverOutgrowADiskThatAnotherProgramHasFilled(t *testing.T) {
	var running, restarted Gauge
	for capacity := uint64(1000); capacity >= 200; capacity -= 10 {
		running.Read(Usage{Used: 250, Capacity: capacity})
	}
	for used := uint64(250); used < 600; used += 10 {
		if u := (Usage{Used: used, Capacity: 200}); running.Read(u).Outgrown || restarted.Read(u).Outgrown {
			t.Fatalf("%+v counts as outgrown", u)
		}
	}
}
