package delivery

import (
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
)

func TestRejectsKeepTheNewestInBoundedRoom(t *testing.T) {
	path := filepath.Join(t.TempDir(), "rejects")
	r, err := OpenRejects(path)
	r.limit = 1000
	for i := range 100 {
		err = errors.Join(err, r.add(strconv.Itoa(i), io.EOF, nil))
	}
	older, _ := os.ReadFile(path + ".1")
	newer, _ := os.ReadFile(path)
	if err := errors.Join(err, r.Close()); err != nil || len(older) < 1000 || len(older)+len(newer) > 2200 {
		t.Fatalf("the files have %d and %d bytes: %v", len(older), len(newer), err)
	}
	lines := strings.Fields(string(older) + string(newer))
	for i, line := range lines {
		var got struct{ Record string }
		if err := json.Unmarshal([]byte(line), &got); err != nil || got.Record != strconv.Itoa(100-len(lines)+i) {
			t.Errorf("line %d is %s: %v", i, line, err)
		}
	}
}
