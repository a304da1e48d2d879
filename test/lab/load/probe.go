package load

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
)

// probeTimeout is longer than a cut-off node may take to refuse.
const probeTimeout = 7 * time.Second

// probe keeps asking one node about the latest receipt. Real clients turn away from a node in trouble,
// so without this the record would seldom show what such a node says, or that it hangs.
//
// The parts of a run share that work, so that the load does not depend on how many there are.
func (a *auditor) probe(ctx context.Context, node int, every time.Duration, ask func(context.Context, int, receipt)) {
	for pace.Sleep(ctx, time.Duration(a.l.Parts)*every) {
		if samples := a.sampled(); len(samples) > 0 {
			asking, cancel := context.WithTimeout(ctx, probeTimeout)
			ask(asking, node, samples[len(samples)-1].receipt)
			cancel()
		}
	}
}

func (a *auditor) readAt(ctx context.Context, node int, r receipt) {
	sent := time.Now()
	v, err := a.client.VersionAt(ctx, node, a.l.Exchange, client.Query{Shard: r.Shard, Labels: wire.NoLabels}, new(bytes.Buffer))
	a.l.recorder.Read(a.call(node, sent, time.Now(), err), r.Shard, 0, v, err)
}

func (a *auditor) resendAt(ctx context.Context, node int, r receipt) {
	// Not with the site's own client, whose link may be slow or down.
	frame := (&upload{Upload: r.Upload, site: r.site}).AppendFrame(nil, wire.Packed)
	request, err := a.client.NewRequest(ctx, node, http.MethodPost, "/v1/exchanges/"+a.l.Exchange+"/uploads", bytes.NewReader(frame))
	if err != nil {
		return
	}
	request.Header.Set("Authorization", "Bearer "+r.site.client.Credentials().Token)
	request.Header.Set("Content-Type", wire.MediaUploads)
	var answer *wire.Answer
	sent := time.Now()
	response, err := a.client.Send(request)
	if err == nil {
		defer response.Body.Close()
		if err = json.NewDecoder(response.Body).Decode(&answer); err != nil {
			answer = nil
		}
		_, _ = io.Copy(io.Discard, response.Body) // so that the connection can be used again
	}
	a.l.recorder.Upload(a.call(node, sent, time.Now(), err), r.Upload, answer, err)
}
