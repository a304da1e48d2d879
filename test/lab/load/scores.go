package load

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/history"
	"github.com/lanternway/logitx/test/lab/uploader"
)

// scoring holds a site's uploads back until their model has been scored, as the Python client does.
type scoring struct {
	arrived chan struct{}

	mu sync.Mutex
	// answered is the highest revision whose predictions have had their final answer.
	answered uint64
	// waiting is in the order in which the uploads were made. Unless it is empty, its first is of a revision above answered.
	waiting []*upload
}

// sendOnceScored never waits.
func (s *site) sendOnceScored(u *upload) {
	if s.group.scoreBytes == 0 {
		u.submit(s.uploader)
		return
	}
	q := &s.scoring
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting = append(q.waiting, u)
	s.sendScored()
	if len(q.waiting) == 1 {
		select {
		case q.arrived <- struct{}{}:
		default:
		}
	}
}

// sendScored sends the uploads that need wait no longer. The caller holds the lock.
func (s *site) sendScored() {
	q := &s.scoring
	for len(q.waiting) > 0 && q.waiting[0].Revision <= q.answered {
		q.waiting[0].submit(s.uploader)
		q.waiting = q.waiting[1:]
	}
}

// Every site has a model scored as the clock starts. A handshake takes the generator a millisecond, so from this many sites
// on, those alone would make it late.
const fewestToConnectForScores = 1000

// connectForScores asks the site's node for the generation, as a site does before it trains. Its score then finds that connection open.
func (s *site) connectForScores(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, untimedStepTimeout/2)
	defer cancel()
	_, _ = s.askGeneration(ctx, s.client.Route(s.uploader.Node(), client.NoNode)) // the record has the outcome
}

// stayConnectedForScores asks again before that connection would close. The Python client sends its scores on the
// connection of its uploads, so a site that is at work needs no handshake when a generation begins.
func (s *site) stayConnectedForScores(ctx context.Context) {
	const soonest, spread = 25 * time.Second, 20 * time.Second
	for pace.Sleep(ctx, soonest+rand.N(spread)) {
		s.connectForScores(ctx)
	}
}

// scoreModels has one model after another scored, until ctx ends.
func (s *site) scoreModels(ctx context.Context) {
	q := &s.scoring
	for s.l.awaitStart(ctx) && ctx.Err() == nil {
		q.mu.Lock()
		waiting := q.waiting
		q.mu.Unlock()
		if len(waiting) == 0 {
			select {
			case <-q.arrived:
			case <-ctx.Done():
			}
			continue
		}
		m := history.Model{Site: s.index, Revision: waiting[0].Revision, Generation: waiting[0].Generation}
		if s.score(ctx, m) != nil {
			return // the site has gone offline, and will send the same again
		}
		if s.frugal {
			s.client.Close()
		}
		q.mu.Lock()
		q.answered = m.Revision
		s.sendScored()
		q.mu.Unlock()
	}
}

// score sends a model's predictions for the validation set until they have a final answer, which the checker judges.
func (s *site) score(ctx context.Context, m history.Model) error {
	return unanswered(s.uploader.Precede(ctx, s.group.scoreBytes, s.scoreAt(s.client, m)))
}

// scoreUntimed is score for the prefill, whose client does not use the site's link.
func (s *site) scoreUntimed(ctx context.Context, c *client.Client, m history.Model) error {
	try := s.scoreAt(c, m)
	_, err := client.Along(ctx, c, c.Route(s.home, client.NoNode), func(ctx context.Context, node int) (struct{}, error) {
		return struct{}{}, try(ctx, node)
	})
	return unanswered(err)
}

// scoreAt returns a function that sends a model's predictions to one node, once.
func (s *site) scoreAt(c *client.Client, m history.Model) func(ctx context.Context, node int) error {
	l := s.l
	content := scratch.Get().(*wire.Content)
	*content = l.header.Predictions(*content, m)
	frame := wire.AppendFrame(make([]byte, 0, len(*content)), wire.Frame{Revision: m.Revision, Content: *content}, l.shape.Classes, wire.Packed)
	scratch.Put(content)

	path := fmt.Sprintf("%s/revisions/%d/validation", client.ExchangePath(l.Exchange), m.Revision)
	return func(ctx context.Context, node int) error {
		sent := time.Now()
		answer, err := exchangeBytes(ctx, c, node, http.MethodPut, path, frame, "Content-Type", wire.MediaUploads)
		var siteStatus struct {
			ScoredRevision uint64 `json:"scored_revision"`
		}
		if err == nil && json.Unmarshal(answer, &siteStatus) != nil {
			err = &client.Garbled{What: fmt.Sprintf("%s gave %.200q", path, answer)}
		}
		l.recorder.Score(s.call(node, sent, time.Now(), err), m, siteStatus.ScoredRevision, err)
		return err
	}
}

// exchangeBytes makes one request at one node. The record needs every try, and the client's own calls hide them.
func exchangeBytes(ctx context.Context, c *client.Client, node int, method, path string, body []byte, header, value string) ([]byte, error) {
	request, err := c.NewRequest(ctx, node, method, path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set(header, value)
	request.Header.Set(wire.PulseHeader, "1")
	response, done, err := c.SendHedged(request)
	defer done()
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return uploader.ReadPulsed(ctx, response)
}

// watchCalibrations fetches each calibration soon after a list has named it, while the cluster must still have it.
// It also asks again for earlier ones, at any node, to see that they still mean the same.
func (a *auditor) watchCalibrations(ctx context.Context) {
	const againAtOnce = 16
	for pace.Sleep(ctx, 100*time.Millisecond) {
		if a.fetchNewCalibrations(ctx) != nil || a.calibrationsFetched == 0 {
			continue
		}
		earlier := a.l.recorder.NamedCalibrations()[rand.IntN(a.calibrationsFetched):a.calibrationsFetched]
		_ = a.fetchCalibrations(ctx, earlier[:min(len(earlier), againAtOnce)]) // the record has the outcome
	}
}

func (a *auditor) fetchNewCalibrations(ctx context.Context) error {
	for ids := range slices.Chunk(a.l.recorder.NamedCalibrations()[a.calibrationsFetched:], wire.MaxCalibrations) {
		if err := a.fetchCalibrations(ctx, ids); err != nil {
			return fmt.Errorf("fetching calibrations: %w", err)
		}
		a.calibrationsFetched += len(ids)
	}
	return nil
}

func (a *auditor) fetchCalibrations(ctx context.Context, ids []wire.CalibrationID) error {
	ctx, cancel := context.WithTimeout(ctx, untimedStepTimeout)
	defer cancel()
	numbers := make([]string, len(ids))
	for i, id := range ids {
		numbers[i] = strconv.FormatUint(uint64(id), 10)
	}
	path := client.ExchangePath(a.l.Exchange) + "/calibrations?ids=" + strings.Join(numbers, ",")
	_, err := client.Along(ctx, a.client, a.anywhere(client.NoNode), func(ctx context.Context, node int) (struct{}, error) {
		sent := time.Now()
		answer, err := exchangeBytes(ctx, a.client, node, http.MethodGet, path, nil, "Accept", wire.MediaCalibrations)
		var given []*wire.Calibration
		if err == nil {
			given, err = wire.ParseCalibrations(answer)
			if err != nil {
				err = &client.Garbled{What: err.Error()}
			}
		}
		a.l.recorder.Calibrations(a.call(node, sent, time.Now(), err), ids, given, err)
		return struct{}{}, err
	})
	return unanswered(err)
}
