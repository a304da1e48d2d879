package relay_test

import (
	"bytes"
	"errors"
	"reflect"
	"testing"

	"github.com/lanternway/logitx/internal/base/sched"
	"github.com/lanternway/logitx/internal/node/relay"
	"github.com/lanternway/logitx/internal/wire"
)

func newRequest(participant *wire.Participant) *relay.Request {
	return &relay.Request{
		Head:    relay.Head{Index: 1 << 40, Incarnation: 2, Exchange: 3, Shard: 4, Since: 5, Labels: wire.ExactLabels, List: true, AsChanges: true},
		Account: sched.Caller{Exchange: 3, Role: "site", ID: 6}, For: participant,
	}
}

// eachFlip calls test with each bit of b flipped in turn.
func eachFlip(b []byte, test func(bit int)) {
	for bit := range 8 * len(b) {
		b[bit/8] ^= 1 << (bit % 8)
		test(bit)
		b[bit/8] ^= 1 << (bit % 8)
	}
}

func TestARequestArrivesAsItWasOrNotAtAll(t *testing.T) {
	for _, participant := range []*wire.Participant{nil, {}, {Site: "clinic", Place: 6}} {
		sent := newRequest(participant)
		encoded := sent.Encode()
		if got, err := relay.ParseRequest(encoded); !reflect.DeepEqual(got, sent) {
			t.Errorf("%+v became %+v: %v", sent, got, err)
		}
		eachFlip(encoded, func(bit int) {
			_, flipped := relay.ParseRequest(encoded)
			_, cut := relay.ParseRequest(encoded[:bit/8])
			if flipped == nil || cut == nil {
				t.Errorf("a flip or a cut at bit %d is not found", bit)
			}
		})
	}
}

func TestAnAnswerIsTakenOnlyUnchangedAndForItsOwnRequest(t *testing.T) {
	request := newRequest(new(wire.Participant))
	v := &wire.Version{Shard: 4, Number: 9, Shape: wire.Shape{Classes: 1, Items: 2}, Present: []byte{1}, Form: wire.ExactLabels, Labels: []byte{1, 2, 3, 4}}
	refusal := wire.Refuse(wire.TooOld, "it is gone").With("limit", 1)
	answers := [][]byte{request.AppendVersion([]byte("head"), v)[4:], request.AppendRefusal(nil, refusal), request.AppendDeclined(nil)}
	if got, err := request.Open(answers[0]); !bytes.Equal(got, wire.AppendVersion(nil, v)) || relay.NumberOf(got) != v.Number {
		t.Errorf("the version became %x: %v", got, err)
	}
	if _, err := request.Open(answers[1]); !reflect.DeepEqual(wire.AsRefusal(err), refusal) {
		t.Errorf("the refusal became %v", err)
	}
	if _, err := request.Open(answers[2]); !errors.Is(err, relay.ErrDeclined) {
		t.Errorf("declining became %v", err)
	}
	for i, answer := range answers {
		if _, err := newRequest(nil).Open(answer); !errors.Is(err, relay.ErrChanged) {
			t.Errorf("answer %d passes for that of another reader", i)
		}
		eachFlip(answer, func(bit int) {
			if _, err := request.Open(answer); !errors.Is(err, relay.ErrChanged) {
				t.Errorf("a flip in bit %d of answer %d is not found", bit, i)
			}
		})
	}
}
