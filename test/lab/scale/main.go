// Command scale finds out where a node breaks as its state grows. Its uploads have one item, so that the state is large
// and the disk small. It checks no promise: that is the work of "logitx bench".
//
// The commands rules, archive and expiry need no node. The scripts beside this file run the others against real ones.
package main

import (
	"flag"
	"fmt"
	"os"
	"time"
)

const classes = 14

var (
	exchanges = flag.Int("exchanges", 1, "how many exchanges there are")
	sites     = flag.Int("sites", 20_000, "how many sites each exchange has")
	shards    = flag.Int("shards", 4000, "how many shards each exchange has")
	each      = flag.Int("each", 1250, "how many shards each site uploads")
	expiring  = flag.Int("expiring", 40, "the percentage of the sites whose uploads expire together")
)

func main() {
	commands := map[string]func(){
		"start": start, "rules": rules, "archive": archive, "expiry": expiry, "fill": fill, "churn": churn, "tick": tick,
		"assign": assign, "score": score, "student": student,
	}
	flag.Parse()
	command := commands[flag.Arg(0)]
	if command == nil {
		fmt.Fprintln(os.Stderr, "usage: scale [options] start|rules|archive|expiry|fill|churn|tick|assign|score|student")
		os.Exit(2)
	}
	command()
}

// shardOf gives the k-th shard of a site. Every shard gets about the same number of sites.
func shardOf(site, k int) uint32 { return uint32((site*1237 + k) % *shards) }

func siteName(site int) string { return fmt.Sprint("site-", site) }

func classNames() (names []string) {
	for class := range classes {
		names = append(names, fmt.Sprint("class", class))
	}
	return names
}

func timed(f func()) time.Duration {
	began := time.Now()
	f()
	return time.Since(began)
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}
