package delegate

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/lanternway/logitx/internal/base/panics"
	"github.com/lanternway/logitx/internal/consensus/blend"
	"github.com/lanternway/logitx/internal/network/peer"
	"github.com/lanternway/logitx/internal/network/peer/peertest"
	"github.com/lanternway/logitx/internal/wire"
)

func calibration(scale0, scale1 uint8, offset0, offset1 int8) *wire.Calibration {
	return &wire.Calibration{Scale: []uint8{scale0, scale1}, Offset: []int8{offset0, offset1}}
}

func TestAJobArrivesWholeAndAFailureIsNoAnswer(t *testing.T) {
	job := &Job{Head{Exchange: 1, Shard: 2, Number: 3, Options: NewOptions(wire.HighestRule, true), Classes: 2, Items: 1, HalfLife: 4}, []blend.Upload{
		{Version: 5, Digest: wire.Digest{6}, Generation: 7, Pool: 3, Calibration: calibration(2, 32, -128, 127), Positives: []byte{8, 9}, Quality: []byte{10, 11}},
		{Site: 19, Version: 12, Digest: wire.Digest{31: 13}, Generation: 14, Group: 5, Calibration: calibration(16, 17, 0, -1), Positives: []byte{15, 16}, Quality: []byte{17, 18}},
	}}
	authority := peertest.NewAuthority(t)
	start := func(name string) (*Delegates, string) {
		network, err := peer.Listen(name, "127.0.0.1:0", authority.TLS(name), nil)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { network.Close() })
		return New(network, nil, func(got *Job) (*blend.Labels, error) {
			if !cmp.Equal(got, job) {
				return nil, errors.New("another job")
			}
			return blend.NewLabels([]byte{1, 0}, []byte{1, 2, 3, 4}), nil
		}), network.Addr()
	}
	asker, _ := start("asker")
	_, holder := start("holder")
	for range 2 {
		if labels, err := asker.Ask(t.Context(), "holder", holder, &Job{Head: job.Head}); err == nil {
			t.Errorf("a job that failed gave %v", labels.Exact)
		}
		for answers := 0; answers < 2; { // a busy machine may time out
			labels, err := asker.Ask(t.Context(), "holder", holder, job)
			if err != nil && !errors.Is(err, net.ErrClosed) && !errors.Is(err, context.DeadlineExceeded) {
				t.Fatal(err)
			} else if err != nil {
				continue
			}
			if answers++; string(labels.Present) != "\x01\x00" || string(labels.Exact) != "\x01\x02\x03\x04" {
				t.Errorf("%v and %v", labels.Present, labels.Exact)
			}
		}
	}
}

// The labels are right for the list that the peer blended, and have the right checksum.
func TestTheLabelsOfAJobInWhichABitHasFlippedAreNotTaken(t *testing.T) {
	authority := peertest.NewAuthority(t)
	start := func(name string) (*Delegates, string) {
		network, err := peer.Listen(name, "127.0.0.1:0", authority.TLS(name), nil)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { network.Close() })
		return New(network, nil, func(got *Job) (*blend.Labels, error) {
			got.Uploads[0].Quality[0] ^= 1
			return blend.NewLabels([]byte{1}, []byte{1, 2}), nil
		}), network.Addr()
	}
	asker, _ := start("asker")
	_, holder := start("holder")
	job := &Job{Head{Classes: 1, Items: 1}, []blend.Upload{{Positives: []byte{1}, Quality: []byte{1}}}}
	if _, err := asker.Ask(t.Context(), "holder", holder, job); err == nil {
		t.Error("the labels of another list were taken")
	}
}

func TestAJobThatPanicsEndsOnlyItsConnection(t *testing.T) {
	authority, catcher := peertest.NewAuthority(t), panics.NewCatcher(slog.New(slog.DiscardHandler))
	network, err := peer.Listen("holder", "127.0.0.1:0", authority.TLS("holder"), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer network.Close()
	d := New(network, catcher, func(*Job) (*blend.Labels, error) { panic("a bug") })
	job := &Job{Head{Classes: 1, Items: 1}, []blend.Upload{{Positives: []byte{1}, Quality: []byte{1}}}}
	_, err = d.Ask(t.Context(), "holder", network.Addr(), job)
	if count, _ := catcher.Caught(); err == nil || count == 0 {
		t.Errorf("the job gave %v, and %d panics were counted", err, count)
	}
}
