// Package cgroup finds the control groups of this process, and reads their limit on processor time.
package cgroup

import (
	"io/fs"
	"math"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
)

// A Group is a control group's folder, below the root of the file system.
type Group struct {
	Dir string
	// Legacy is true of the first version of control groups, whose files have other names.
	Legacy bool
}

// Of gives the groups that a controller, such as "cpu", may limit this process by: its own, and all that are above them.
func Of(root fs.FS, controller string) (groups []Group) {
	memberships, _ := fs.ReadFile(root, "proc/self/cgroup") // without it there are no groups
	for line := range strings.Lines(string(memberships)) {
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		if len(fields) < 3 {
			continue
		}
		mount, legacy := "sys/fs/cgroup", fields[1] != ""
		if legacy {
			if !slices.Contains(strings.Split(fields[1], ","), controller) {
				continue
			}
			mount = path.Join(mount, controller)
		}
		for name := path.Join("/", fields[2]); ; name = path.Dir(name) {
			groups = append(groups, Group{path.Join(mount, name), legacy})
			if name == "/" {
				break
			}
		}
	}
	return groups
}

// Cores is the smallest quota of this process's groups. It is infinite if they have none.
func Cores() float64 { return coresIn(os.DirFS("/")) }

func coresIn(root fs.FS) float64 {
	cores := math.Inf(1)
	for _, group := range Of(root, "cpu") {
		files := []string{"cpu.max"}
		if group.Legacy {
			files = []string{"cpu.cfs_quota_us", "cpu.cfs_period_us"}
		}
		var figures []float64
		for _, file := range files {
			text, _ := fs.ReadFile(root, path.Join(group.Dir, file)) // a file that is not there sets no limit
			for word := range strings.FieldsSeq(string(text)) {
				// No limit is written as "max" or -1.
				if figure, err := strconv.ParseFloat(word, 64); err == nil && figure > 0 {
					figures = append(figures, figure)
				}
			}
		}
		if len(figures) == 2 {
			cores = min(cores, figures[0]/figures[1])
		}
	}
	return cores
}
