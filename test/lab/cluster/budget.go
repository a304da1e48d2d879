package cluster

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/disk/diskspace"
)

// DiskBudget is how the nodes divide the disk that they share. It tells a FullDisk how many FreeBytes stop what.
func (c *Cluster) DiskBudget() diskspace.Budget {
	usage, _ := vfs.Default.GetDiskUsage(c.dir) // the nodes too take a size that is unknown for 0
	return diskspace.For(usage.TotalBytes)
}
