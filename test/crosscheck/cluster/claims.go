package cluster

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/logitx/test/crosscheck/record"
)

// claimScenes put one zone in trouble, ask what the cluster can still survive, and inflict exactly that on the others.
// They are played only when they are named.
var claimScenes = map[string]func(*scene){
	"claims-wiped":    func(s *scene) { s.challenge(s.returning(wipeReboot)) },
	"claims-payloads": func(s *scene) { s.challenge(s.returning(harm{wipe: true, part: "/payloads"})) },
	"claims-behind":   func(s *scene) { s.challenge(s.returning(restart)) },
	"claims-dead":     func(s *scene) { s.challenge(s.dead) },
	"claims-link":     func(s *scene) { s.challenge(s.brokenLink) },
}

const (
	// noticed is the longest that docs/troubleshooting.md gives the status to notice any trouble.
	noticed = 3 * time.Second
	// A zone that is on its way back must lead to a claim within this time, which is ours.
	returnLimit = 60 * time.Second
	pollPeriod  = 10 * time.Millisecond
)

// A trouble happens to one zone. It calls challenge once the status must know of it, with how long to wait for a claim,
// and ends when that returns.
type trouble func(zone []int, challenge func(timeout time.Duration))

// returning is challenged at the very first claim, when the zone can only just be relied on again.
func (s *scene) returning(h harm) trouble {
	return func(zone []int, challenge func(time.Duration)) {
		s.kill(zone)
		s.hold(record.Fault{Down: zone}, short)
		s.inflict(zone, h)
		s.start(zone)
		challenge(returnLimit)
	}
}

func (s *scene) dead(zone []int, challenge func(time.Duration)) {
	s.kill(zone)
	s.hold(record.Fault{Down: zone}, noticed)
	challenge(time.Second)
	s.start(zone)
}

func (s *scene) brokenLink(zone []int, challenge func(time.Duration)) {
	s.sever(zone, s.others[0], true, true)
	s.hold(record.Fault{Down: s.all()}, noticed)
	s.spared = s.others[0]
	challenge(time.Second)
	s.keep(s.network.heal())
}

// hung freezes the file systems of a zone, so that every write and sync waits.
func (s *scene) hung(zone []int, challenge func(time.Duration)) {
	for _, n := range zone {
		s.keep(s.fsfreeze(n, "--freeze"))
	}
	s.hold(record.Fault{Down: zone}, noticed)
	challenge(time.Second)
	s.hold(record.Fault{Name: ": still hung", Down: s.all()}, short)
	for _, n := range zone {
		s.keep(s.fsfreeze(n, "--unfreeze"))
	}
}

func (s *scene) filled(zone []int, challenge func(time.Duration)) {
	s.starve(zone, nearly, func() {
		s.hold(record.Fault{Down: zone}, noticed)
		challenge(time.Second)
	})
}

// challenge plays a trouble once for each kind of failure that the status gives a number for.
func (s *scene) challenge(play trouble) {
	at := slices.IndexFunc(s.zones, func(zone []int) bool { return zone[0] == s.victims[0] })
	troubled := s.zones[at]
	for _, kind := range []string{"stops", "disk_losses", "reboots"} {
		play(troubled, func(timeout time.Duration) {
			s.inflictClaim(kind, s.awaitClaim(kind, troubled, timeout), troubled)
		})
		s.awaitHealth()
		if s.Err != nil {
			return
		}
	}
}

// awaitClaim gives the first number above 0 that any node outside the troubled zone claims, or else 0.
func (s *scene) awaitClaim(kind string, troubled []int, timeout time.Duration) int {
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); time.Sleep(pollPeriod) {
		for _, node := range s.all() {
			if slices.Contains(troubled, node) {
				continue
			}
			var status struct{ Tolerates map[string]int }
			err := s.Admin.JSON(node, "GET", "/v1/status", nil, &status)
			if err == nil && status.Tolerates[kind] > 0 {
				return status.Tolerates[kind]
			}
		}
	}
	return 0
}

// inflictClaim strikes as many zones as were claimed, and leaves it to the judge to see that the cluster goes on.
func (s *scene) inflictClaim(kind string, claimed int, troubled []int) {
	healthy := slices.DeleteFunc(slices.Clone(s.zones), func(zone []int) bool { return zone[0] == troubled[0] })
	s.random.Shuffle(len(healthy), func(i, j int) { healthy[i], healthy[j] = healthy[j], healthy[i] })
	// The far end of a broken link goes last, since losing it would take the trouble away.
	far := slices.IndexFunc(healthy, func(zone []int) bool { return slices.Equal(zone, s.spared) })
	if far >= 0 {
		healthy = append(slices.Delete(healthy, far, far+1), s.spared)
	}
	struck := slices.Concat(healthy[:min(claimed, len(healthy))]...)
	name := fmt.Sprintf(": claims %d %s, so %v are struck", claimed, kind, struck)
	excused := slices.Concat(troubled, s.spared)
	if claimed == 0 {
		s.hold(record.Fault{Name: name, Down: excused}, 0)
		return
	}
	s.kill(struck)
	if kind == "reboots" {
		s.during(record.Fault{Name: name, Down: s.all(), NoMajority: true}, func() {
			s.inflict(struck, reboot)
			s.start(struck)
			time.Sleep(short / 2)
		})
		s.hold(record.Fault{Name: ": after the reboots", Down: excused}, long)
		return
	}
	if kind == "disk_losses" {
		s.inflict(struck, wipeReboot)
	}
	s.hold(record.Fault{Name: name, Down: slices.Concat(excused, struck)}, long)
	s.start(struck)
}
