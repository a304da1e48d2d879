package main

import (
	"io"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/wire"
)

func TestAnOverrideAtANodeThatMissedARotationTakesThePresentToken(t *testing.T) {
	t.Parallel()
	d := anotherDesk(t)
	nodes := d.foundThree()
	d.write("old.json", d.read("admin.json"))
	end(nodes[2], syscall.SIGKILL)
	d.run("admin rotate --timeout 2m")
	end(nodes[0], syscall.SIGKILL)
	end(nodes[1], syscall.SIGKILL)
	// A command that begins before the node listens must still come to ask it.
	early := make(chan string, 1)
	go func() {
		stdout, stderr, _ := d.try("node override node3 --timeout 1m")
		early <- stdout + stderr
	}()
	time.Sleep(time.Second) // were the command to begin later, it would only find the node running
	d.serve(3)
	if said := <-early; !strings.Contains(said, "only just started") && !strings.Contains(said, "Nothing has been done") {
		t.Errorf("a dry run that began before the node did said: %s", said)
	}
	await(t, "the dry run", func() bool { _, _, err := d.try("node override node3 --timeout 3s"); return err == nil })

	// The file may be the one that is out of date, so its token gets nothing without the proof. Nor does the proof without it.
	if _, err := d.client("admin.json").OverrideAt(t.Context(), 2, wire.Override{}); !wire.IsRefusal(err, wire.Forbidden) {
		t.Errorf("a dry run with the file's token and no proof: %v", err)
	}
	stranger := d.client("admin.json").Credentials()
	stranger.Token = wire.NewToken()
	ensure(config.WriteJSON(d.file("stranger.json"), stranger))
	d.fails("node override node3 --confirm --timeout 3s --credentials stranger.json")

	d.contains("the plan", d.overrideAt(3), "takes its place")
	await(t, "the present token to be served", func() bool { return d.passesBarrier("admin.json", 3) })
	if d.passesBarrier("old.json", 3) {
		t.Error("the token that was replaced works again")
	}
}

// Counting the uploads can take a quarter of an hour, in which the port closes strangers' connections to make room.
func TestTheProofOfAnOverrideProtectsItsConnection(t *testing.T) {
	d := newDesk(t)
	nodes := d.foundThree()
	d.write("old.json", d.read("admin.json"))
	end(nodes[2], syscall.SIGKILL)
	d.run("admin rotate --timeout 2m")
	end(nodes[0], syscall.SIGKILL)
	end(nodes[1], syscall.SIGKILL)
	d.serve(3)
	present, old := d.client("admin.json"), d.client("old.json")
	request := wire.Override{Proof: must(config.Load(d.file("node3.json"))).OverrideProof(wire.HashToken(present.Credentials().Token))}
	await(t, "the dry run", func() bool { _, err := present.OverrideAt(t.Context(), 2, request); return err == nil })
	await(t, "both connections to be open and protected", func() bool {
		resp, err := old.Send(must(old.NewRequest(t.Context(), 2, http.MethodGet, "/metrics", nil)))
		if err != nil {
			return false
		}
		defer resp.Body.Close()
		metrics, _ := io.ReadAll(resp.Body)
		_, _ = present.OverrideAt(t.Context(), 2, request) // which keeps its connection open
		return strings.Contains(string(metrics), "\nlogitx_connections 2\n") && strings.Contains(string(metrics), "\nlogitx_unprotected_connection_bytes 0\n")
	})
}
