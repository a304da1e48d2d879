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

// askLimit is how long Ask waits while most addresses are silent.
var askLimit = 2 * time.Second

// Ended knows which machines have been removed or replaced. It takes the authority's word, which is in the
// certificates that the nodes show, and keeps that in a file. It is safe for concurrent use.
type Ended struct {
	// Except names a node whose certificates are accepted all the same.
	Except string

	path string
	mu   sync.Mutex
	// below has, by cluster and name, the succession below which certificates have ended. A restored cluster counts afresh.
	below map[string]map[string]uint64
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
	e.Learn(cluster, pki.Retired(certificate))
	e.mu.Lock()
	defer e.mu.Unlock()
	if node != e.Except && pki.Succession(certificate) < e.below[cluster][node] {
		return fmt.Errorf("it has the certificate of a %s that the cluster has removed or replaced. "+
			"If an override has gone on from that machine, stop the nodes that it left behind, and delete %s", node, e.path)
	}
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
// It returns once more than half of the addresses have answered, so that a dead node delays nobody.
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
	for ended, answered := 0, 0; ended < c.Nodes() && 2*answered <= c.Nodes(); ended++ {
		if <-outcomes == nil {
			answered++
		}
	}
}
