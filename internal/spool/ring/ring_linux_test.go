package ring

import (
	"bytes"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"rove.example/rove/internal/model/clientproto"
)

var identity = Identity{Salt: 0x5a17, Process: "shop.abcdefgh", Address: "127.0.0.1:1", Buffer: 1 << 20, Window: 16}

// newRing returns a writer whose file grows to about a size, and that file.
func newRing(tb testing.TB, size int) (*Writer, *os.File) {
	dir, err := os.MkdirTemp("/dev/shm", "rove-test-")
	if err != nil {
		tb.Skip(err)
	}
	tb.Cleanup(func() { os.RemoveAll(dir) })
	w, err := NewWriter(identity, dir+"/r", size)
	if err != nil {
		tb.Fatal(err)
	}
	tb.Cleanup(func() { w.Close(0) })
	file, err := os.Open(dir + "/r" + RingSuffix)
	if err != nil {
		tb.Fatal(err)
	}
	tb.Cleanup(func() { file.Close() })
	return w, file
}

func payloadOf(random *rand.Rand) []byte {
	b := make([]byte, random.IntN(1<<random.IntN(18)))
	for i := range b {
		b[i] = byte(random.IntN(3)) // which often looks like the start of a record
	}
	return b
}

// readAll returns the payloads that a dead writer's file has from its progress on, and whether it had to skip any bytes.
func readAll(file *File) (payloads [][]byte, skipped bool) {
	h, err := file.Header()
	if err != nil {
		return nil, true
	}
	for c := (Cursor{At: h.Progress.Free, Salt: h.Salt}); ; {
		if r, ok := c.Next(file); ok {
			payloads = append(payloads, bytes.Clone(r.Payload))
		} else if c.Scan(file) {
			skipped = true
		} else {
			return payloads, skipped
		}
	}
}

// At every moment, the file has exactly the records that are not free, for a reader that has followed it and for a new one.
func TestTheFileAlwaysHasTheRecordsThatAreNotFree(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		w, file := newRing(t, 2<<20)
		followed, follower := NewFile(file), Cursor{Salt: identity.Salt}
		var kept [][]byte
		var ends []uint64
		for step := range 400 {
			payload := payloadOf(random)
			if split := random.IntN(len(payload) + 1); w.Append(1<<20, clientproto.Events, payload[:split], payload[split:]) {
				kept, ends = append(kept, payload), append(ends, w.Tail())
				if r, ok := follower.Next(followed); !ok || !bytes.Equal(r.Payload, payload) {
					t.Fatalf("seed %d, step %d: the follower has missed a record", seed, step)
				}
			}
			if _, ok := follower.Next(followed); ok {
				t.Fatalf("seed %d, step %d: the follower has found a record that nobody wrote", seed, step)
			}
			if n := random.IntN(len(kept) + 1); n > 0 && random.IntN(30) == 0 {
				w.SetProgress(&Progress{Free: ends[n-1], Read: ends[n-1]})
				kept, ends = kept[n:], ends[n:]
				w.Prepare()
			}
			if step%40 != 0 {
				continue
			}
			if got, skipped := readAll(NewFile(file)); skipped || !slices.EqualFunc(got, kept, bytes.Equal) {
				t.Fatalf("seed %d, step %d: a new reader has %d of %d records", seed, step, len(got), len(kept))
			}
		}
	}
}

func TestARingThatKeepsUpStaysSmall(t *testing.T) {
	w, file := newRing(t, 32<<20)
	for range 100_000 {
		w.Append(NoLimit, clientproto.Events, make([]byte, 100), nil)
		w.SetProgress(&Progress{Free: w.Tail(), Read: w.Tail()})
		w.Prepare()
	}
	if info, _ := file.Stat(); info.Size() > HeaderBytes+4*slotBytes {
		t.Errorf("the file has %d bytes", info.Size())
	}
}

func TestAFileSaysWhileRecordsAreOnlyInMemory(t *testing.T) {
	w, file := newRing(t, 0)
	inMemory := func() bool {
		h, _ := NewFile(file).Header()
		return h.InMemory
	}
	for !inMemory() {
		w.Append(NoLimit, clientproto.Events, make([]byte, 1000), nil)
	}
	own, count := Cursor{Salt: identity.Salt}, 0
	for _, ok := own.Next(w); ok; _, ok = own.Next(w) {
		count++
	}
	if inFile, _ := readAll(NewFile(file)); own.At != w.Tail() || len(inFile) != count-1 {
		t.Errorf("the writer has %d records up to %d of %d, and the file has %d", count, own.At, w.Tail(), len(inFile))
	}
	w.SetProgress(&Progress{Free: w.Tail(), Read: w.Tail()})
	w.Append(NoLimit, clientproto.Events, make([]byte, blockBytes), nil)
	if w.SetProgress(&Progress{Free: w.Tail(), Read: w.Tail()}); inMemory() {
		t.Error("the mark outlasts the block")
	}
}

// FuzzReadingADamagedFile changes and cuts a good file. What is read must be some of its records, in their order, or else the loss must show.
func FuzzReadingADamagedFile(f *testing.F) {
	w, file := newRing(f, 1<<20)
	random := rand.New(rand.NewPCG(1, 1))
	var written [][]byte
	for i := 0; w.Tail() < 3*blockBytes; i++ {
		written = append(written, append(payloadOf(random), byte(i)))
		w.Append(NoLimit, clientproto.Events, written[i], nil)
	}
	good, _ := os.ReadFile(file.Name())
	for range 60 {
		f.Add(random.Uint32N(uint32(len(good))), payloadOf(random), random.Uint32N(2*uint32(len(good))))
	}
	f.Add(uint32(HeaderBytes), []byte{255, 255, 255, 255, 255, 255, 255, 255}, uint32(len(good)))
	f.Add(uint32(identityAt), []byte{255, 255, 255, 255}, uint32(len(good)))
	f.Fuzz(func(t *testing.T, at uint32, damage []byte, size uint32) {
		bad := bytes.Clone(good)
		copy(bad[min(int(at), len(bad)):], damage)
		got, skipped := readAll(NewFile(bytes.NewReader(bad[:min(int(size), len(bad))])))
		rest := written
		for n, payload := range got {
			i := slices.IndexFunc(rest, func(p []byte) bool { return bytes.Equal(p, payload) })
			if i < 0 || i > 0 && !skipped {
				t.Fatalf("record %d is not the next that was written", n)
			}
			rest = rest[i+1:]
		}
	})
}

func BenchmarkAppend(b *testing.B) {
	w, _ := newRing(b, 32<<20)
	for payload, i := make([]byte, 128), 0; b.Loop(); i++ {
		if w.Append(NoLimit, clientproto.Events, payload, nil); i%100 == 0 {
			w.SetProgress(&Progress{Free: w.Tail(), Read: w.Tail()})
		}
	}
}

// A pump's bytes and a writer's own have no missing blocks, and the damage may end in any of them.
func TestAScanOfAWritersOwnBytesPassesOnlyWhatIsDamaged(t *testing.T) {
	for size := 100; size < 200_000; size *= 3 {
		w, readOnly := newRing(t, 1<<20)
		w.Append(NoLimit, clientproto.Events, make([]byte, size), nil)
		second := w.Tail()
		w.Append(NoLimit, clientproto.Events, make([]byte, size), nil)
		c := Cursor{Salt: identity.Salt}
		if !c.Scan(w) || c.At != 0 {
			t.Errorf("a whole record of %d bytes is passed over", size)
		}
		file, err := os.OpenFile(readOnly.Name(), os.O_WRONLY, 0)
		if err == nil {
			_, err = file.WriteAt([]byte{1}, HeaderBytes+50)
			file.Close()
		}
		if c = (Cursor{Salt: identity.Salt}); err != nil || !c.Scan(w) || c.At != second {
			t.Errorf("with records of %d bytes, it stands at %d: %v", size, c.At, err)
		}
	}
}
