package rovegrpc

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"rove.example/rove/client"
)

// StreamClient is UnaryClient for streams. The caller's flow grows with each message received, and at the stream's end.
func StreamClient(rove *client.Client) grpc.StreamClientInterceptor {
	return func(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
		flows, to := rove.OpenStream(ctx), serverOf(conn)
		s := &clientStream{ctx: ctx, desc: desc, options: options, replies: replies{take: flows.Absorb, lose: flows.Lose}}
		s.messages = messages{rove: rove, flows: flows, to: to.audience, protobuf: sendsProtobuf(options), wireBytes: &s.replies.wireBytes}
		request := s.replies.outgoing(ctx, rove, to)
		if request.Set(messagesKey, "1"); desc.ClientStreams {
			request.Set(referenceKey, rove.Text(flows.Reference(), to.audience))
		} else {
			flows.CloseSend()
		}
		options, s.messages.tap = withTap(options, open)
		var err error
		if s.ClientStream, err = open(s.replies.sending(ctx, request), desc, conn, method, options...); err != nil {
			flows.Close()
			return nil, err
		}
		s.stopWatching = context.AfterFunc(ctx, flows.Close)
		return s, nil
	}
}

// sendsProtobuf reports whether a call's options leave it with a protobuf codec.
func sendsProtobuf(options []grpc.CallOption) bool {
	subtype, forced := "", ""
	for _, option := range options {
		switch o := option.(type) {
		case grpc.ContentSubtypeCallOption:
			subtype = o.ContentSubtype
		case grpc.ForceCodecCallOption:
			forced = o.Codec.Name()
		case grpc.ForceCodecV2CallOption:
			forced = o.CodecV2.Name()
		}
	}
	return strings.EqualFold(cmp.Or(subtype, forced, "proto"), "proto")
}

type clientStream struct {
	grpc.ClientStream
	ctx          context.Context
	desc         *grpc.StreamDesc
	options      []grpc.CallOption
	replies      replies
	messages     messages
	stopWatching func() bool

	taking sync.Once
	header metadata.MD
}

func (s *clientStream) SendMsg(message any) error {
	if s.desc.ClientStreams {
		message = s.messages.stamp(message, outlet{s.ClientStream, s.compressor})
	}
	err := s.ClientStream.SendMsg(message)
	if err != nil && !errors.Is(err, io.EOF) { // gRPC has ended the stream
		s.close()
	}
	return err
}

func (s *clientStream) compressor() (name string) {
	for _, option := range s.options {
		if o, ok := option.(grpc.CompressorCallOption); ok {
			name = o.CompressorType
		}
	}
	return name
}

// CloseSend ends the note, which the handler follows once it has read as many messages as were sent.
func (s *clientStream) CloseSend() error {
	s.messages.flows.CloseSend()
	return s.ClientStream.CloseSend()
}

func (s *clientStream) close() {
	s.stopWatching()
	s.messages.flows.Close()
}

func (s *clientStream) Header() (metadata.MD, error) {
	header, err := s.ClientStream.Header()
	s.takeHeader(header != nil)
	return header, err
}

// takeHeader is told whether the program has got the header alone. One with no stamp may have passed the server's interceptor by.
func (s *clientStream) takeHeader(alone bool) {
	s.taking.Do(func() {
		s.header, _ = s.ClientStream.Header() // with an error there is none, and the caller gets that error
		s.replies.absorb(s.header)
		if alone && !isStamped(s.header) {
			s.messages.flows.Expect()
		}
	})
}

// doubtIfPlain waits for the first message or the trailer, which may have the sign. Its doubt also goes to the events since the header.
func (s *clientStream) doubtIfPlain(parts ...metadata.MD) {
	if doubt := s.replies.doubtIfPlain(parts...); doubt != "" {
		s.messages.flows.Expected(doubt)
	}
}

func isStamped(answer metadata.MD) bool {
	return slices.ContainsFunc([]string{messagesKey, noteKey, libraryKey}, func(key string) bool { return len(answer[key]) > 0 })
}

func (s *clientStream) RecvMsg(message any) error {
	err := s.ClientStream.RecvMsg(message)
	if abandoned(s.ctx, err) {
		s.close()
		return err
	}
	s.takeHeader(false)
	if err == nil && s.desc.ServerStreams {
		if s.messages.received == 0 {
			s.doubtIfPlain(s.header)
		}
		s.messages.take(message, s.header)
		return nil
	}
	trailer := s.Trailer()
	s.doubtIfPlain(s.header, trailer)
	s.messages.flows.Expected(trailer[MetadataKey]...)
	if !s.desc.ServerStreams {
		s.replies.end(s.header, trailer, err)
	} else if s.replies.absorb(trailer); s.messages.referred && errors.Is(err, io.EOF) {
		s.messages.flows.Ended(s.messages.received, referenceIn(s.header))
	} else if unreadable(status.Convert(err)) {
		s.messages.loseUnread(err)
	}
	s.close()
	return err
}
