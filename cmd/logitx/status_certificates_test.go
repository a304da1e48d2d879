package main

import (
	"context"
	"encoding/json"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/config/pki"
	"github.com/lanternway/logitx/internal/wire"
)

func TestStatusCountsANodeWhoseCertificateItRefusesAsLost(t *testing.T) {
	d := newDesk(t)
	nodes := d.foundThree()
	own := must(must(pki.NewAuthority("stranger")).Public("", "", 0, nil, "127.0.0.1"))
	d.write("own.pem", own.Certificate+own.Key)
	end(nodes[2], syscall.SIGTERM)
	file := must(config.Load(d.file("node3.json")))
	file.PublicCertFile, file.PublicKeyFile = "own.pem", "own.pem"
	ensure(file.Save(d.file("node3.json")))
	d.serve(3)
	admin := d.client("admin.json")
	var s wire.Status
	await(t, "the nodes to find each other sound", func() bool {
		stdout, _, _ := d.try("status --json")
		s = wire.Status{}
		seen, _ := statusAt(t, admin, 1)
		return seen.Healthy && json.Unmarshal([]byte(stdout), &s) == nil && len(s.Nodes) == 3 && s.Nodes[2].State == wire.NodeHealthy &&
			s.Serving && (s.Healthy || strings.Contains(stdout, "certificate of node3"))
	})
	if words := strings.Join(s.Summary, "\n"); s.Healthy || s.Survives != 0 || strings.Contains(words, "can survive") {
		t.Errorf("healthy is %v, and survives is %d:\n%s", s.Healthy, s.Survives, words)
	}

	slowly := func(ctx context.Context, network, address string) (net.Conn, error) {
		time.Sleep(handshakeWait + 200*time.Millisecond)
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	far := must(client.New(admin.Credentials(), client.Options{Dial: slowly}))
	defer far.Close()
	if s, err := lookAsAClient(t.Context(), far); err != nil || s.Healthy {
		t.Errorf("over a slow link, healthy is %v, and the error is %v", s.Healthy, err)
	}
}
