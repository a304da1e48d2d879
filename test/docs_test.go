package test

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

var (
	codeBlock   = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpan    = regexp.MustCompile("`[^`\n]*`")
	heading     = regexp.MustCompile(`(?m)^#+ (.*)`)
	link        = regexp.MustCompile(`\]\(([^)\s:]+)\)`) // no colon, so no URL
	notInAnchor = regexp.MustCompile(`[^\pL\pN_ -]`)
	// mention is a page as code names it: from the root, and perhaps after one of its headings in quotes.
	mention = regexp.MustCompile(`(?:"([A-Z][^"\\\n]*)\\?" in )?\b((?:docs|journal|test)/[\w/-]+\.(?:md|yaml|png))`)
)

// sources are the folders whose files are written by hand. The others are build outputs.
var sources = []string{".ci", "cmd", "comparisons", "deploy", "docs", "examples", "internal", "journal", "python", "test", "workloads"}

func anchorOf(heading string) string {
	return strings.ReplaceAll(notInAnchor.ReplaceAllString(strings.ToLower(heading), ""), " ", "-")
}

func exists(tree fs.FS, file, anchor string) bool {
	if anchor == "" {
		_, err := fs.Stat(tree, file)
		return err == nil
	}
	text, err := fs.ReadFile(tree, file)
	if err != nil {
		return false
	}
	headings := heading.FindAllStringSubmatch(codeBlock.ReplaceAllString(string(text), ""), -1)
	return slices.ContainsFunc(headings, func(h []string) bool { return anchorOf(h[1]) == anchor })
}

// brokenLinks gives the links of a page, or the mentions in any other file, that lead nowhere.
func brokenLinks(tree fs.FS, file, text string) (broken []string) {
	if path.Ext(file) != ".md" {
		for line := range strings.Lines(text) {
			if !strings.Contains(line, "docs/") && !strings.Contains(line, ".md") {
				continue // much quicker than the pattern
			}
			for _, m := range mention.FindAllStringSubmatch(line, -1) {
				if !exists(tree, m[2], anchorOf(m[1])) {
					broken = append(broken, m[0])
				}
			}
		}
		return broken
	}
	prose := codeSpan.ReplaceAllString(codeBlock.ReplaceAllString(text, ""), "")
	for _, m := range link.FindAllStringSubmatch(prose, -1) {
		target, anchor, _ := strings.Cut(m[1], "#")
		if target == "" {
			target = path.Base(file)
		}
		if !exists(tree, path.Join(path.Dir(file), target), anchor) {
			broken = append(broken, m[1])
		}
	}
	return broken
}

func TestEveryLinkLeadsSomewhere(t *testing.T) {
	tree := os.DirFS("..")
	extensions := []string{".md", ".go", ".py", ".yaml", ".toml", ".service", ".timer", ".sh", ".js", ".html"}
	err := fs.WalkDir(tree, ".", func(file string, entry fs.DirEntry, err error) error {
		if err != nil || file == "." {
			return err
		}
		if entry.IsDir() {
			top, _, _ := strings.Cut(file, "/")
			hidden := file != top && strings.HasPrefix(entry.Name(), ".")
			if !slices.Contains(sources, top) || hidden || slices.Contains([]string{"build", "__pycache__"}, entry.Name()) {
				return fs.SkipDir
			}
			return nil
		}
		if !slices.Contains(extensions, path.Ext(file)) && file != "Makefile" {
			return nil
		}
		text, err := fs.ReadFile(tree, file)
		for _, target := range brokenLinks(tree, file, string(text)) {
			t.Errorf("%s: %s leads nowhere", file, target)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestBrokenLinksAreFound(t *testing.T) {
	const folder = "docs" // apart, or the test above would take these for mentions
	tree := fstest.MapFS{folder + "/a.md": {Data: []byte("## What `status` says\n```sh\n# comment\n```\n")}}
	page := "[x](a.md#what-status-says) [x](https://example.org) [x](b.md) [x](#comment)"
	if got := brokenLinks(tree, folder+"/a.md", page); !slices.Equal(got, []string{"b.md", "#comment"}) {
		t.Errorf("in a page, found %q", got)
	}
	good, bad := `"What status says" in `+folder+"/a.md", []string{`"Gone" in ` + folder + "/a.md", folder + "/b.md"}
	if got := brokenLinks(tree, "a.go", good+", "+strings.Join(bad, ", ")); !slices.Equal(got, bad) {
		t.Errorf("in code, found %q", got)
	}
}

func TestEveryPageIsInItsIndex(t *testing.T) {
	for folder, patterns := range map[string][]string{"docs": {"*.md", "*/*.md"}, "journal": {"*.md"}} {
		tree := os.DirFS("../" + folder)
		index, err := fs.ReadFile(tree, "README.md")
		if err != nil {
			t.Fatal(err)
		}
		for _, pattern := range patterns {
			pages, err := fs.Glob(tree, pattern)
			if err != nil {
				t.Fatal(err)
			}
			for _, page := range pages {
				if page != "README.md" && !strings.Contains(string(index), "]("+page+")") {
					t.Errorf("%s/README.md has no link to %s", folder, page)
				}
			}
		}
	}
}
