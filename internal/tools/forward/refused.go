package forward

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/durable"
)

// refusedDir has a file for each verdict or notice that the receiver keeps failing, so that it holds up no other and is not lost.
func (c *Config) refusedDir() string { return c.CursorFile + ".refused" }

// setAside returns once the body is on disk. A file's name stands for its body, since a restore or a reused key can give one id several.
func (c *Config) setAside(id string, body []byte, refusal error) error {
	dir := c.refusedDir()
	path := filepath.Join(dir, fmt.Sprintf("%s-%016x.json", id, xxhash.Sum64(body)))
	c.Log.Error("the receiver keeps failing a delivery, which is set aside and tried again", "file", path, "error", refusal)
	err := os.MkdirAll(dir, 0o700)
	if err == nil {
		err = errors.Join(durable.Replace(path, body), durable.SyncDir(dir), durable.SyncDir(filepath.Dir(dir)))
	}
	if err != nil {
		return fmt.Errorf("setting a delivery aside: %w", err)
	}
	return nil
}

// retryRefused delivers what this run and earlier ones have set aside, until ctx ends.
func (c *Config) retryRefused(ctx context.Context) {
	for pause := time.Second; ; {
		if err := c.tryRefused(ctx); err == nil {
			pause = time.Second
		} else if ctx.Err() == nil {
			pause = max(min(2*pause, maxPause), askedPause(err))
			c.Log.Warn("deliveries are still set aside", "directory", c.refusedDir(), "error", err)
		}
		if !sleep(ctx, pause) {
			return
		}
	}
}

// tryRefused tries each file once, and returns the last failure.
func (c *Config) tryRefused(ctx context.Context) error {
	files, last := os.ReadDir(c.refusedDir())
	if errors.Is(last, fs.ErrNotExist) {
		return nil
	}
	for _, file := range files {
		if !strings.HasSuffix(file.Name(), ".json") {
			continue
		}
		if err := c.deliverFile(ctx, filepath.Join(c.refusedDir(), file.Name())); err != nil {
			last = fmt.Errorf("%s: %w", file.Name(), err)
			if takesNothing(err) || !sleep(ctx, firstPause) {
				break
			}
		}
	}
	return last
}

// deliverFile removes the file once the receiver has accepted it.
func (c *Config) deliverFile(ctx context.Context, path string) error {
	body, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var notice Notice
	var v verdict.Verdict
	if json.Unmarshal(body, &notice) == nil && notice.Kind != "" {
		err = c.Receiver.Notify(ctx, notice)
	} else if err = json.Unmarshal(body, &v); err == nil {
		err = c.deliverOnce(ctx, []verdict.Verdict{v})
	}
	if err != nil {
		return err
	}
	return os.Remove(path)
}
