package main

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime/debug"
	"runtime/pprof"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/fsm"
	"github.com/lanternway/logitx/internal/payload"
	"github.com/lanternway/logitx/internal/server"
)

// start times the long parts of a start, on the data directory of node1, which must be stopped.
func start() {
	debug.SetGCPercent(8) // as in a node with a large heap
	if *profile != "" {
		check(pprof.StartCPUProfile(must(os.Create(*profile))))
		defer pprof.StopCPUProfile()
	}
	var payloads *payload.Store
	fmt.Println("the payloads' table:", timed(func() {
		payloads = must(payload.Open(vfs.Default, filepath.Join(*dir, server.PayloadDir), payload.Options{Log: slog.Default()}))
	}))
	store := openStore(server.StateDir)
	fmt.Println("the state, and the count of its uses:", timed(func() { must(fsm.New("node1", store, payloads)) }))
	check(store.Close())
	check(payloads.Close())
}
