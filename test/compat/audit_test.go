package compat

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lanternway/logitx/internal/cli/npy"
)

// Release 0.3 takes audit labels untested, and waits for the uploads to bear them out. Here none come.
func TestAuditLabelsAreTestedAndReliedOnThroughoutAnUpgrade(t *testing.T) {
	t.Parallel()
	c := newCluster(t, needReleases(t, level2), 3)
	c.found(3, c.old, []string{"init"}, c.old)
	write := func(name string, content []byte) {
		require(t, os.WriteFile(filepath.Join(c.dir, name), content, 0o600))
	}
	// Among the validation items and the others alike, every fourth is a case of a, and the one after it of b.
	write("labels.npy", append(npy.Header("|u1", 400, 2), slices.Repeat([]byte{1, 0, 0, 1, 0, 0, 0, 0}, 100)...))
	c.run(c.old, strings.Fields("exchange create x --classes a,b --shards 1 --items-per-shard 400 --validation-labels labels.npy")...)
	at := func(node int, line string) []string {
		return append(strings.Fields(line), "--credentials", c.adminAt(node))
	}
	drawAndLabel := func(program string, node int, file string) {
		c.run(program, at(node, "exchange audit draw x --out "+file)...)
		lines := strings.Split(strings.TrimSpace(string(must(os.ReadFile(filepath.Join(c.dir, file))))), "\n")
		for i, line := range lines[1:] {
			name := strings.TrimRight(line, ",")
			var item int
			must(fmt.Sscan(strings.TrimPrefix(name, "validation initial "), &item))
			lines[1+i] = name + []string{",1,0", ",0,1", ",0,0", ",0,0"}[item%4]
		}
		write(file, []byte(strings.Join(lines, "\n")))
	}
	expect := func(program string, node int, line, words string) {
		t.Helper()
		if out := c.run(program, at(node, line)...); !strings.Contains(out, words) {
			t.Fatalf("%s lacks %q:\n%s", line, words, out)
		}
	}
	const protected = "The audit protects every class."
	drawAndLabel(c.old, 1, "old.csv")
	c.run(c.old, at(1, "exchange audit load x old.csv")...)

	c.install(3, c.new, restart)
	expect(c.new, 3, "exchange quality x", "have passed no test")
	c.expectRefusal("before 0.4", c.new, at(1, "exchange audit draw x --out refused.csv")...)
	c.expectRefusal("no check rows", c.old, at(3, "exchange audit load x old.csv")...)
	drawAndLabel(c.new, 3, "new.csv")
	c.expectRefusal("before 0.4", c.new, at(1, "exchange audit load x new.csv")...)
	expect(c.new, 3, "exchange audit load x new.csv", protected)
	expect(c.old, 1, "exchange quality x", protected)
	c.expectAgreement()

	c.install(2, c.new, crash)
	c.install(1, c.new, crash)
	c.run(c.new, strings.Fields("exchange audit clear x --confirm")...)
	expect(c.new, 1, "exchange audit load x old.csv --unchecked", protected)
	c.install(1, c.old, restart)
	expect(c.old, 1, "exchange quality x", protected)
	c.install(1, c.new, restart)
	c.run(c.new, "upgrade", "finalize")
	c.run(c.new, strings.Fields("exchange audit clear x --confirm")...)
	expect(c.new, 2, "exchange audit load x new.csv", protected)
	c.expectAgreement()
}
