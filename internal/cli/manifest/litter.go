package manifest

import (
	"cmp"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// litter matches the names of what systems and programs keep beside people's files. Nobody gives an item such a name.
// python/src/logitx/_agent/litter.py has the same list, and both are tested on testdata/litter.txt.
var litter = regexp.MustCompile(`(?i)^(` + strings.Join([]string{
	// Deleted files
	`files_trashbin|[$#@.]recycle(\.bin)?|recycle[rd]|(network )?recycle[ ._]?bin|network trash folder|trashbox|[$#@.]trash(es|ed)?(-.*)?|@sharebin`,
	// Snapshots, and the earlier versions that programs keep
	`files_versions|filehistory|@sharesnap|[#~.@_]snapshots?|@recently-snapshot|@gmt-[\d.-]+|\.zfs|\.snap|system volume information|dfsrprivate|backups\.backupdb`,
	`\.stversions|\.sync|\.dropbox\.cache|_gsdata_|\.ipynb_checkpoints|\.picasaoriginals|.*\.sync-conflict-.*|.*conflicted copy.*`,
	// Thumbnails, and notes on other files
	`@eadir|\.?@__thumb|@transcode|(\.sh_|[.@_]+)thumb(nail)?s|\.wdmc|.*\.lrdata|(eh)?thumbs(_vista)?\.db|zbthumbnail\.info|albumart.*\.jpg`,
	`__macosx|\._.*|\.appledouble|\.ds_store|icon\r|desktop\.ini|autorun\.inf|picasa\.ini|.*zone\.identifier|.*@syno(resource|eastream)|.*\.lnk`,
	// What a repair of the disk has found, and files that are not finished
	`lost\+found|lost\.dir|found\.\d{3}|temporary items|@tmp|~\$.*|.*~|.*\.(tmp|bak|part|partial|filepart|crdownload)`,
}, "|") + `)$`)

// These are names that people choose too: a set may have X-rays of thumbs. So a table may list such items.
var (
	trashFolder     = regexp.MustCompile(`(?i)^_?(trash|deleted([ _-](items|files))?)$`)
	thumbnailFolder = regexp.MustCompile(`(?i)(^|/)_*(thumb(nail)?s?|previews?)/`)
	thumbnailMark   = regexp.MustCompile(`(?i)^(thumb(nail)?|tn)[-_.]|[-_. ](thumb(nail)?|preview)$`)
)

// withoutThumbnails leaves out those that are named after another item and are under half its size, with all else in a folder of such thumbnails.
// The whole word "thumbnail" needs no such proof, unless the set has nothing else.
func withoutThumbnails(root string, items []string) (kept, leftOut []string) {
	originals := map[string]string{}
	for _, item := range items {
		if !thumbnailFolder.MatchString(item) && !thumbnailMark.MatchString(stem(item)) {
			originals[stem(item)] = item
		}
	}
	isLeftOut := map[string]bool{}
	for _, item := range items {
		name := thumbnailMark.ReplaceAllString(stem(item), "")
		place := placeOfThumbnail(item)
		isPlainly := len(originals) > 0 && strings.Contains(strings.ToLower(path.Base(place)), "thumbnail")
		if place != "" && !isLeftOut[place] && (isPlainly || isFarSmaller(root, item, cmp.Or(originals[name], originals[stem(name)]))) {
			isLeftOut[place] = true
			leftOut = append(leftOut, place)
		}
	}
	return slices.DeleteFunc(items, func(item string) bool { return isLeftOut[placeOfThumbnail(item)] }), leftOut
}

// isFarSmaller is false if there is no original. A file that cannot be read is reported when it is hashed.
func isFarSmaller(root, item, original string) bool {
	if original == "" {
		return false
	}
	small, err := os.Stat(filepath.Join(root, item))
	large, otherErr := os.Stat(filepath.Join(root, original))
	return err == nil && otherErr == nil && 2*small.Size() < large.Size()
}

// placeOfThumbnail gives the folder, or else the item itself, that has the name of a thumbnail. It is empty if neither has.
func placeOfThumbnail(item string) string {
	if found := thumbnailFolder.FindStringIndex(item); found != nil {
		return item[:found[1]-1]
	}
	if thumbnailMark.MatchString(stem(item)) {
		return item
	}
	return ""
}

func stem(item string) string { return strings.TrimSuffix(path.Base(item), path.Ext(item)) }

// litterIn gives, for each item, the part of its path that is litter, or nothing.
// A folder that holds all the items was chosen on purpose, as a snapshot may be.
func litterIn(items []string) []string {
	found := make([]string, len(items))
	if len(items) == 0 {
		return found
	}
	first, last := slices.Min(items), slices.Max(items)
	shared := first[:strings.LastIndex(first, "/")+1]
	for !strings.HasPrefix(last, shared) {
		shared = shared[:strings.LastIndex(shared[:len(shared)-1], "/")+1]
	}
	for i, item := range items {
		parts := strings.Split(item[len(shared):], "/")
		if at := slices.IndexFunc(parts, litter.MatchString); at >= 0 {
			found[i] = parts[at]
		}
	}
	return found
}

// ListedLitter gives the items of the manifest under root that are litter. Release 0.3 and earlier listed those too.
func ListedLitter(root string) (listed []string, err error) {
	items, err := Items(root)
	for i, part := range litterIn(items) {
		if part != "" {
			listed = append(listed, items[i])
		}
	}
	return listed, err
}
