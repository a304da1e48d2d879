package main

import "regexp"

// A lane is some tests that run on cores of their own. Tests that are timed need quiet cores, and most need no more.
type lane struct {
	name string
	// cores is how many it wants. A smaller machine gives it all that there are.
	cores int
	// timed says that its tests have limits in real time, which a busy machine would make them miss.
	timed bool
	// alone keeps every other lane from running meanwhile, since they all share one disk.
	alone bool
	// target is the Makefile's target that a lane runs in place of Go tests.
	target string

	// tests matches "DIRECTORY TestName". The lane without tests or a target takes every Go test that no other does.
	tests *regexp.Regexp
	// noRace leaves out the race detector. Each lane that does so says why.
	noRace bool
	// flags are any more for go test.
	flags []string
	// processes is how many test binaries run at once, and parallel how many tests in each. Both shrink with the cores.
	processes, parallel int
	// split divides each package's tests among so many processes, since most tests do not call t.Parallel.
	split int
}

// lanes start as far as cores are free, in this order, but the timed ones before all others.
// The longest come first, so that the short ones fill the gaps.
var lanes = []*lane{
	// This times receipts beside a starved node, with the others at their real speed.
	// Slow syncs use up its slack, so it comes first, while no other lane has writes on their way to the disk.
	{name: "quiet-disk", cores: 7, timed: true, alone: true, noRace: true, tests: regexp.MustCompile(` TestANodeReturnsInTimeBesideAStarvedOne`)},

	// Under the race detector, six nodes in zones and their sites keep over four quick cores busy. With fewer they never work off their load.
	{name: "changes", cores: 20, timed: true, tests: regexp.MustCompile(`^test/lab/torture TestExchangesChangeWhileNodesFailUnderLoad`)},

	{name: "torture", cores: 10, timed: true, tests: regexp.MustCompile(`^test/lab/torture `)},

	{name: "lint", cores: 2, target: "lint"},

	// A flood and its nodes keep at most eight cores busy, so more would not make it stronger.
	// The nodes are built without the race detector in any case, so it would only slow the floods down.
	{name: "floods", cores: 11, timed: true, noRace: true, tests: regexp.MustCompile(
		`^cmd/logitx (TestNoCallerCanStopTheOthers|TestANodeWithAnEmptyDiskRefusesEverySite|TestALargeImportOnModestLinks)`)},

	// Most of these run several nodes each, and wait for them in real time.
	{name: "commands", cores: 9, processes: 2, split: 2, parallel: 4, tests: regexp.MustCompile(`^cmd/`)},

	{name: "python", cores: 12, target: "test-python"},

	{name: "packages", cores: 6, processes: 5, parallel: 4},

	// These show the open breaches of time limits, which the race detector would cause by itself.
	{name: "open-stalls", cores: 11, timed: true, parallel: 3, noRace: true, tests: regexp.MustCompile(`^test/lab/torture (TestOpenStall|TestReceiptsResumeWithoutTheLeadersProcess)`)},

	// The race detector makes the rules and the simulated replicas six to nine times slower. They start goroutines only for
	// a large step, and the two tests that share every step are in the lane computing. The check of unsafe pointers is kept.
	{name: "pure", cores: 4, processes: 4, split: 6, noRace: true, flags: []string{"-gcflags=" + module + "...=-d=checkptr"}, tests: regexp.MustCompile(
		`^(internal/exchange|test/simulation) `)},

	{name: "python-kills", cores: 3, timed: true, target: "test-python-kills"},

	{name: "examples", cores: 3, target: "test-examples"},

	// Nothing else on the machine can disturb a test in virtual time, so these keep all their cores busy.
	// They have the full load of a schedule, at which the race detector would make each take many minutes.
	{name: "virtual-torture", cores: 8, parallel: 8, noRace: true, tests: regexp.MustCompile(`^test/lab/torture TestVirtual`)},

	// Under the race detector its nodes and 1,300 sites need ten cores, and with fewer its reads only queue.
	{name: "long-lists", cores: 16, tests: regexp.MustCompile(`^test/lab/bench TestCrowdedShardsKeepTheirMeaning`)},

	// These only compute, but do so on several goroutines.
	{name: "computing", cores: 8, processes: 8, split: 8, tests: regexp.MustCompile(
		`^(internal/consensus/blend|internal/node/quality|internal/fsm|test/lab/check) | TestLabelsThatHaveNotChanged|` +
			` TestAnExpiryOnManyProcessors| TestReplicasAgreeHoweverTheyShareSteps`)},

	{name: "clusters", cores: 8, processes: 3, parallel: 5, tests: regexp.MustCompile(
		`^(internal/payload/replicate|test/compat|test/crosscheck|test/lab/bench) `)},

	// These are in virtual time too, and are light enough for the race detector.
	{name: "virtual", cores: 4, processes: 2, parallel: 2, tests: regexp.MustCompile(
		`^(cmd/\S+|internal/\S+|test/lab/host) TestVirtual|^test/lab/virtual `)},

	// This overloads its nodes, and is timed like the other open stalls.
	{name: "overload", cores: 6, timed: true, noRace: true, tests: regexp.MustCompile(`^test/lab/torture TestOpenStallOfAFailureUnderOverload`)},

	// Each of these has a time limit that it would miss beside other tests.
	{name: "held-up", cores: 8, timed: true, tests: regexp.MustCompile(
		` (TestNothingOfALongListOutlivesAStateThatIsReplaced|TestOneReaderOfEarlierVersions|` +
			`TestStatusDoesNotCountOnANodeThatCannotCreateFiles)`)},

	// These confine themselves to two cores, which a flood shares with its node.
	{name: "two-core-floods", cores: 2, timed: true, noRace: true, tests: regexp.MustCompile(
		`^cmd/logitx (Test\w*CannotStopTheOthers|TestAStrangerCannotKeepThePort|TestRevokingASiteEndsItsOpen)`)},

	// Its 9,000 sites share the cores with their nodes, and its ceiling is strict only with so many.
	{name: "crowd", cores: 16, timed: true, noRace: true, tests: regexp.MustCompile(`^test/lab/torture TestOpenStallOfCrowdedShards`)},
}

// laneOf gives a test to the lane that matches the most of its name, so one test can be taken out of a package's lane.
func laneOf(dir, test string) (best *lane) {
	furthest := -1
	for _, l := range lanes {
		if l.tests == nil && l.target == "" && furthest < 0 {
			best = l
		} else if l.tests != nil {
			if match := l.tests.FindStringIndex(dir + " " + test); match != nil && match[1] > furthest {
				best, furthest = l, match[1]
			}
		}
	}
	return best
}

// share picks the lane's tests, as one goPackage for each process.
func (l *lane) share(all []goPackage) (share []goPackage) {
	for _, p := range all {
		parts := make([][]string, max(l.split, 1))
		taken := 0
		for _, test := range p.tests {
			if laneOf(p.dir, test) == l {
				parts[taken%len(parts)] = append(parts[taken%len(parts)], test)
				taken++
			}
		}
		for _, tests := range parts[:min(taken, len(parts))] {
			share = append(share, goPackage{p.dir, tests})
		}
	}
	return share
}

// scale shrinks a number of things at once to the cores that the lane has been given.
func (l *lane) scale(atOnce, cores int) int { return max(1, (atOnce*cores+l.cores/2)/l.cores) }
