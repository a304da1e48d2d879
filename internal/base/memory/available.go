package memory

import (
	"io/fs"
	"math"
	"os"
	"path"
	"strconv"
	"strings"

	"github.com/lanternway/logitx/internal/base/cgroup"
)

// Available is how many more bytes this process could take, were the page cache to make way: what the machine has left,
// or less if one of its control groups has. It is very large if that is unknown.
func Available() int64 { return availableIn(os.DirFS("/")) }

func availableIn(root fs.FS) int64 {
	text := func(name ...string) string {
		content, _ := fs.ReadFile(root, path.Join(name...)) // a figure that is not there sets no limit
		return string(content)
	}
	available := int64(math.MaxInt64 / 2)
	if kB, found := figure(text("proc/meminfo"), "MemAvailable:"); found {
		available = kB << 10
	}
	for _, group := range controlGroups(root) {
		limit, limited := group.limitIn(root)
		if !limited {
			continue
		}
		stat := "\n" + text(group.dir, "memory.stat")
		used, _ := figure(text(group.dir, group.usageFile), "")
		active, _ := figure(stat, "\n"+group.statPrefix+"active_file ")
		inactive, _ := figure(stat, "\n"+group.statPrefix+"inactive_file ")
		available = min(available, limit-max(used-active-inactive, 0))
	}
	return available
}

// A controlGroup says where its figures are.
type controlGroup struct {
	dir, usageFile, statPrefix string
	limitFiles                 []string
}

// limitIn gives the lowest of its limits. Above memory.high a process is not killed, but is slowed to a crawl.
func (g controlGroup) limitIn(root fs.FS) (limit int64, limited bool) {
	limit = math.MaxInt64
	for _, name := range g.limitFiles {
		text, _ := fs.ReadFile(root, path.Join(g.dir, name))
		if bytes, found := figure(string(text), ""); found {
			limit, limited = min(limit, bytes), true
		}
	}
	return limit, limited
}

func controlGroups(root fs.FS) (groups []controlGroup) {
	for _, g := range cgroup.Of(root, "memory") {
		if g.Legacy {
			groups = append(groups, controlGroup{g.Dir, "memory.usage_in_bytes", "total_", []string{"memory.limit_in_bytes"}})
		} else {
			groups = append(groups, controlGroup{g.Dir, "memory.current", "", []string{"memory.max", "memory.high"}})
		}
	}
	return groups
}

// figure gives the number that follows a label.
func figure(text, label string) (value int64, found bool) {
	_, rest, _ := strings.Cut(text, label)
	for word := range strings.FieldsSeq(rest) {
		value, err := strconv.ParseInt(word, 10, 64)
		return value, err == nil
	}
	return 0, false
}
