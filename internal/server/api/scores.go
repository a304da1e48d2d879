package api

import (
	"cmp"
	"net/http"
	"strconv"
	"strings"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/wire"
)

func (a *API) scoreModel(w http.ResponseWriter, r *http.Request, c node.Caller) error {
	revision, err := pathNumber(r, "revision", 53)
	if err != nil {
		return err
	}
	p, err := a.readPredictions(w, r, c, 1)
	if err != nil {
		return err
	}
	if p.frame.Revision != revision {
		return wire.Refuse(wire.Malformed, "the body must be one frame, for shard 0 and revision %d", revision)
	}
	return a.replyToScore(w, r, func() (wire.SiteStatus, error) {
		siteStatus, err := a.node.Score(c, p.set, p.shape, p.frame)
		// Classes may have been appended that the model knows nothing of.
		siteStatus.Weights = siteStatus.Weights[:min(len(siteStatus.Weights), p.classes)]
		return siteStatus, err
	})
}

// predictions are a model's for the present validation set.
type predictions struct {
	set   *exchange.ValidationSet
	shape wire.Shape
	frame wire.Frame
	// classes is how many the frame has.
	classes int
}

// readPredictions reads one frame. If that is of several heads, it has all the exchange's classes for each.
func (a *API) readPredictions(w http.ResponseWriter, r *http.Request, c node.Caller, heads int) (p predictions, err error) {
	var earlierClasses []uint32
	p.set, p.shape, earlierClasses, err = a.node.ValidationSet(c, cmp.Or(r.URL.Query().Get("set"), wire.InitialValidationSet))
	if err != nil {
		return p, err
	}
	stated := cmp.Or(r.URL.Query().Get("mark"), "0")
	mark, err := strconv.ParseUint(stated, 10, 53)
	if err != nil {
		return p, wire.Refuse(wire.Malformed, "mark=%.40q; it takes the validation_mark of the set that was predicted", stated)
	}
	if refusal := p.set.CheckMark(mark); refusal != nil {
		return p, refusal
	}
	framed := p.shape
	if heads > 1 {
		framed.Classes, earlierClasses = heads*p.shape.Classes, nil
	}
	frames := wire.NewFrameReader(patiently(w, r), framed)
	frames.Accept(framed, earlierClasses)
	if !frames.Next() {
		return p, wire.Refuse(wire.Malformed, "the body must be one frame, and is empty")
	}
	p.classes = frames.Classes()
	refuse := func(refusal *wire.Refusal) *wire.Refusal {
		if p.classes > framed.Classes {
			return a.unlessAppended(c, p.shape.Classes, untilAppended(refusal))
		}
		return refusal
	}
	_, frameBytes := frames.Announced()
	spill, err := placeToWait(w, frameBytes, frameBytes)
	if err != nil {
		return p, err
	}
	if spill != nil {
		defer spill.Close()
		if _, refusal := frames.Divert(spillFrame(spill)); refusal != nil {
			return p, refuse(refusal)
		}
		if err := reserve(w, frameBytes); err != nil {
			return p, err
		}
	}
	var refusal *wire.Refusal
	if p.frame, refusal = frames.Read(make([]byte, framed.ContentBytes())); refusal != nil {
		return p, refuse(refusal)
	}
	if frames.Next() || p.frame.Shard != 0 {
		return p, wire.Refuse(wire.Malformed, "the body must be one frame, for shard 0")
	}
	return p, nil
}

func (a *API) replaceValidationSet(w http.ResponseWriter, r *http.Request, c node.Caller) error {
	var set wire.ValidationSet
	if err := readJSON(w, r, maxAdminBody, &set); err != nil {
		return err
	}
	if stated := r.URL.Query().Get("classes"); stated != "" {
		classes, err := strconv.ParseUint(stated, 10, 32)
		if err != nil {
			return wire.Refuse(wire.Malformed, "classes=%.40q; it takes the number of classes that the labels are for", stated)
		}
		set.Classes = uint32(classes)
	}
	if err := a.node.ReplaceValidationSet(c, set); err != nil {
		return err
	}
	return a.exchange(w, r, c)
}

func (a *API) calibrations(w http.ResponseWriter, r *http.Request, c node.Caller) error {
	var ids []wire.CalibrationID
	for field := range strings.SplitSeq(r.URL.Query().Get("ids"), ",") {
		id, err := strconv.ParseUint(field, 10, 64)
		if err != nil {
			return wire.Refuse(wire.Malformed, "ids must be numbers with commas between them, unlike %.40q", field)
		}
		ids = append(ids, wire.CalibrationID(id))
	}
	if len(ids) > wire.MaxCalibrations {
		return wire.Refuse(wire.TooLarge, "%d ids; the limit is %d", len(ids), wire.MaxCalibrations).With("limit", wire.MaxCalibrations)
	}
	// The calibrations are the state's own, so nothing large has been made when the memory is reserved.
	found, classes, err := a.node.Calibrations(c, ids)
	if err != nil {
		return err
	}
	const bytesPerClass = 32 // a scale and an offset, as values and as JSON
	if err := reserve(w, len(found)*classes*bytesPerClass); err != nil {
		return err
	}
	w.Header()["Vary"] = []string{"Accept"}
	if strings.Contains(r.Header.Get("Accept"), wire.MediaCalibrations) {
		return send(w, wire.MediaCalibrations, wire.AppendCalibrations(nil, classes, found))
	}
	return reply(w, wire.DescribeCalibrations(found), nil)
}
