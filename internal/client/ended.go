package client

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/pki"
	"github.com/lanternway/logitx/internal/wire"
)

// Ask waits for askLimit while most addresses are silent. Once most have answered, the rest get stragglerLimit,
// since those that have answered may all be removed machines.
var askLimit, stragglerLimit = 2 * time.Second, 500 * time.Millisecond

// Ended knows which machines have been removed or replaced. It takes the authority's word, which is in the
// certificates that the nodes show, and keeps that in a file. It is safe for concurrent use.
type Ended struct {
	path string
	mu   sync.Mutex
	// below has, by cluster and name, the succession below which certificates have ended. A restored cluster counts afresh.
	below map[string]map[string]uint64
	// excused has, by name, the succession from which certificates are accepted all the same.
	excused map[string]uint64
}

// Excuse accepts one machine and its successors, even if they have ended. It is for the node at which the operator overrides.
func (e *Ended) Excuse(node string, succession uint64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.excused = map[string]uint64{node: succession}
}

func (e *Ended) refuses(cluster, node string, succession uint64) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	from, excused := e.excused[node]
	return succession < e.below[cluster][node] && (!excused || succession < from)
}

// LoadEnded starts from nothing if the file is missing or damaged.
func LoadEnded(path string) *Ended {
	e := &Ended{path: path}
	if data, err := os.ReadFile(path); err != nil || json.Unmarshal(data, &e.below) != nil || e.below == nil {
		e.below = map[string]map[string]uint64{}
	}
	return e
}

// Ended is what the client was made with.
func (c *Client) Ended() *Ended { return c.ended }

// Enforce makes a handshake with such a machine fail, which is before the token is sent. A nil Ended does nothing.
func (e *Ended) Enforce(config *tls.Config) {
	if e != nil {
		config.VerifyConnection = e.check
	}
}

func (e *Ended) check(state tls.ConnectionState) error {
	certificate := state.PeerCertificates[0]
	cluster, node := pki.Machine(certificate)
	if cluster == "" {
		return nil
	}
	if e.refuses(cluster, node, pki.Succession(certificate)) {
		return fmt.Errorf("it has the certificate of a %s that the cluster has removed or replaced. "+
			"If an override has gone on from that machine, stop the nodes that it left behind, and delete %s", node, e.path)
	}
	e.Learn(cluster, pki.Retired(certificate))
	return nil
}

// Learn notes retirements. An administrator may note those that its own change of nodes has brought about.
func (e *Ended) Learn(cluster string, retired map[string]uint64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	changed := false
	for name, succession := range retired {
		if succession > e.below[cluster][name] {
			if e.below[cluster] == nil {
				e.below[cluster] = map[string]uint64{}
			}
			e.below[cluster][name], changed = succession, true
		}
	}
	if changed {
		_ = config.WriteJSON(e.path, e.below) // the credentials may lie where nothing can be written, and the next Ask learns it again
	}
}

// Ask looks at the certificates of the nodes, with no token, so that a removed machine is known before any is sent.
func (e *Ended) Ask(ctx context.Context, credentials wire.Credentials) {
	if len(credentials.Addresses) < 2 { // no node tells against itself
		return
	}
	c, err := New(credentials, Options{Ended: e})
	if err != nil {
		return // the caller's own client will say why
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(ctx, askLimit)
	defer cancel()
	outcomes := make(chan error, c.Nodes())
	for _, address := range credentials.Addresses {
		go func() {
			r, err := http.NewRequestWithContext(ctx, http.MethodGet, address+"/healthz", nil)
			if err == nil {
				_, err = c.answerTo(r)
			}
			outcomes <- err
		}()
	}
	answered := 0
	for range credentials.Addresses {
		if <-outcomes != nil {
			continue
		}
		if answered++; answered == c.Nodes()/2+1 {
			defer time.AfterFunc(stragglerLimit, cancel).Stop()
		}
	}
}
