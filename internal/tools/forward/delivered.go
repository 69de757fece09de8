package forward

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"sync"

	"rove.example/rove/internal/model/verdict"
)

// After a 410, the cluster can give verdicts again. So the forwarder keeps their digests.
// A digest covers the outcome too, since an instance that was judged again has the same id and may be news.
// It ends with the verdict's time, since a key that has been forgotten and is used again has the same ids as well.

const (
	hashBytes, digestBytes = 10, 16
	// digestsPerFile is how many the newer of two files takes before it replaces the older.
	digestsPerFile = 1 << 20
)

type digest [digestBytes]byte

func digestOf(v *verdict.Verdict) (d digest) {
	id := v.BinaryID()
	sum := sha256.Sum256(append(id[:], byte(v.Outcome)))
	binary.BigEndian.PutUint64(d[digestBytes-8:], uint64(v.UnixMilli))
	copy(d[:hashBytes], sum[:])
	return d
}

func (d digest) unixMilli() int64 {
	return int64(binary.BigEndian.Uint64(d[digestBytes-8:]) % (1 << (8 * (digestBytes - hashBytes))))
}

func (d digest) compare(other digest) int { return bytes.Compare(d[:], other[:]) }

// digests is a sorted list.
type digests []digest

// find reports whether a verdict has been delivered. If not, it returns the time of the last before it with its id and outcome, if there is one.
func (d digests) find(v *verdict.Verdict) (earlier int64, found, alike bool) {
	if len(d) == 0 {
		return 0, false, false
	}
	own := digestOf(v)
	i, found := slices.BinarySearchFunc(d, own, digest.compare)
	if found || i == 0 || !bytes.Equal(d[i-1][:hashBytes], own[:hashBytes]) {
		return 0, found, false
	}
	return d[i-1].unixMilli(), false, true
}

// withoutRepeats leaves out the verdicts that were delivered, and those that a restore at about lostAt has had judged again.
// A key is remembered for at least its shortest retention, so only a verdict within that of the first is surely such a one.
// A later "*" is news, since it tells of the loss, and the first may have been resolved.
func (c *Config) withoutRepeats(ctx context.Context, verdicts []verdict.Verdict, known digests, lostAt int64) []verdict.Verdict {
	looked := sync.OnceValue(func() bool { return c.retentions.look(ctx, c.Cluster) == nil }) // with no answer, a repeat is delivered
	return slices.DeleteFunc(verdicts, func(v verdict.Verdict) bool {
		earlier, found, alike := known.find(&v)
		if !alike || v.Rule == verdict.Monitor || earlier > lostAt+clockSlack.Milliseconds() {
			return found
		}
		return looked() && v.UnixMilli-earlier < c.retentions.shortestSince(v.Entity, earlier)
	})
}

// delivered is the files of digests. They are not synced: a lost digest only repeats a verdict.
type delivered struct {
	newer, older string
	perFile      int64
}

func deliveredBeside(cursorFile string) delivered {
	return delivered{cursorFile + ".delivered", cursorFile + ".delivered.old", digestsPerFile}
}

func (d delivered) clear() error {
	return errors.Join(os.RemoveAll(d.older), os.RemoveAll(d.newer))
}

func (d delivered) read() (all digests, err error) {
	for _, path := range []string{d.older, d.newer} {
		text, err := os.ReadFile(path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("reading what was delivered: %w", err)
		}
		for ; len(text) >= digestBytes; text = text[digestBytes:] {
			all = append(all, digest(text))
		}
	}
	slices.SortFunc(all, digest.compare)
	return all, nil
}

func (d delivered) add(verdicts []verdict.Verdict) error {
	if len(verdicts) == 0 {
		return nil
	}
	var text []byte
	for i := range verdicts {
		text = append(text, new(digestOf(&verdicts[i]))[:]...)
	}
	file, err := os.OpenFile(d.newer, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	size, err := file.Seek(0, io.SeekEnd)
	if err == nil {
		_, err = file.WriteAt(text, size-size%digestBytes) // a crash may have left part of one
	}
	if err = errors.Join(err, file.Close()); err != nil || size+int64(len(text)) < d.perFile*digestBytes {
		return err
	}
	return os.Rename(d.newer, d.older)
}
