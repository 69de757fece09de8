package cli

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"os"
	"testing"
)

func TestAnEmptyPipeFailsUnderAnyName(t *testing.T) {
	dir := t.TempDir()
	rules := saveFile(t, dir, "fine.yaml", fineRules)
	for text, want := range map[string]int{"": ExitFailure, "\n": 0} {
		var zipped bytes.Buffer
		zipper := gzip.NewWriter(&zipped)
		fmt.Fprint(zipper, text)
		zipper.Close()
		for _, content := range []string{text, zipped.String()} {
			out, in, err := os.Pipe()
			if err != nil {
				t.Fatal(err)
			}
			fmt.Fprint(in, content)
			in.Close()
			for path, want := range map[string]int{"-": want, fmt.Sprint("/dev/fd/", out.Fd()): want, saveFile(t, dir, "events", content): 0} {
				if code, _, notes := runOnFiles(t, content, "check", "--rules", rules, path); code != want {
					t.Errorf("%q in %s: exit %d, want %d: %s", content, path, code, want, notes)
				}
			}
			out.Close()
		}
	}
}
