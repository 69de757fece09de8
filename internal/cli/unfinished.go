package cli

import "io"

// atomicWrite is the most that a pipe takes whole or not at all.
const atomicWrite = 4096

// unfinishedLines writes JSON lines so that the output ends in the middle of one until finish.
// Whenever the writer is killed, its reader gets a line that was cut short, or nothing, and never what looks like a whole log.
type unfinishedLines struct {
	to   io.Writer
	held []byte
}

func (u *unfinishedLines) write(lines []byte) error {
	rest := append(u.held, lines...) //nolint:gocritic // what is left goes back into held
	for len(rest) > atomicWrite {
		end := atomicWrite
		for rest[end-1] == '\n' || rest[end] == '\n' {
			end--
		}
		if _, err := u.to.Write(rest[:end]); err != nil {
			return err
		}
		rest = rest[end:]
	}
	u.held = append(u.held[:0], rest...)
	return nil
}

func (u *unfinishedLines) finish() error {
	_, err := u.to.Write(u.held)
	return err
}
