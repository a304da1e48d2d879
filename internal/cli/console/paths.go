package console

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// Stream is the name that stands for standard input or output, where a command allows that.
const Stream = "-"

const streamsKey = "streams"

// AllowStream says that cmd takes Stream for one of its flags, or for its arguments if the flag's name is empty.
func AllowStream(cmd *cobra.Command, flag string) {
	cmd.Annotations = map[string]string{streamsKey: flag}
}

// CheckPaths runs before every command. Without it, one that cannot stream would write secrets to a file named "-" and report
// success, or would replace a device such as /dev/stdout with a file.
func CheckPaths(cmd *cobra.Command, args []string) (err error) {
	streams, some := cmd.Annotations[streamsKey]
	if slices.Contains(args, Stream) && (!some || streams != "") {
		err = fmt.Errorf(`"%s" does not use standard input or output; name a file, or write ./- for one of that name`, cmd.CommandPath())
	}
	cmd.Flags().Visit(func(f *pflag.Flag) {
		kind, _ := pflag.UnquoteUsage(f)
		switch path := f.Value.String(); {
		case kind != "FILE" && kind != "DIR" && kind != "FOLDER":
		case path == Stream && f.Name != streams:
			err = fmt.Errorf("--%s cannot be standard input or output; name a %s, or write ./- for one of that name", f.Name, strings.ToLower(kind))
		case f.Name == "out" && IsSpecial(path):
			err = fmt.Errorf("--%s must be an ordinary %s, which %s is not", f.Name, strings.ToLower(kind), path)
		}
	})
	if err != nil {
		return Misuse(cmd, err)
	}
	return nil
}

// IsSpecial is true of a device, a pipe, a socket, and a name for one of this process's open files.
func IsSpecial(path string) bool {
	info, err := os.Stat(path)
	folder := filepath.Dir(filepath.Clean(path))
	return err == nil && !info.IsDir() && (!info.Mode().IsRegular() || folder == "/dev" || folder == "/dev/fd" || strings.HasPrefix(folder, "/proc/"))
}

// Open opens a file, or standard input for Stream.
func Open(path string) (io.ReadCloser, error) {
	if path == Stream {
		return io.NopCloser(os.Stdin), nil
	}
	return os.Open(path)
}
