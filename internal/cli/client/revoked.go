package client

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/config/pki"
	"github.com/lanternway/logitx/internal/wire"
)

// Ask waits for askLimit while most addresses are silent. Once most have answered, the rest get stragglerLimit,
// since those that have answered may all be removed machines.
var askLimit, stragglerLimit = 2 * time.Second, 500 * time.Millisecond

// Revoked knows which machines have been removed or replaced. It takes the authority's word, which is in the
// certificates that the nodes show, and keeps that in a file. It is safe for concurrent use.
type Revoked struct {
	path string
	mu   sync.Mutex
	kept revokedFile
	// excused has, by name, the succession from which certificates are accepted all the same.
	excused map[string]uint64
}

type revokedFile struct {
	// Below has, by cluster and name, the succession below which certificates have been revoked. A restored cluster counts afresh.
	Below    map[string]map[string]uint64 `json:"below"`
	Survivor Survivor                     `json:"survivor,omitzero"`
}

// Survivor is the machine at which the operator has overridden.
type Survivor struct {
	Cluster    string `json:"cluster"`
	Name       string `json:"name"`
	Succession uint64 `json:"succession"`
	// GivenUpBelow is above every retirement from before the override, and below every later one.
	GivenUpBelow uint64 `json:"given_up_below"`
}

// Overridden forgets the retirements from before the override, which may have given them up. The hosts that it has left behind may still
// list the survivor's, so from now on only a later one counts against it.
func (e *Revoked) Overridden(s Survivor) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	maps.DeleteFunc(e.kept.Below[s.Cluster], func(_ string, below uint64) bool { return below < s.GivenUpBelow })
	e.kept.Survivor = s
	return config.WriteJSON(e.path, e.kept)
}

// Excuse accepts one machine and its successors, even if they have been revoked. It is for the node at which the operator overrides.
func (e *Revoked) Excuse(node string, succession uint64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.excused = map[string]uint64{node: succession}
}

func (e *Revoked) refuses(cluster, node string, succession uint64) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	below := e.kept.Below[cluster][node]
	if s := e.kept.Survivor; s.Cluster == cluster && s.Name == node && below < s.GivenUpBelow {
		below = min(below, s.Succession)
	}
	from, excused := e.excused[node]
	return succession < below && (!excused || succession < from)
}

// LoadRevoked starts from nothing if the file is missing or damaged.
func LoadRevoked(path string) *Revoked {
	e := &Revoked{path: path}
	if data, err := os.ReadFile(path); err != nil || json.Unmarshal(data, &e.kept) != nil || e.kept.Below == nil {
		e.kept = revokedFile{Below: map[string]map[string]uint64{}}
	}
	return e
}

// Revoked is what the client was made with.
func (c *Client) Revoked() *Revoked { return c.revoked }

// Enforce makes a handshake with such a machine fail, which is before the token is sent. A nil Revoked does nothing.
func (e *Revoked) Enforce(config *tls.Config) {
	if e != nil {
		config.VerifyConnection = e.check
	}
}

// A revokedError is why a handshake with such a machine has failed.
type revokedError struct{ error }

func (e *Revoked) check(state tls.ConnectionState) error {
	certificate := state.PeerCertificates[0]
	cluster, node := pki.Machine(certificate)
	if cluster == "" {
		return nil
	}
	if e.refuses(cluster, node, pki.Succession(certificate)) {
		return revokedError{fmt.Errorf("it has the certificate of a %s that the cluster has removed or replaced. "+
			"If an override has gone on from that machine, copy out its file as the override left it, "+
			"or else stop the nodes that it left behind and delete %s", node, e.path)}
	}
	e.Learn(cluster, pki.Retired(certificate))
	return nil
}

// Learn notes retirements. An administrator may note those that its own change of nodes has brought about.
func (e *Revoked) Learn(cluster string, retired map[string]uint64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	changed := false
	for name, succession := range retired {
		if succession > e.kept.Below[cluster][name] {
			if e.kept.Below[cluster] == nil {
				e.kept.Below[cluster] = map[string]uint64{}
			}
			e.kept.Below[cluster][name], changed = succession, true
		}
	}
	if changed {
		_ = config.WriteJSON(e.path, e.kept) // the credentials may lie where nothing can be written, and the next Ask learns it again
	}
}

// Ask looks at the certificates of the nodes, with no token, so that a removed machine is known before any is sent.
func (e *Revoked) Ask(ctx context.Context, credentials wire.Credentials) {
	if len(credentials.Addresses) < 2 { // no node tells against itself
		return
	}
	c, err := New(credentials, Options{Revoked: e})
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

// RevokedFile is where commands keep the certificates that they have found to be revoked.
func RevokedFile(credentialsFile string) string { return credentialsFile + ".ended" }

// LearnRevoked gives what earlier commands and the nodes' certificates say of removed machines. No token is sent for that.
func LearnRevoked(ctx context.Context, file string, credentials wire.Credentials) *Revoked {
	revoked := LoadRevoked(RevokedFile(file))
	revoked.Ask(ctx, credentials)
	return revoked
}
