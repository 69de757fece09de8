package clients_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"net/url"
	"os"
	"path/filepath"
	"testing"
	"time"

	"rove.example/rove/internal/spool/ring"
	"rove.example/rove/internal/verify/streamtest"
)

// A ring's vector gives each writer the same bodies, and then their files must be equal.
// Byte i of a body of n bytes is (n + i) % 251. The progress comes between the two lists of sizes, and frees two blocks.
func TestRingVectors(t *testing.T) {
	const node, token, blockBytes = "https://Node_1.example/rove", "secret", 65528
	first, second := []int{9, 100, blockBytes - 125 - 8, 30, blockBytes - 38 - 8 - 3, 70_000}, []int{200_000, 9}
	entities := []string{"parcel", "größe"}
	progress := ring.Progress{Free: 2*blockBytes + 70_005, Settled: 125, Read: 2*blockBytes + 70_005, Room: 1 << 33, Counts: ring.Counts{Acked: 4, Conflicts: 3, Dropped: 2, Refused: 1}}

	address, _ := url.Parse(node)
	id := ring.Identity{Salt: 0xfeedc0de, Process: "bank.AAAAAAAA", Address: ring.AddressOf(address), Boot: "boot", Buffer: 32 << 20, Window: 16 << 10, GiveUp: time.Hour}
	id.Proof = ring.Prove(token, id.Process)
	prefixes, err := ring.Prefixes(streamtest.Spool(t), id.Address)
	if err != nil {
		t.Fatal(err)
	}
	w, err := ring.NewWriter(id, prefixes[0]+id.Process, id.Buffer)
	if err != nil {
		t.Fatal(err)
	}
	defer w.Close(0)
	read := func() []byte {
		file, err := os.ReadFile(prefixes[0] + id.Process + ring.RingSuffix)
		if err != nil {
			t.Fatal(err)
		}
		return bytes.TrimSuffix(file, make([]byte, 8+blockBytes)) // Go may have the next slot ready
	}
	appendAll := func(sizes []int) {
		for _, size := range sizes {
			body := make([]byte, size)
			for i := range body {
				body[i] = byte((size + i) % 251)
			}
			w.AppendAgain(body)
		}
	}
	header := bytes.TrimRight(read()[:ring.HeaderBytes], "\x00")
	appendAll(first)
	w.SetProgress(&progress)
	appendAll(second)
	w.SetUnreported(entities)
	file, told := read(), progress.Encode()
	slots := sha256.Sum256(file[ring.HeaderBytes:])
	compareVectors(t, "testdata/ring.json", object{"ring": object{
		"node": node, "token": token, "process": id.Process, "salt": id.Salt, "boot": id.Boot,
		"name": filepath.Base(prefixes[0] + id.Process + ring.RingSuffix), "header": hex.EncodeToString(header),
		"first": first, "progress": hex.EncodeToString(told[:]), "second": second, "slotsSha256": hex.EncodeToString(slots[:]),
		"entities": entities, "entityList": hex.EncodeToString(bytes.TrimRight(file[2048:ring.HeaderBytes], "\x00")),
	}})
}
