package ring

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"rove.example/rove/internal/model/clientproto"
)

// A ring begins with no file, and a cleaner deletes each that it gets, while records come and are freed.
func TestANewFileHasEveryRecordThatIsNotFree(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		_, other := newRing(t, 0)
		dir, random := filepath.Dir(other.Name())+"/later", rand.New(rand.NewPCG(seed, 0))
		w, err := NewWriter(identity, dir+"/r", 8<<20)
		if err == nil {
			t.Fatal("a missing directory has got a file")
		}
		var kept [][]byte
		var ends []uint64
		for round := range 10 {
			if err := errors.Join(os.RemoveAll(dir), os.Mkdir(dir, 0o700)); err != nil {
				t.Fatal(err)
			}
			w.SetUnreported([]string{fmt.Sprint(round)})
			var mending sync.WaitGroup
			for i := range 60 {
				if payload := payloadOf(random); w.Append(2<<20, clientproto.Events, payload, nil) {
					kept, ends = append(kept, payload), append(ends, w.Tail())
				}
				if n := random.IntN(len(kept) + 1); n > 0 && random.IntN(40) == 0 {
					w.SetProgress(&Progress{Free: ends[n-1], Read: ends[n-1]})
					kept, ends = kept[n:], ends[n:]
				}
				if i == 30 && round < 9 {
					w.home.mendAt.Store(0)
					mending.Go(w.Mend)
				}
			}
			if mending.Wait(); round == 9 {
				w.Close(0)
			}
			file, err := os.Open(dir + "/r" + RingSuffix)
			if err != nil {
				t.Fatal(err)
			}
			got, skipped := readAll(NewFile(file))
			h, _ := NewFile(file).Header()
			if file.Close(); skipped || h.InMemory || !slices.EqualFunc(got, kept, bytes.Equal) || !slices.Equal(h.Unreported, []string{fmt.Sprint(round)}) {
				t.Fatalf("seed %d, round %d: the file has %d of %d records, and the header %+v", seed, round, len(got), len(kept), h)
			}
		}
	}
}

func TestRecordsThatAreApartTakeNoRoomFromOthers(t *testing.T) {
	t.Parallel()
	const buffer, room = 10_000, 3000
	type record struct {
		end, size uint64
		apart     bool
	}
	w, _ := NewWriter(identity, "", 0)
	random, used := rand.New(rand.NewPCG(1, 0)), map[bool]uint64{}
	var kept []record
	for step := range 20_000 {
		payload, apart := make([]byte, random.IntN(200)), random.IntN(2) == 0
		size := uint64(Overhead + len(payload))
		fits := apart && w.AppendApart(room, clientproto.Events, payload) || !apart && w.Append(buffer, clientproto.Events, payload, nil)
		if fits != (used[apart]+size <= map[bool]uint64{false: buffer, true: room}[apart]) {
			t.Fatalf("step %d: with %v in use, %d bytes fit: %v", step, used, size, fits)
		} else if fits {
			kept, used[apart] = append(kept, record{w.Tail(), size, apart}), used[apart]+size
		}
		if random.IntN(3) == 0 && len(kept) > 0 {
			w.SetProgress(&Progress{Free: kept[0].end})
			kept, used[kept[0].apart] = kept[1:], used[kept[0].apart]-kept[0].size
		}
	}
}

func TestAClockWithNoBootIsOfThisOne(t *testing.T) {
	const offsets = "monotonic 5 0\nboottime 0 0"
	for boot, want := range map[string]time.Duration{"": 0, offsets: 5 * time.Second, "\n" + offsets: 5 * time.Second, "id\n" + offsets: 5 * time.Second} {
		if lead, known := Lead(boot, "id\nmonotonic 0 0"); !known || lead != want {
			t.Errorf("%q has the lead %v, which is known: %v", boot, lead, known)
		}
	}
	if _, known := Lead("other", "id"); known {
		t.Error("another boot's clock is known")
	}
}

func TestNoRingGoesIntoAStrangersDirectory(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	if users := listenersIn("/proc/net/tcp", port); !slices.Equal(users, []string{fmt.Sprint(os.Geteuid())}) {
		t.Errorf("the port's listeners are %v", users)
	}
	directory := PortDirectory(port)
	if _, err := os.Lstat(SystemDirectory); err == nil || os.MkdirAll(directory, 0o777) != nil {
		t.Skip("this machine's programs have no directories by port")
	}
	defer os.Remove(directory)
	if all, _ := Prefixes("", listener.Addr().String()); len(all) != 2 || !strings.HasPrefix(all[0], directory+"/") || !strings.HasPrefix(all[1], directory+".") {
		t.Errorf("with this user's directory, the prefixes are %q", all)
	}
	if err := os.Chown(directory, os.Geteuid()+1, -1); err != nil {
		t.Skip("only root can give a directory away: ", err)
	}
	if all, _ := Prefixes("", listener.Addr().String()); len(all) != 1 || !strings.HasPrefix(all[0], directory+".") {
		t.Errorf("with a stranger's, they are %q", all)
	}
}
