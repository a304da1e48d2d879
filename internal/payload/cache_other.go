//go:build !linux

package payload

import "github.com/cockroachdb/pebble/v2/vfs"

func dropCache(vfs.File) {}
