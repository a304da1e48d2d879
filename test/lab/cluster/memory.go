package cluster

import (
	"os"
	"time"

	"github.com/lanternway/logitx/internal/server"
	"github.com/lanternway/logitx/test/lab/disk"
)

// A control group cannot stand for a small machine here. It needs privileges, and it would charge a node for the files
// of its imitated disk, which lie in memory. So the node is told how much memory it has, and its real use is measured.

// UsableMemoryBytes is what the system leaves a process and the page cache of a machine's memory.
func UsableMemoryBytes(machineBytes int64) int64 { return machineBytes - machineBytes/16 }

// imitateMemory gives the node's page cache, or nil if every read is to be served from memory.
func (l launch) imitateMemory(env *server.Env) (cache *disk.Cache) {
	switch {
	case l.MemoryBytes > 0:
		usable := UsableMemoryBytes(l.MemoryBytes)
		cache = disk.NewCache(usable)
		env.Lists.MemoryBytes = l.MemoryBytes
		go func() {
			for range time.Tick(100 * time.Millisecond) {
				cache.Resize(usable - number(procFields(os.Getpid(), "status", "VmRSS:"))<<10)
			}
		}()
	case l.CacheBytes > 0:
		cache = disk.NewCache(l.CacheBytes)
		env.Lists.PageCacheBytes = l.CacheBytes
		// Resident payloads take their memory from the page cache. In 8 GiB they may have about 4.83 of its 5 GB.
		env.ResidentLimit = func(residentBytes int64) int64 {
			cache.Resize(l.CacheBytes - residentBytes)
			return l.CacheBytes / 1000 * 966
		}
	}
	env.NoMappings = cache != nil
	return cache
}
