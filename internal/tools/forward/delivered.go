package forward

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"

	"rove.example/rove/internal/model/verdict"
)

// After a 410, the cluster can give verdicts again. So the forwarder keeps their digests.
// A digest covers the outcome too, since an instance that was judged again has the same id and may be news.

const (
	digestBytes = 16
	// digestsPerFile is how many the newer of two files takes before it replaces the older.
	digestsPerFile = 1 << 20
)

type digest [digestBytes]byte

func digestOf(v *verdict.Verdict) digest {
	id := v.BinaryID()
	return digestOfText(append(id[:], byte(v.Outcome)))
}

func digestOfText(text []byte) digest {
	sum := sha256.Sum256(text)
	return digest(sum[:])
}

func (d digest) compare(other digest) int { return bytes.Compare(d[:], other[:]) }

// digests is a sorted list.
type digests []digest

func (d digests) has(v verdict.Verdict) bool {
	if len(d) == 0 {
		return false
	}
	_, found := slices.BinarySearchFunc(d, digestOf(&v), digest.compare)
	if !found { // files from before format 6 have digests of the whole text
		_, found = slices.BinarySearchFunc(d, digestOfText(verdict.AppendJSON(nil, new(v.Bare()))), digest.compare)
	}
	return found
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
