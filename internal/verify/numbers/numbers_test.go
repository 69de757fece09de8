package numbers

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// accounted has the released numbers that differ from today's, each with the reason why that is safe.
var accounted = map[string]string{
	"cluster.Settings.RefoundedIn": "its wire type tells it from Amendments, and its tag names the former number",
	"replica.recordAside":          "the record with the former number is still read, under another name",
	"clientproto.flagsKnown":       "it is the sum of the flags",
	"access.All":                   "it is the sum of the rights, which are neither stored nor sent",
	"monitor.allFlags":             "it is the sum of the flags",
	"monitor.recordOverhead":       "it is an estimate of a size",
	"disk.Families":                "it counts the families, and the run that is stored under the former count still is",
	"control.kinds":                "it counts the kinds",
	"control.ops":                  "it counts the requests",
}

// onlySent matches the constants that are only in messages between nodes, of the releases whose nodes can't talk to this one's.
var onlySent = regexp.MustCompile(`(fd5eef8|160ee38|bb9736ec).txt const (control kind|(peerproto|replication) Kind|peerproto \w+Bit |routing |cluster (Served|Lost|Newest) )`)

func TestNoReleasedNumberHasAnotherMeaning(t *testing.T) {
	now := numbersIn(t, "../../..")
	lists, err := filepath.Glob("testdata/*.txt")
	if err != nil || len(lists) == 0 {
		t.Fatal("no release is listed: ", err)
	}
	for _, list := range lists {
		text, err := os.ReadFile(list)
		if err != nil {
			t.Fatal(err)
		}
		for line := range strings.Lines(string(text)) {
			words := strings.Fields(line)
			released := number{words[0], words[1], words[2], words[3]}
			for _, n := range now {
				if n.contradicts(released) && accounted[released.owner+"."+released.name] == "" && !onlySent.MatchString(list+" "+line) {
					t.Errorf("%s has %v, and this code %v", list, released, n)
				}
			}
		}
	}
}

func (n number) contradicts(released number) bool {
	if n.kind != released.kind || n.owner != released.owner {
		return false
	}
	if n.name == released.name {
		return n.value != released.value
	}
	return n.kind == "field" && n.value == released.value
}
