// Package workload reads the TOML files that describe a benchmark run; docs/reference/workloads.md explains every key.
package workload

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/BurntSushi/toml"
)

// Workload is one run: a cluster, an exchange, its clients and what befalls them.
type Workload struct {
	Name string `toml:"name"`
	Seed int64  `toml:"seed"`
	// Duration is when new work stops; what is still unanswered then has Drain longer.
	Duration time.Duration `toml:"duration"`
	Drain    time.Duration `toml:"drain"`

	Cluster  Cluster   `toml:"cluster"`
	Exchange Exchange  `toml:"exchange"`
	Sites    []Sites   `toml:"sites"`
	Readers  []Readers `toml:"readers"`
	Events   []Event   `toml:"events"`
}

// Cluster is the nodes and the link between any two of them.
type Cluster struct {
	Nodes int `toml:"nodes"`
	// Zones, if not 0, is how many the nodes are dealt into, in turn.
	Zones int  `toml:"zones"`
	Link  Link `toml:"link"`
	// DiskMBPerS, if not 0, is how fast each node's disk writes, in 1,000,000 bytes a second.
	DiskMBPerS float64 `toml:"disk_mb_s"`
	// DiskOperationsPerS, if not 0, is how many reads and writes that disk does a second.
	DiskOperationsPerS float64 `toml:"disk_iops"`
	// CacheMB, if not 0, is how much of its files a node has in memory. Other reads share the disk's limits.
	CacheMB float64 `toml:"cache_mb"`
	// MemoryMB, if not 0, is the memory of each node's machine, in place of CacheMB.
	MemoryMB float64 `toml:"memory_mb"`
	// DiskMB, if not 0, is the size of each node's disk, in 1,000,000 bytes.
	DiskMB float64 `toml:"disk_mb"`
}

// Link is a network path. The zero value has no limit, delay or loss.
type Link struct {
	// Kbit is the speed each way, in 1,000 bits a second.
	Kbit   float64       `toml:"kbit"`
	RTT    time.Duration `toml:"rtt"`
	Jitter time.Duration `toml:"jitter"`
	// Loss is the share of packets that are lost.
	Loss float64 `toml:"loss"`
}

// Exchange is the one exchange that a run uses. A Generation or Horizon of zero takes the server's default.
type Exchange struct {
	Shards         int           `toml:"shards"`
	ItemsPerShard  int           `toml:"items_per_shard"`
	Classes        int           `toml:"classes"`
	Generation     time.Duration `toml:"generation"`
	StalenessBound int           `toml:"staleness_bound"`
	Horizon        time.Duration `toml:"horizon"`
	// SiteQuotaBytes is 0 for a quota that no run meets.
	SiteQuotaBytes int64 `toml:"site_quota_bytes"`
	// Prefill is how many live uploads each shard has before the clock starts.
	Prefill int `toml:"prefill"`
	// Regions is how many the sites are dealt into, in turn. It is 0 for eight.
	Regions int `toml:"regions"`
	// Values is Realistic, or empty for values that cannot be compressed.
	Values string `toml:"values"`
	// ValidationItems, unless 0, is the size of a validation set on which the sites have their models scored.
	ValidationItems int `toml:"validation_items"`
}

// Realistic values compress, and agree between sites, as the predictions of real models do.
const Realistic = "realistic"

// Sites is a group of like sites. Its rates are for each site, a second.
type Sites struct {
	Name  string `toml:"name"`
	Count int    `toml:"count"`
	// Rate is of new uploads; +Inf means as fast as receipts allow.
	Rate    float64 `toml:"rate"`
	Backlog int     `toml:"backlog"`
	Pick    Pick    `toml:"pick"`
	// Lag is the least and the most generations by which a model is behind.
	Lag     [2]int  `toml:"lag"`
	Resend  float64 `toml:"resend"`
	Invalid float64 `toml:"invalid"`
	Reads   float64 `toml:"reads"`
	Link    Link    `toml:"link"`
	Online  Online  `toml:"online"`
}

// Online gives the mean lengths of a site's random spells. With no Down it is always online.
type Online struct {
	Up   time.Duration `toml:"up"`
	Down time.Duration `toml:"down"`
}

// Readers is a group of like readers.
type Readers struct {
	Name  string `toml:"name"`
	Count int    `toml:"count"`
	// Rate is of fetches a second by each reader; +Inf means one after another.
	Rate float64 `toml:"rate"`
	Pick Pick    `toml:"pick"`
}

// Load reads and checks a workload file.
func Load(path string) (*Workload, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	w, err := Parse(string(text))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	w.Name = cmp.Or(w.Name, strings.TrimSuffix(filepath.Base(path), ".toml"))
	return w, nil
}

// Parse decodes and checks the text of a workload file.
func Parse(text string) (*Workload, error) {
	w := &Workload{Cluster: Cluster{Nodes: 1}}
	meta, err := toml.Decode(text, w)
	if err != nil {
		return nil, err
	}
	var unknown []string
	for _, key := range meta.Undecoded() {
		unknown = append(unknown, key.String())
	}
	if unknown != nil {
		return nil, fmt.Errorf("unknown key %s; docs/reference/workloads.md lists the keys", strings.Join(unknown, ", "))
	}
	for i := range w.Sites {
		if w.Sites[i].Name == "" {
			w.Sites[i].Name = fmt.Sprintf("sites%d", i+1)
		}
	}
	return w, w.Check()
}

// Scaled returns a copy in which every site's rate is multiplied by scale, which must be positive.
func (w *Workload) Scaled(scale float64) *Workload {
	c := *w
	c.Sites = slices.Clone(w.Sites)
	for i := range c.Sites {
		c.Sites[i].Rate *= scale
	}
	return &c
}

// Group returns the index of the site group with this name, or -1.
func (w *Workload) Group(name string) int {
	return slices.IndexFunc(w.Sites, func(g Sites) bool { return g.Name == name })
}
