package test

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// A system call for which Go has no wrapper is an unusual one, so it cannot be taken to be in systemd's group.
func TestTheServiceAllowsEverySystemCallThatIsMadeByNumber(t *testing.T) {
	root := os.DirFS("..")
	unit, err := fs.ReadFile(root, "deploy/logitx.service")
	if err != nil {
		t.Fatal(err)
	}
	allowed := strings.Fields(regexp.MustCompile(`(?m)^SystemCallFilter=(.*)`).FindStringSubmatch(string(unit))[1])
	byNumber := regexp.MustCompile(`\b(?:unix|syscall)\.SYS_(\w+)`)
	err = fs.WalkDir(root, "internal", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(root, path)
		for _, call := range byNumber.FindAllStringSubmatch(string(source), -1) {
			if name := strings.ToLower(call[1]); !slices.Contains(allowed, name) {
				t.Errorf("%s calls %s, which the service does not allow", path, name)
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
