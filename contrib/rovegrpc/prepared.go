package rovegrpc

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"reflect"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/protoadapt"
	"google.golang.org/protobuf/types/known/emptypb"
)

// frameHeaderBytes is the size of the flag of compression and the length, which precede a message on the wire.
const frameHeaderBytes = 5

var errOtherCodec = errors.New("the stream's codec does not pass encoded bytes on")

// outlet is the stream that takes one side's messages from the interceptor.
type outlet struct {
	grpc.Stream
	compressor func() string // gives its name, if that is known
}

// withToken returns a PreparedMsg with the bytes of a message that has no place for the field, and then the field.
func (o outlet) withToken(message any, text string) (_ *grpc.PreparedMsg, err error) {
	defer func() {
		if recover() != nil {
			err = errOtherCodec
		}
	}()
	original, ok := message.(*grpc.PreparedMsg)
	if !ok {
		original = new(grpc.PreparedMsg)
		if err := original.Encode(o, message); err != nil {
			return nil, err
		}
	}
	data, err := o.unpack(frameOf(original))
	if err != nil {
		return nil, err
	}
	whole, stamped := encoded{new(emptypb.Empty)}, new(grpc.PreparedMsg)
	data = appendField(data, text)
	if err := errors.Join(proto.Unmarshal(data, whole), stamped.Encode(o, whole)); err != nil {
		return nil, err
	}
	// A server can be given any codec under protobuf's name.
	if sent, err := o.unpack(frameOf(stamped)); err != nil || !bytes.Equal(sent, data) {
		return nil, errOtherCodec
	}
	return stamped, nil
}

// mayReplace reports whether a PreparedMsg can stand for the message. Another interceptor's stream may depend on its type.
func (o outlet) mayReplace(message any) bool {
	switch message.(type) {
	case *grpc.PreparedMsg:
		return true
	case protoadapt.MessageV1:
		return reflect.Indirect(reflect.ValueOf(o.Stream)).Type().PkgPath() == reflect.TypeFor[grpc.PreparedMsg]().PkgPath()
	}
	return false
}

func (o outlet) unpack(frame []byte) (_ []byte, err error) {
	if len(frame) < frameHeaderBytes {
		return nil, errors.New("the message has not been encoded")
	}
	if frame[0] == 0 {
		return frame[frameHeaderBytes:], nil
	}
	var data io.Reader = bytes.NewReader(frame[frameHeaderBytes:])
	if compressor := encoding.GetCompressor(o.compressor()); compressor != nil {
		data, err = compressor.Decompress(data)
	} else { // gRPC's older options register none, and come only with gzip
		data, err = gzip.NewReader(data)
	}
	if err != nil {
		return nil, err
	}
	return io.ReadAll(data)
}

// encoded is a message that the codecs of protobuf, gogo and vtprotobuf all write as its unknown fields.
type encoded struct{ *emptypb.Empty }

func (e encoded) Marshal() ([]byte, error)   { return e.ProtoReflect().GetUnknown(), nil }
func (e encoded) MarshalVT() ([]byte, error) { return e.Marshal() }

// frameOf returns a prepared message as it goes on the wire. gRPC gives those bytes up only by sending them.
func frameOf(message *grpc.PreparedMsg) []byte {
	request := &http.Request{
		Method: http.MethodPost, ProtoMajor: 2, URL: &url.URL{Path: "/rove.Prepared/Copy"},
		Header: http.Header{"Content-Type": {"application/grpc"}}, Body: http.NoBody,
	}
	response := frameWriter{header: http.Header{}}
	copier().ServeHTTP(&response, request.WithContext(context.WithValue(context.Background(), preparedKey{}, message)))
	return response.Bytes()
}

type preparedKey struct{}

// copier listens nowhere. It answers a call with the message in its context.
var copier = sync.OnceValue(func() *grpc.Server {
	return grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		return stream.SendMsg(stream.Context().Value(preparedKey{}))
	}))
})

type frameWriter struct {
	bytes.Buffer
	header http.Header
}

func (w *frameWriter) Header() http.Header { return w.header }
func (*frameWriter) WriteHeader(int)       {}
func (*frameWriter) Flush()                {}
