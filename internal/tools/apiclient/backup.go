package apiclient

import (
	"context"
	"io"
	"net/http"
	"strconv"
	"time"
)

// BackUpView copies the cluster's view to read, once.
func (c *Client) BackUpView(ctx context.Context, read func(io.Reader) error) error {
	return c.download(ctx, "/v1/backup/view", read)
}

// BackUpShard does so for a shard.
func (c *Client) BackUpShard(ctx context.Context, shard int, read func(io.Reader) error) error {
	return c.download(ctx, "/v1/backup/shards/"+strconv.Itoa(shard), read)
}

// download gives an answer of any size to read. It fails, and the next call goes to another node, if this one is silent for callTimeout.
func (c *Client) download(ctx context.Context, path string, read func(io.Reader) error) error {
	node := int(c.current.Load())
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(callTimeout, cancel)
	resp, err := c.open(ctx, node, http.MethodGet, path, nil)
	if silence.Stop(); err == nil {
		defer resp.Body.Close()
		err = read(impatientReader{resp.Body, silence})
	}
	if err != nil {
		c.leave(node)
	}
	return err
}

// impatientReader runs a timer for as long as it waits.
type impatientReader struct {
	io.Reader
	silence *time.Timer
}

func (w impatientReader) Read(p []byte) (int, error) {
	w.silence.Reset(callTimeout)
	defer w.silence.Stop()
	return w.Reader.Read(p)
}
