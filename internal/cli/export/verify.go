package export

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/lanternway/logitx/internal/consensus/blend"
	"github.com/lanternway/logitx/internal/wire"
)

// Report is what a verification found.
type Report struct {
	// Versions counts those that were recomputed and agree, and Uploads their receipts.
	Versions int `json:"versions"`
	Uploads  int `json:"uploads"`
	// TooOld lists the shards of an export whose uploads the cluster no longer has.
	TooOld   []uint32 `json:"too_old"`
	Problems []string `json:"problems"`
}

func newReport() Report { return Report{TooOld: []uint32{}, Problems: []string{}} }

func (r *Report) note(exchange string, v *wire.Version, err error) {
	if err != nil {
		r.Problems = append(r.Problems, fmt.Sprintf("%s, shard %d, version %d: %v", exchange, v.Shard, v.Number, err))
		return
	}
	r.Versions++
	r.Uploads += len(v.List)
}

// Verify recomputes what the cluster publishes from the uploads that it lists. A Source that names no exchange stands for all.
func (s Source) Verify(ctx context.Context, what Selection) (r Report, err error) {
	if s.Exchange != "" {
		return s.verifyAfter(ctx, what, newReport())
	}
	listing, cancel := context.WithTimeout(ctx, s.Timeout)
	defer cancel()
	exchanges, err := s.Client.Exchanges(listing)
	r = newReport()
	for i := 0; i < len(exchanges) && err == nil; i++ {
		s.Exchange = exchanges[i].Name
		r, err = s.verifyAfter(ctx, what, r)
	}
	return r, err
}

func (s Source) verifyAfter(ctx context.Context, what Selection, earlier Report) (r Report, err error) {
	what.Uploads = true
	err = s.fetch(ctx, what, func(in *stream) error {
		r = earlier
		return in.each(func(sh shard) error {
			labels, err := recompute(in.Cut, sh)
			if err == nil && (!bytes.Equal(labels.Present, sh.Present) || !bytes.Equal(labels.Exact, sh.Labels)) {
				err = errLabels
			}
			r.note(s.Exchange, sh.Version, err)
			return nil
		})
	})
	return r, err
}

var errLabels = errors.New("its labels do not follow from the uploads that it lists")

// recompute checks a version's list against its uploads, and blends those from nothing.
func recompute(cut wire.Cut, sh shard) (*blend.Labels, error) {
	x := cut.Exchange
	if x.HalfLife == nil {
		return nil, errors.New("the exchange has no half-life")
	}
	if sh.Rule > wire.HighestRule {
		return nil, fmt.Errorf("it follows rule %d, which this release does not know", sh.Rule)
	}
	voices, uploads, sites := make([]blend.Upload, len(sh.List)), map[wire.Digest]wire.Content{}, map[string]bool{}
	for i, l := range sh.List {
		content := sh.uploads[i].Widened(shapeOf(x))
		calibration := sh.calibrations[l.Calibration]
		switch {
		case len(content) != shapeOf(x).ContentBytes():
			return nil, fmt.Errorf("the upload of %s has the impossible length %d", l.Site, len(content))
		case sites[l.Site]:
			return nil, fmt.Errorf("it lists %s twice", l.Site)
		case l.Version > sh.Number:
			return nil, fmt.Errorf("it lists a receipt of %s from the later version %d", l.Site, l.Version)
		case l.Generation != content.Generation():
			return nil, fmt.Errorf("it lists %s with generation %d, and the upload says %d", l.Site, l.Generation, content.Generation())
		case len(l.Positives) != len(x.Classes) || len(l.Quality) != len(x.Classes):
			return nil, fmt.Errorf("it does not list %s with a weight for each class", l.Site)
		case l.Pool > wire.MaxPools || l.Group >= wire.HospitalGroups:
			return nil, fmt.Errorf("it lists %s with the impossible pool %d and group %d", l.Site, l.Pool, l.Group)
		case l.Calibration == wire.Identity:
			calibration = nil
		case calibration == nil || len(calibration.Scale) != len(x.Classes) || len(calibration.Offset) != len(x.Classes):
			return nil, fmt.Errorf("it lists %s with calibration %d, which is not given for each class", l.Site, l.Calibration)
		}
		for class, declared := range content.Positives(len(x.Classes)) {
			if l.Positives[class] > declared {
				return nil, fmt.Errorf("it gives %s more positives for %s than the upload declared", l.Site, x.Classes[class])
			}
		}
		voices[i] = blend.Upload{
			Version: l.Version, Digest: content.Digest(), Generation: l.Generation,
			Pool: l.Pool, Group: l.Group, Calibration: calibration, Positives: l.Positives, Quality: l.Quality,
		}
		uploads[voices[i].Digest], sites[l.Site] = content, true
	}
	return blend.Blend(shapeOf(x), x.HalfLifeIn(sh.Generation, *x.HalfLife), sh.Rule, voices, func(digests []wire.Digest, use func(int, ...wire.Content)) error {
		for i, d := range digests {
			use(i, uploads[d])
		}
		return nil
	})
}
