package main

import (
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/wire"
)

const smallExchange = "exchange create x --classes a,b --shards 2 --items-per-shard 4"

func listedSite(d desk, name string) wire.Site {
	d.Helper()
	for _, site := range parse[wire.Sites](d.run("site list --exchange x --json")).Sites {
		if site.Name == name {
			return site
		}
	}
	d.Fatal("there is no site", name)
	return wire.Site{}
}

// delayedWay is a way to a node on which the first connection that bears a token stalls for a while, and loses nothing.
// What the client sends on it from its turn number heldFrom on is delivered only at release.
type delayedWay struct {
	target   string
	heldFrom int32
	stalled  atomic.Bool
	holds    atomic.Bool
	released chan struct{}
	answered chan struct{}
}

// delayAdmin gives the administrator two addresses, which both lead to the desk's one node through the delay.
func delayAdmin(d desk, heldFrom int32) *delayedWay { return delayAdminAfter(d, 0, heldFrom) }

// delayCommand is delayAdmin for a command that is given both addresses. Its first connection to each only looks at the certificate.
func delayCommand(d desk, heldFrom int32) *delayedWay { return delayAdminAfter(d, 1, heldFrom) }

func delayAdminAfter(d desk, connections int, heldFrom int32) *delayedWay {
	admin := must(config.LoadCredentials(d.file("admin.json")))
	delay := &delayedWay{
		target: strings.TrimPrefix(admin.Addresses[0], "https://"), heldFrom: heldFrom,
		released: make(chan struct{}), answered: make(chan struct{}),
	}
	admin.Addresses = nil
	for range 2 {
		listener := must(net.Listen("tcp", "127.0.0.1:0"))
		d.Cleanup(func() { listener.Close() })
		admin.Addresses = append(admin.Addresses, "https://"+listener.Addr().String())
		go func() {
			for earlier := 0; ; earlier++ {
				caller, err := listener.Accept()
				if err != nil {
					return
				}
				go delay.carry(caller, earlier >= connections && delay.stalled.CompareAndSwap(false, true))
			}
		}()
	}
	ensure(config.WriteJSON(d.file("admin.json"), admin))
	return delay
}

func (r *delayedWay) carry(caller net.Conn, stalls bool) {
	defer caller.Close()
	node, err := net.Dial("tcp", r.target)
	if err != nil {
		return
	}
	defer node.Close()
	var nodeSpoke atomic.Bool
	var back sync.WaitGroup
	back.Go(func() {
		for buf := make([]byte, 64<<10); ; {
			n, err := node.Read(buf)
			if err != nil {
				return
			}
			nodeSpoke.Store(true)
			_, _ = caller.Write(buf[:n])
		}
	})
	for buf, turn := make([]byte, 64<<10), int32(1); ; {
		n, err := caller.Read(buf)
		if err != nil {
			break
		}
		if nodeSpoke.Swap(false) {
			turn++
		}
		if stalls && turn >= r.heldFrom {
			r.holds.Store(true)
			<-r.released
			_, _ = node.Write(buf[:n])
			_, _ = io.Copy(node, caller)
			break
		}
		_, _ = node.Write(buf[:n])
	}
	_ = node.(*net.TCPConn).CloseWrite()
	back.Wait()
	if stalls {
		close(r.answered)
	}
}

// release delivers what was held, and waits until the node has finished with that connection.
func (r *delayedWay) release() {
	close(r.released)
	<-r.answered
}

// A command whose node is silent for a second is sent to another too. The first copy must not take effect afterwards.
func TestALateCopyOfAnAdministratorsCommandUndoesNoLaterOne(t *testing.T) {
	t.Parallel()
	setUp := func(t *testing.T) desk {
		d := newDesk(t)
		d.dev("--nodes 1")
		d.run(smallExchange)
		d.run("site add mercy --exchange x --out mercy.json")
		return d
	}
	t.Run("a rotation", func(t *testing.T) {
		d := setUp(t)
		delay := delayCommand(d, 4) // after the handshake, and the questions about the exchange and the point
		d.run("site rotate mercy --exchange x --out leaked.json")
		d.run("site rotate mercy --exchange x --out mercy.json")
		if err := tryToken(t.Context(), d.file("leaked.json"), nil); !wire.IsRefusal(err, wire.BadToken) {
			t.Fatal("the second rotation has not ended the token of the first:", err)
		}
		delay.release()
		if leaked, current := tryToken(t.Context(), d.file("leaked.json"), nil), tryToken(t.Context(), d.file("mercy.json"), nil); leaked == nil {
			t.Errorf("the token that was replaced works again, and the one that replaced it gives: %v", current)
		}
	})
	t.Run("a rotation that timed out", func(t *testing.T) {
		d := setUp(t)
		direct := d.read("admin.json")
		delay := delayAdmin(d, 4)
		admin := must(config.LoadCredentials(d.file("admin.json")))
		admin.Addresses = admin.Addresses[:1]
		ensure(config.WriteJSON(d.file("admin.json"), admin))
		stuck := d.start("site rotate mercy --exchange x --out leaked.json", "rotate.log")
		await(t, "the request to be held", delay.holds.Load)
		end(stuck, syscall.SIGKILL)
		d.write("admin.json", direct)
		d.run("site rotate mercy --exchange x --out leaked.json")
		d.run("site rotate mercy --exchange x --out mercy.json")
		delay.release()
		if tryToken(t.Context(), d.file("leaked.json"), nil) == nil {
			t.Error("the token that was replaced works again")
		}
	})
	t.Run("a withdrawal", func(t *testing.T) {
		d := setUp(t)
		delay := delayCommand(d, 3) // after the handshake, and the question about the point
		d.run("site withdraw mercy --exchange x")
		d.run("site withdraw mercy --exchange x --undo")
		site := d.client("mercy.json")
		receipt := d.upload(site, 0, 0, 1)
		delay.release()
		receiptStatus := must(site.ReceiptStatusAt(t.Context(), 0, must(wire.ParseReceiptID(receipt.ID))))
		if withdrawn := listedSite(d, "mercy").Withdrawn; withdrawn || receiptStatus.Status != "live" {
			t.Errorf("after the site was admitted again, it is withdrawn: %t, and its new upload is %s", withdrawn, receiptStatus.Status)
		}
	})
	t.Run("a command that was refused", func(t *testing.T) {
		d := setUp(t)
		delay := delayCommand(d, 3)
		d.fails("site revoke grace --exchange x", "has no site")
		d.run("site add grace --exchange x --out grace.json")
		delay.release()
		if err := tryToken(t.Context(), d.file("grace.json"), nil); err != nil {
			t.Error("a revocation that was refused has taken effect:", err)
		}
	})
	t.Run("a removal", func(t *testing.T) {
		d := setUp(t)
		delay := delayAdmin(d, 3)
		admin := d.client("admin.json")
		ensure(admin.RemoveNode(t.Context(), "node2"))
		ensure(admin.PlaceNode(t.Context(), "node2", wire.Placement{Peer: "127.0.0.1:1", Public: "https://127.0.0.1:2"}))
		delay.release()
		if members := len(parse[wire.Status](d.run("status --json")).Nodes); members != 2 {
			t.Errorf("after a node was added, the cluster has %d members", members)
		}
	})
}

func TestALateCopyOfARefusedRemovalRemovesNothing(t *testing.T) {
	d := newDesk(t)
	nodes := d.foundThree()
	admin := d.client("admin.json")
	copyOfRequest := client.AsRequest(t.Context(), wire.HashToken("one request"))
	end(nodes[1], syscall.SIGKILL)
	if err := admin.RemoveNode(copyOfRequest, "node3"); !wire.IsRefusal(err, wire.Unsafe) {
		t.Fatal("beside a dead node, the removal gave", err)
	}
	d.serve(2)
	d.run("status --wait --timeout 2m")
	if err := admin.RemoveNode(copyOfRequest, "node3"); !wire.IsRefusal(err, wire.Unsafe) {
		t.Error("the operator was told that node3 cannot be removed, and a late copy gave", err)
	}
}

// giveUp starts a command, and kills it once its request is held on the way.
func giveUp(d desk, command string, heldFrom int32) *delayedWay {
	direct := d.read("admin.json")
	delay := delayAdmin(d, heldFrom)
	admin := must(config.LoadCredentials(d.file("admin.json")))
	admin.Addresses = admin.Addresses[:1]
	ensure(config.WriteJSON(d.file("admin.json"), admin))
	stuck := d.start(command, "stuck.log")
	await(d.T, "the request to be held", delay.holds.Load)
	time.Sleep(time.Second) // the request may come in several parts
	end(stuck, syscall.SIGKILL)
	d.write("admin.json", direct)
	return delay
}

func TestACommandThatWasGivenUpUndoesNoLaterOne(t *testing.T) {
	d := newDesk(t)
	d.dev("--nodes 1")
	d.run(smallExchange)
	d.run("site add mercy --exchange x --out mercy.json")
	const withdraw, held = "site withdraw mercy --exchange x", 3 // after the handshake, and the question about the point

	delay := giveUp(d, withdraw, held)
	d.run(withdraw)
	d.run(withdraw + " --undo")
	delay.release()
	if listedSite(d, "mercy").Withdrawn {
		t.Fatal("the site is withdrawn again")
	}

	delay = giveUp(d, withdraw, held)
	path := client.ExchangePath("x") + "/sites/mercy"
	ensure(d.client("admin.json").CallAt(t.Context(), 0, http.MethodPatch, path, wire.Amendment{Withdraw: new(false)}, nil))
	delay.release()
	if listedSite(d, "mercy").Withdrawn {
		t.Fatal("the site is withdrawn, after a contrary command of a plain caller that had nothing to change")
	}

	delay = giveUp(d, withdraw, held)
	d.run("site add grace --exchange x --out grace.json")
	delay.release()
	if !listedSite(d, "mercy").Withdrawn {
		t.Error("a command that nothing had overtaken was not carried out, so this test holds the wrong request")
	}
}

func TestCommandsSideBySideAreAllCarriedOut(t *testing.T) {
	d := newDesk(t)
	d.dev("--nodes 1")
	d.run(smallExchange)
	d.run("site add mercy --exchange x --out mercy.json")
	admin := d.client("admin.json")
	before := len(must(admin.AuditLog(t.Context())))
	const commands = 20
	var all sync.WaitGroup
	for i := range uint64(commands) {
		all.Go(func() {
			if err := admin.AmendSite(t.Context(), "x", "mercy", wire.Amendment{QuotaBytes: new((i + 1) << 30)}); err != nil {
				t.Error(err)
			}
		})
	}
	all.Wait()
	if logged := len(must(admin.AuditLog(t.Context()))) - before; logged != commands {
		t.Errorf("%d commands made %d lines of the audit log", commands, logged)
	}
}
