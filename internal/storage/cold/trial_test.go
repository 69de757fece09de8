package cold

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/klauspost/compress/huff0"
	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"

	"rove.example/rove/internal/base/codec"
)

var trialRows = flag.String("dump", "", "a file of rows: space, key length, value length, key, value")

// TestTrialOfCodes prints what coded messages and numbered sources would leave of a node's parcels.
func TestTrialOfCodes(t *testing.T) {
	dump, err := os.ReadFile(*trialRows)
	if err != nil {
		t.Skip(err)
	}
	source := regexp.MustCompile(`[\x15-\x1d(][a-z]+-\d+-\d+\.\d+\.[-\w]{8}#\d\d?`)
	words := regexp.MustCompile(`(?s)\x00\x00.(release-order|duty-covered|hold-resolved)|.matched (cleared|released) |\) -> paid |9cleared and paid both happened, but no context links them`)
	numbers := map[string]int{}
	number := func(b []byte) []byte {
		if numbers[string(b)] == 0 {
			numbers[string(b)] = len(numbers) + 1
		}
		return binary.BigEndian.AppendUint16(nil, uint16(numbers[string(b)]))
	}
	random := regexp.MustCompile(`\.[-\w]{8}#`)
	coded := func(v []byte) []byte {
		return words.ReplaceAllFunc(v, func(b []byte) []byte { return number(b[1:])[1:] })
	}
	aged := func(v []byte) []byte { // each process has had 144 lives
		life := rand.IntN(144)
		return random.ReplaceAllFunc(v, func(b []byte) []byte {
			return fmt.Appendf(nil, ".%08x#", uint32(hashKey(fmt.Append(bytes.Clone(b), life))))
		})
	}
	for _, form := range []struct {
		name   string
		change func([]byte) []byte
	}{
		{"as it is", bytes.Clone}, {"coded", coded}, {"numbered", func(v []byte) []byte { return source.ReplaceAllFunc(v, number) }},
		{"both", func(v []byte) []byte { return source.ReplaceAllFunc(coded(v), number) }}, {"aged", aged},
	} {
		var blocks [2][][]byte
		var open, last [2][]byte
		monitors := 0
		for in := codec.NewReader(dump); in.Len() > 0; {
			space, keyLen, valueLen := in.Uint(), int(in.Uint()), int(in.Uint())
			key, value, i := in.Take(keyLen), in.Take(valueLen), space%2
			if space < 2 || space >= 8194 {
				continue
			}
			if value, monitors = form.change(value), monitors+int(1-i); len(open[i])+len(value) > 4096 && len(open[i]) > 0 {
				blocks[i], open[i], last[i] = append(blocks[i], open[i]), nil, nil
			}
			open[i], last[i] = appendRow(open[i], last[i], key, value), key
		}
		for i, all := range blocks {
			var sample [][]byte
			for _, at := range rand.Perm(len(all))[:sampleBlocks] {
				sample = append(sample, all[at])
			}
			text := repeatedText(sample)
			d := s2.MakeDict(text, nil)
			z, _ := zstd.NewWriter(nil, zstd.WithEncoderDictRaw(1, text), zstd.WithEncoderCRC(false))
			fmt.Printf("%-9s %-8s", form.name, []string{"monitors", "verdicts"}[i])
			for _, c := range []func([]byte) []byte{
				bytes.Clone, func(b []byte) []byte { return pack(nil, b, nil) }, func(b []byte) []byte { return pack(nil, b, d) },
				func(b []byte) []byte {
					b = pack(nil, b, d)
					if out, _, err := huff0.Compress4X(b, nil); err == nil {
						return out
					}
					return b
				},
				func(b []byte) []byte { return z.EncodeAll(b, nil) },
			} {
				size, began := 0, time.Now()
				for _, b := range all {
					size += len(c(b)) + 20
				}
				fmt.Printf(" %5.0f (%4d ms)", 3*float64(size)/float64(monitors), time.Since(began).Milliseconds())
			}
			fmt.Println()
		}
	}
}
