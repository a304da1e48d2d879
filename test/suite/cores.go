package main

import (
	"fmt"
	"os/exec"
	"runtime"
	"slices"

	"golang.org/x/sys/unix"
)

// usableCores lists the cores of this process's affinity. A container's limit on processor time, which GOMAXPROCS
// follows, shortens the list.
func usableCores() ([]int, error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, fmt.Errorf("asking for this process's cores: %w", err)
	}
	var cores []int
	for core := 0; len(cores) < min(allowed.Count(), runtime.GOMAXPROCS(0)); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, nil
}

// runOn runs a command, and all that it starts, on the given cores alone.
func runOn(cores []int, cmd *exec.Cmd) error {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	done := make(chan error)
	go func() {
		// A process inherits the affinity of the thread that starts it. The thread stays locked, so it ends with this goroutine.
		runtime.LockOSThread()
		if err := unix.SchedSetaffinity(0, &set); err != nil {
			done <- fmt.Errorf("taking the cores %v: %w", cores, err)
			return
		}
		done <- cmd.Run()
	}()
	return <-done
}

// schedule calls run for every lane, with cores that no other lane has meanwhile.
//
// A host takes time from a virtual machine whose cores are mostly busy. So the timed lanes come first, and hold at most two
// thirds of the cores between them, of which they keep about two thirds busy. The others then fill the machine.
func schedule(lanes []*lane, cores []int, run func(l *lane, cores []int)) {
	untimed := slices.DeleteFunc(slices.Clone(lanes), func(l *lane) bool { return l.timed })
	timed := slices.DeleteFunc(slices.Clone(lanes), func(l *lane) bool { return !l.timed })
	pack(timed, cores, len(cores)/3, run)
	pack(untimed, cores, 0, run)
}

// pack starts the first lanes that fit whenever cores are free, and leaves so many idle unless one lane needs them.
// A lane that wants more cores than there are gets them all.
func pack(lanes []*lane, cores []int, idle int, run func(l *lane, cores []int)) {
	free := slices.Clone(cores)
	returned := make(chan []int)
	for len(lanes) > 0 || len(free) < len(cores) {
		var waiting []*lane
		for _, l := range lanes {
			wanted := min(l.cores, len(cores))
			held := wanted
			if l.alone {
				held = len(cores)
			}
			if held > len(free)-idle && len(free) < len(cores) {
				waiting = append(waiting, l)
				continue
			}
			taken := slices.Clone(free[:held])
			free = free[held:]
			go func() {
				run(l, taken[:wanted])
				returned <- taken
			}()
		}
		lanes = waiting
		free = append(free, <-returned...)
		slices.Sort(free)
	}
}
