package archive

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

// People move hours into folders below the directory, even the newest. The archiver then goes on from that one in a new hour.

func (h *hour) name() string { return h.Start.Format(stemLayout) + "." + partName(h.Part) }

// lastBelow returns an archiver's newest hour in a directory or below it, if that is later than a time.
// With an ID of 0, like stands for any archiver with the same cluster and flags.
func lastBelow(dir string, like *hour, after time.Time) (last *hour) {
	newest := after.Format(stemLayout) + "." + partName(like.Part)
	_ = filepath.WalkDir(dir+string(filepath.Separator), func(path string, file fs.DirEntry, err error) error {
		if err != nil {
			return fs.SkipDir // such as lost+found
		}
		if match := fileName.FindStringSubmatch(file.Name()); match != nil && match[3] == "json" && match[2] == partName(like.Part) && match[1] > newest {
			h, _ := readHour(filepath.Join(filepath.Dir(path), match[1])) // a reader reports one that is damaged
			if h != nil && h.Family == like.Family && h.Entity == like.Entity && (like.ID == 0 || h.ID == like.ID) {
				last, newest = h, match[1]
			}
		}
		return nil
	})
	return last
}

// removeStrays removes the files that were begun for an hour after it had left a directory. No commit counts their lines.
func (h *hour) removeStrays(dir string) {
	left := hour{stem: filepath.Join(dir, h.name())}
	if _, err := os.Stat(left.stem + ".json"); !errors.Is(err, fs.ErrNotExist) {
		return
	}
	for _, s := range streams {
		if h.Files[s] == nil {
			_ = os.Remove(left.path(s)) // mostly there is none
		}
	}
}
