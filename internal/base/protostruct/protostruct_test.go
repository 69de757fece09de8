package protostruct

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
)

type inner struct {
	Small uint8 `proto:"1"`
}

type outer struct {
	Flag    bool          `proto:"1"`
	Wait    time.Duration `proto:"2"`
	Text    string        `proto:"3"`
	Data    []byte        `proto:"4"`
	Inner   inner         `proto:"5"`
	Present *inner        `proto:"6"`
	List    []inner       `proto:"7"`
	Numbers []uint32      `proto:"8"`
	Texts   []string      `proto:"200"`
	Nested  *outer        `proto:"9"`
}

var sample = outer{
	true, -time.Second, "\xff", []byte{0}, inner{1}, &inner{}, []inner{{}, {255}}, []uint32{0, 7}, []string{"", "a"},
	&outer{Text: strings.Repeat("long", 100)},
}

func TestAStructComesBackAsItWas(t *testing.T) {
	got, err := Read[outer](Append(nil, sample))
	if err != nil || !reflect.DeepEqual(got, sample) {
		t.Errorf("got %+v (%v)", got, err)
	}
}

func TestUnknownFieldsAreSkipped(t *testing.T) {
	got, err := Read[struct {
		Text string `proto:"3"`
	}](Append(nil, sample))
	if err != nil || got.Text != sample.Text {
		t.Errorf("got %+v (%v)", got, err)
	}
}

func TestTheProtobufLibraryReadsIt(t *testing.T) {
	var got durationpb.Duration
	err := proto.Unmarshal(Append(nil, struct {
		Seconds int64 `proto:"1"`
		Nanos   int32 `proto:"2"`
	}{-3, -5}), &got)
	if err != nil || got.AsDuration() != -3*time.Second-5 {
		t.Errorf("got %v (%v)", &got, err)
	}
}

func TestMalformedInputIsRefused(t *testing.T) {
	for name, input := range map[string]string{"cut short": "\x08", "too large": "\x08\x80\x02", "another type": "\x0a\x00", "field 0": "\x00\x00"} {
		if _, err := Read[inner]([]byte(input)); err == nil {
			t.Errorf("%s: no error", name)
		}
	}
}

func TestAFieldWithoutATagPanics(t *testing.T) {
	defer func() {
		if recover() == nil {
			t.Error("no panic")
		}
	}()
	Append(nil, struct{ Forgotten int }{})
}
