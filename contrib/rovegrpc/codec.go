package rovegrpc

import (
	"reflect"
	"runtime"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
)

// tap is a stream's own codec, which also reads the tokens that a type with no unknown fields would drop.
type tap struct {
	encoding.CodecV2
	name  string   // which gRPC adds to the content type
	texts []string // of the latest message
}

// withTap returns the options with a tap. That is nil if a later interceptor could yet choose another codec.
func withTap(options []grpc.CallOption, open grpc.Streamer) ([]grpc.CallOption, *tap) {
	if !sendsProtobuf(options) || runtime.FuncForPC(reflect.ValueOf(open).Pointer()).Name() != grpcPrefix+"newClientStream" {
		return options, nil
	}
	t := &tap{CodecV2: encoding.GetCodecV2("proto")}
	if old := encoding.GetCodec("proto"); old != nil {
		t.CodecV2 = oldCodec{old}
	}
	for _, option := range options {
		switch o := option.(type) {
		case grpc.ForceCodecCallOption:
			t = &tap{CodecV2: oldCodec{o.Codec}, name: o.Codec.Name()}
		case grpc.ForceCodecV2CallOption:
			t = &tap{CodecV2: o.CodecV2, name: o.CodecV2.Name()}
		case grpc.CustomCodecCallOption:
			return options, nil
		}
	}
	return append(slices.Clip(options), grpc.ForceCodecV2(t)), t
}

func (t *tap) Name() string { return t.name }

func (t *tap) Unmarshal(data mem.BufferSlice, message any) error {
	if t.texts = nil; !canCarry(message) {
		t.texts, _ = splitTokens(data.Materialize())
	}
	return t.CodecV2.Unmarshal(data, message)
}

// oldCodec gives a codec of gRPC's first interface the second.
type oldCodec struct{ encoding.Codec }

func (c oldCodec) Marshal(message any) (mem.BufferSlice, error) {
	data, err := c.Codec.Marshal(message)
	return mem.BufferSlice{mem.SliceBuffer(data)}, err
}

func (c oldCodec) Unmarshal(data mem.BufferSlice, message any) error {
	return c.Codec.Unmarshal(data.Materialize(), message)
}
