//go:build !linux

package integrity

import "github.com/cockroachdb/pebble/v2/vfs"

func evict(vfs.File, int64, int64) {}

func setDirect(vfs.File, bool) bool { return false }
