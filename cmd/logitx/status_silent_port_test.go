package main

import (
	"context"
	"net"
	"strings"
	"testing"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/wire"
)

func TestStatusDoesNotCountOnANodeWhosePublicPortDropsPackets(t *testing.T) {
	d := newDesk(t)
	d.foundThree()
	silent := strings.TrimPrefix(must(config.Load(d.file("node3.json"))).Self().Public, "https://")
	throughFirewall := func(ctx context.Context, network, address string) (net.Conn, error) {
		if address != silent {
			return new(net.Dialer).DialContext(ctx, network, address)
		}
		<-ctx.Done()
		return nil, &net.OpError{Op: "dial", Net: network, Err: context.DeadlineExceeded}
	}
	admin := must(client.New(d.client("admin.json").Credentials(), client.Options{Dial: throughFirewall}))
	defer admin.Close()
	var s wire.Status
	await(t, "a verdict on node3", func() bool {
		var err error
		s, err = lookAsAClient(t.Context(), admin)
		return err == nil && (s.Healthy && s.Survives > 0 || strings.Contains(strings.Join(s.Summary, " "), "public address of node3"))
	})
	if s.Survives > 0 {
		t.Error("status counts on node3, which no client can reach")
	}
}
