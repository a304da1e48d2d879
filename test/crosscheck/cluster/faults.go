package cluster

import (
	"context"
	"fmt"
	"log"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/lanternway/logitx/test/crosscheck/record"
)

// A scene is one fault being played. Its victims are the largest minority, and in two scenes of three the leader is among them.
type scene struct {
	*Cluster
	name          string
	victims, rest []int
	others        [][]int // the rest, by zone
	spared        []int   // those that a challenge strikes last, and asks nothing of
	random        *rand.Rand
	faults        []record.Fault
}

// Long enough to see whether a refusal comes within 5 s, and what follows it.
const long, short = 7 * time.Second, 4 * time.Second

var scenes = map[string]func(*scene){
	"kill":             func(s *scene) { s.crash(restart) },
	"reboot":           func(s *scene) { s.crash(reboot) },
	"wipe":             func(s *scene) { s.crash(wipe) },
	"wipe-reboot":      func(s *scene) { s.crash(wipeReboot) },
	"rollback":         func(s *scene) { s.crash(rollback) },
	"rollback-reboot":  func(s *scene) { s.crash(rollbackReboot) },
	"lose-ledger":      func(s *scene) { s.crash(harm{wipe: true, part: "/ledger"}) },
	"lose-payloads":    func(s *scene) { s.crash(harm{wipe: true, part: "/payloads"}) },
	"lose-state":       func(s *scene) { s.crash(harm{wipe: true, part: "/state"}) },
	"old-payloads":     func(s *scene) { s.crash(harm{wipe: true, old: true, part: "/payloads"}) },
	"old-state":        func(s *scene) { s.crash(harm{wipe: true, old: true, part: "/state"}) },
	"rot-ledger":       func(s *scene) { s.crash(harm{rot: "/ledger"}) },
	"rot-payloads":     func(s *scene) { s.crash(harm{rot: "/payloads"}) },
	"rot-state":        func(s *scene) { s.crash(harm{rot: "/state"}) },
	"replace":          (*scene).replace,
	"remove-add":       (*scene).removeAndAdd,
	"storm":            (*scene).storm,
	"pause":            func(s *scene) { s.pause(long) },
	"long-pause":       func(s *scene) { s.pause(2 * long) }, // outlasts the 10 s for which stored payloads await their record
	"crawl":            (*scene).crawl,
	"slow-commits":     (*scene).slowCommits,
	"flap":             (*scene).flap,
	"cut":              func(s *scene) { s.cut(true, true) },
	"mute":             func(s *scene) { s.cut(true, false) },
	"deaf":             func(s *scene) { s.cut(false, true) },
	"no-dial-in":       func(s *scene) { s.loosen(s.rest, s.victims, "ipproto tcp dport 7444-7999") },
	"no-dial-out":      func(s *scene) { s.loosen(s.victims, s.rest, "ipproto tcp dport 7444-7999") },
	"one-link":         func(s *scene) { s.loosen(s.victims, s.others[0], "") },
	"one-node":         func(s *scene) { s.victims = []int{s.victims[len(s.victims)-1]}; s.crash(wipeReboot) },
	"blackout":         (*scene).blackout,
	"restart-by-dead":  (*scene).restartBesideDead,
	"trap-wipe":        func(s *scene) { s.trap(wipeReboot) },
	"trap-rollback":    func(s *scene) { s.trap(rollback) },
	"trap-reboot":      func(s *scene) { s.trap(rollbackReboot) },
	"relay":            (*scene).relay,
	"planted-rollback": (*scene).plantedRollback,
}

// Scenes names every fault that the cluster promises to withstand.
func Scenes() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(scenes)), func(name string) bool { return name == "planted-rollback" })
}

// Play plays the named faults in a random order. Between them, the cluster must become healthy by itself.
func (c *Cluster) Play(ctx context.Context, names []string, seed uint64) (faults []record.Fault, err error) {
	random := rand.New(rand.NewPCG(seed, 0))
	random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	if at := slices.Index(names, "trim"); at > 0 { // so that every other fault meets a trimmed log
		names[0], names[at] = names[at], names[0]
	}
	for i := 0; ; i++ {
		time.Sleep(time.Second)
		leader, err := AwaitHealth(ctx, c.Admin)
		if c.keep(err); c.Err != nil || i == len(names) {
			return faults, c.Err
		}
		play := scenes[names[i]]
		for _, more := range []map[string]func(*scene){rebootScenes, claimScenes, slowScenes, pairScenes, clockScenes, momentScenes, moreScenes} {
			if play == nil {
				play = more[names[i]]
			}
		}
		if _, err := os.Stat(c.path(0, ".disk")); play == nil && err == nil {
			if play = spaceScenes[names[i]]; play == nil {
				play = powerScenes[names[i]]
			}
		}
		if play == nil {
			return faults, fmt.Errorf("there is no fault named %q, or it needs -disk", names[i])
		}
		zones := slices.Clone(c.zones)
		random.Shuffle(len(zones), func(i, j int) { zones[i], zones[j] = zones[j], zones[i] })
		at := slices.IndexFunc(zones, func(zone []int) bool { return slices.Contains(zone, leader) })
		to := []int{0, 0, len(zones) / 2}[random.IntN(3)]
		zones[at], zones[to] = zones[to], zones[at]
		s := &scene{Cluster: c, random: random, others: zones[len(zones)/2:], victims: slices.Concat(zones[:len(zones)/2]...)}
		s.rest = slices.Concat(s.others...)
		s.name = fmt.Sprintf("%s of %v, led by %d", names[i], s.victims, leader)
		log.Print(s.name)
		play(s)
		faults = append(faults, s.faults...)
	}
}

// hold records a fault as in force while it waits.
func (s *scene) hold(f record.Fault, d time.Duration) {
	s.during(f, func() { time.Sleep(d) })
}

func (s *scene) during(f record.Fault, do func()) {
	f.Name, f.Begin = s.name+f.Name, record.Now()
	do()
	f.End = record.Now()
	s.faults = append(s.faults, f)
}
