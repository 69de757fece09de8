package cold

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A dictionary has text from the rows of all files of its run.
func TestAnErasureLeavesNoDeletedTextInADictionary(t *testing.T) {
	const rows, secret = 20_000, "q7Zx-4Kp9-mW2v-Hh3c-8bYt-R5ne"
	fs := vfs.NewMem()
	o := usual(fs, "tables")
	o.fileBytes = 32 << 10
	filesWithSecret := func(change func(b *Batch)) (count int) {
		c := must(Open(o))
		b := c.Begin()
		change(b)
		check(b.Commit())
		must(c.Erase(t.Context()))
		check(c.Close())
		for _, name := range must(fs.List("tables")) {
			count += min(1, bytes.Count(must(c.readFile(name)), []byte(secret[10:20])))
		}
		o.Fresh = false
		return count
	}
	putHalf := func(b *Batch, half int) {
		for row := half; row < rows; row += 2 {
			value := fmt.Appendf(nil, "%x", sha256.Sum224(fmt.Append(nil, benchHash(row)%300)))
			if row < rows/10 {
				value = append(value, secret...)
			}
			b.Put(0, numbered(row), value)
		}
	}
	filesWithSecret(func(b *Batch) { putHalf(b, 0) })
	before := filesWithSecret(func(b *Batch) { putHalf(b, 1) })
	after := filesWithSecret(func(b *Batch) {
		for row := range rows / 10 {
			b.Put(0, numbered(row), nil)
		}
	})
	if before < 2 || after > 0 {
		t.Errorf("the text was in %d files, and is in %d", before, after)
	}
}
