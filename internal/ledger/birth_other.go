//go:build !linux

package ledger

import "github.com/cockroachdb/pebble/v2/vfs"

// birthNs is 0, because other systems let a program that copies a file set its time of birth.
func birthNs(vfs.FS, string) int64 { return 0 }
