package cluster

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/lanternway/logitx/test/crosscheck/record"
)

// slowScenes leave nodes alive but slow. They are played only when they are named.
var slowScenes = map[string]func(*scene){
	"narrow":           func(s *scene) { s.slow(s.throttled(trickle)) },
	"narrow-peers":     func(s *scene) { s.slow(s.throttled(peerTrickle)) },
	"large-lost":       func(s *scene) { s.slow(s.throttled(largeLost)) },
	"large-lost-in":    func(s *scene) { s.slow(s.throttled(largeLostIn)) },
	"large-lost-out":   func(s *scene) { s.slow(s.throttled(largeLostOut)) },
	"starved":          func(s *scene) { s.slow(s.rationed(3 * time.Millisecond)) },
	"crowded":          func(s *scene) { s.slow(s.crowded) },
	"sluggish":         (*scene).sluggish,
	"narrow-by-dead":   (*scene).narrowBesideDead,
	"narrow-then-cut":  func(s *scene) { s.slowThenCut(peerTrickle) },
	"large-then-cut":   func(s *scene) { s.slowThenCut(largeLost) },
	"claims-narrow":    func(s *scene) { s.challenge(s.slowed(s.throttled(peerTrickle))) },
	"claims-large":     func(s *scene) { s.challenge(s.slowed(s.throttled(largeLost))) },
	"claims-large-in":  func(s *scene) { s.challenge(s.slowed(s.throttled(largeLostIn))) },
	"claims-large-out": func(s *scene) { s.challenge(s.slowed(s.throttled(largeLostOut))) },
	"claims-starved":   func(s *scene) { s.challenge(s.slowed(s.rationed(3 * time.Millisecond))) },
}

// A bottleneck is a token bucket on a node's link, in the words of `tc`. A packet that is larger than the burst is lost.
type bottleneck struct {
	bucket    string
	in, out   bool
	peersOnly bool // clients' packets pass it by
}

const (
	oneMbit   = "rate 1mbit burst 10k latency 300ms"
	onlySmall = "rate 1gbit burst 1400 limit 1m"
)

var (
	trickle      = bottleneck{bucket: oneMbit, in: true, out: true}
	peerTrickle  = bottleneck{bucket: oneMbit, in: true, out: true, peersOnly: true}
	tight        = bottleneck{bucket: "rate 20mbit burst 32k latency 100ms", in: true, out: true, peersOnly: true}
	largeLost    = bottleneck{bucket: onlySmall, in: true, out: true, peersOnly: true}
	largeLostIn  = bottleneck{bucket: onlySmall, in: true, peersOnly: true}
	largeLostOut = bottleneck{bucket: onlySmall, out: true, peersOnly: true}
)

// A slowness holds some nodes back for as long as do takes.
type slowness func(nodes []int, do func())

// slow asks as much of the other nodes as if the victims were dead, and of the status that it does not count on them.
func (s *scene) slow(holdBack slowness) {
	holdBack(s.victims, func() { s.hold(record.Fault{Down: s.victims, Slow: s.victims}, 2*long) })
}

func (s *scene) slowed(holdBack slowness) trouble {
	return func(zone []int, challenge func(time.Duration)) {
		holdBack(zone, func() {
			s.hold(record.Fault{Down: zone}, noticed)
			challenge(time.Second)
		})
	}
}

// sluggish leaves the victims enough time for their work, so they must go on serving clients that ignore the advice to leave.
func (s *scene) sluggish() {
	s.rationed(40*time.Millisecond)(s.victims, func() { s.hold(record.Fault{}, 2*long) })
}

// narrowBesideDead makes every receipt need a link that is too narrow for the load. Receipts may be fewer, but must not stop.
// A node that is then cut off, with all that it has queued, must refuse in time.
func (s *scene) narrowBesideDead() {
	dead, last := s.others[0], slices.Concat(s.others[1:]...)
	s.kill(dead)
	s.hold(record.Fault{Down: dead}, short)
	s.throttled(tight)(s.victims, func() {
		s.hold(record.Fault{Name: ": the link narrows", Down: s.all()}, 2*long)
		s.sever(s.victims, last, true, true)
		s.hold(record.Fault{Name: ": and is cut", Down: dead, CutOff: slices.Concat(s.victims, last), NoMajority: true}, long)
		s.keep(s.network.heal())
	})
	s.start(dead)
}

// slowThenCut cuts off nodes that have a backlog.
func (s *scene) slowThenCut(b bottleneck) {
	s.throttled(b)(s.victims, func() {
		s.hold(record.Fault{Down: s.victims, Slow: s.victims}, short)
		s.sever(s.victims, s.rest, true, true)
		s.hold(record.Fault{Name: ": cut", CutOff: s.victims}, long)
		s.keep(s.network.heal())
	})
}

// throttled puts the bottleneck in the router, so that a node learns of it only by delays and losses.
func (s *scene) throttled(b bottleneck) slowness {
	return func(nodes []int, do func()) {
		var build, remove string
		for _, node := range nodes {
			build += fmt.Sprintf("tc qdisc add dev to%d clsact\n", node)
			remove += fmt.Sprintf("tc qdisc delete dev to%d clsact\n", node)
			for _, hook := range b.hooks() {
				words := strings.NewReplacer("NODE", fmt.Sprint(node), "HOOK", hook, "BUCKET", b.bucket, "MATCH", b.match(hook))
				build += words.Replace(`ip link add HOOKNODE mtu 9000 up type ifb
					tc qdisc add dev HOOKNODE root tbf BUCKET
					tc filter add dev toNODE HOOK protocol ip u32 match MATCH action mirred egress redirect dev HOOKNODE
					`)
				remove += words.Replace("ip link delete HOOKNODE\n")
			}
		}
		s.keep(run("sh", "-ec", build))
		do()
		s.keep(run("sh", "-ec", remove))
	}
}

// hooks names the directions as the router sees them.
func (b bottleneck) hooks() (hooks []string) {
	if b.in {
		hooks = append(hooks, "egress")
	}
	if b.out {
		hooks = append(hooks, "ingress")
	}
	return hooks
}

// match tells a peer by the last byte of its address, which is at 15 in a packet's source and at 19 in its destination.
func (b bottleneck) match(hook string) string {
	switch {
	case !b.peersOnly:
		return "u32 0 0"
	case hook == "egress":
		return "u8 2 0xff at 15"
	}
	return "u8 2 0xff at 19"
}

// rationPeriod is that of a container's limit on processor time.
const rationPeriod = 100 * time.Millisecond

// rationed lets nodes run for only a part of each period.
func (s *scene) rationed(share time.Duration) slowness {
	return func(nodes []int, do func()) {
		repeatWhile(do, func() {
			s.signal(nodes, syscall.SIGSTOP)
			time.Sleep(rationPeriod - share)
			s.signal(nodes, syscall.SIGCONT)
			time.Sleep(share)
		})
	}
}

// rivalsOnACore leave a crowded node a few hundredths of it.
const rivalsOnACore = 64

// crowded moves nodes to one core, which they must share with many busy programs.
func (s *scene) crowded(nodes []int, do func()) {
	cores := allowedCores()
	core := cores[:strings.IndexAny(cores+",", ",-")]
	var rivals []*exec.Cmd
	for range rivalsOnACore {
		rival := exec.Command("taskset", "-c", core, "sh", "-c", "while :; do :; done")
		rival.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		s.keep(rival.Start())
		if rival.Process != nil {
			rivals = append(rivals, rival)
		}
	}
	s.pin(nodes, core)
	do()
	for _, rival := range rivals {
		rival.Process.Kill()
	}
	s.pin(nodes, cores)
	for _, rival := range rivals {
		rival.Wait()
	}
}

func (s *scene) pin(nodes []int, cores string) {
	for _, n := range nodes {
		s.keep(run("taskset", "--all-tasks", "--cpu-list", "--pid", cores, fmt.Sprint(s.nodes[n].Process.Pid)))
	}
}

// allowedCores lists the cores that this program may use, in the words of `taskset`.
func allowedCores() string {
	status, _ := os.ReadFile("/proc/self/status")
	_, rest, found := strings.Cut(string(status), "Cpus_allowed_list:")
	if !found {
		return fmt.Sprint("0-", runtime.NumCPU()-1)
	}
	return strings.Fields(rest)[0]
}

// saturated lets the nodes' file systems take writes only now and then.
func (s *scene) saturated(wait time.Duration) slowness {
	return func(nodes []int, do func()) {
		each := func(flag string) {
			var work sync.WaitGroup
			for _, n := range nodes {
				work.Go(func() { s.keep(s.fsfreeze(n, flag)) })
			}
			work.Wait()
		}
		repeatWhile(do, func() {
			each("--freeze")
			time.Sleep(wait)
			each("--unfreeze")
		})
	}
}

// saturatedRelay loses disks while all are saturated. It loses each as soon as the status allows.
func (s *scene) saturatedRelay() {
	s.saturated(120*time.Millisecond)(s.all(), func() {
		for _, zone := range s.zones {
			s.hold(record.Fault{Name: ": all are saturated"}, long)
			s.awaitHealth()
			s.kill(zone)
			s.hold(record.Fault{Name: fmt.Sprintf(": %v wiped", zone), Down: zone}, long)
			s.during(record.Fault{Name: ": and back", Down: zone}, func() {
				s.inflict(zone, wipeReboot)
				s.start(zone)
				s.awaitHealth()
			})
		}
	})
}

// repeatWhile takes one step after another for as long as do takes.
func repeatWhile(do, step func()) {
	done, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		for {
			select {
			case <-done:
				return
			default:
				step()
			}
		}
	}()
	do()
	close(done)
	<-stopped
}
