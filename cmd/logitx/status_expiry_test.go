package main

import (
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/config/pki"
)

// expire signs a certificate again, as one that ended yesterday.
func (d desk) expire(p *pki.Pair) {
	authority := must(parse[pki.Pair](d.read("authority.json")).TLS())
	c := must(p.TLS()).Leaf
	c.NotAfter = time.Now().Add(-24 * time.Hour)
	der := must(x509.CreateCertificate(rand.Reader, c, authority.Leaf, c.PublicKey, authority.PrivateKey))
	p.Certificate = string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}))
}

func TestStatusNamesExpiredCertificatesAsTheCause(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		nodes        []int
		peer, public bool
		words        string
	}{
		"of one node":             {[]int{3}, true, true, "The certificates of node3 have expired"},
		"of one node, for others": {[]int{3}, true, false, "The certificates of node3 have expired"},
		"of all, for each other":  {[]int{1, 2, 3}, true, false, "have expired"},
		"of all":                  {[]int{1, 2, 3}, true, true, "have expired"},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t)
			nodes := d.foundThree()
			for _, node := range c.nodes {
				end(nodes[node-1], syscall.SIGTERM)
				file := must(config.Load(d.file("node%d.json", node)))
				if c.peer {
					d.expire(&file.Peer)
				}
				if c.public {
					d.expire(&file.Public)
				}
				ensure(file.Save(d.file("node%d.json", node)))
				d.serve(node)
			}
			await(t, "status to name the cause and the remedy", func() bool {
				said, _, _ := d.try("status")
				return strings.Contains(said, c.words) && strings.Contains(said, "logitx renew")
			})
			d.run("renew --dir . node1.json node2.json node3.json")
			if said := d.run("status --wait --timeout 2m"); strings.Contains(said, "expired") {
				t.Error("after the renewal, status says:", said)
			}
		})
	}
}
