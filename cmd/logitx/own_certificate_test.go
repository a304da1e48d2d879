package main

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/lanternway/logitx/internal/cli/local"
	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/config/pki"
	"github.com/lanternway/logitx/internal/wire"
)

func TestAClusterWithTheOperatorsOwnCertificate(t *testing.T) {
	d := newDesk(t)
	issuer, address := must(pki.NewAuthority("hospital")), must(local.Addresses(1))[0]
	own := must(issuer.Public("", "", 0, nil, "127.0.0.1"))
	d.write("issuer.pem", issuer.Certificate)
	d.write("own.pem", own.Certificate)
	d.write("own.key", own.Key)
	d.run(fmt.Sprintf("init --dir . --data-dir data --public-cert own.pem --public-key own.key --public-ca issuer.pem %s,%s", address.Public, address.Peer))
	d.run("create --config node1.json")
	d.serve(1)
	d.run("status --wait --timeout 2m")

	if err := refuseIfServing(t.Context(), must(config.Load(d.file("node1.json")))); err == nil {
		t.Error("a restore would not notice that the cluster is serving")
	}

	for _, lost := range []string{"admin.json", "public-ca.pem"} {
		ensure(os.Remove(d.file("%s", lost)))
		d.run("admin recover --dir .")
		if !strings.Contains(must(config.LoadCredentials(d.file("admin.json"))).CA, issuer.Certificate) {
			t.Errorf("without %s, the recovered file does not trust the issuer", lost)
		}
	}

	renewed := must(issuer.Public("", "", 0, nil, "127.0.0.1"))
	d.write("own.pem", renewed.Certificate)
	await(t, "status to say that the node could not start", func() bool {
		s := parse[wire.Status](d.run("status --json"))
		return !s.Healthy && s.Tolerates.Reboots == 0 && strings.Contains(s.Nodes[0].FileTrouble, "does not match")
	})
	d.write("own.key", renewed.Key)
	d.run("status --wait --timeout 2m")
}
