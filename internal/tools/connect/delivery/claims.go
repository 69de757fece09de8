package delivery

import (
	"context"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"rove.example/rove/internal/model/clientproto"
)

// someNames is a writer as one stream knows it.
type someNames struct {
	Writer
	names []string
	// spare says that the stream carries no events.
	spare bool
}

func (w someNames) Names() []string { return w.names }

func (w someNames) Store() (name string, endsWithProcess bool) {
	if w.spare {
		return "", false
	}
	return w.Writer.Store()
}

// Run returns when ctx ends, or at an error that needs an operator. The writer may be nil.
// If it has more names than one stream may claim, they must not change, and further streams answer for the rest.
func (s *Sender) Run(ctx context.Context, writer Writer) error {
	if writer == nil || len(writer.Names()) <= clientproto.MaxWriters {
		return s.run(ctx, writer)
	}
	streams, ctx := errgroup.WithContext(ctx)
	for i, names := range slices.Collect(slices.Chunk(writer.Names(), clientproto.MaxWriters)) {
		streams.Go(func() (err error) {
			sender := s
			if i > 0 {
				if sender, err = NewSender(s.cluster, s.log, NewCounters(prometheus.NewRegistry(), "")); err != nil {
					return err
				}
			}
			return sender.run(ctx, someNames{writer, names, i > 0})
		})
	}
	return streams.Wait()
}
