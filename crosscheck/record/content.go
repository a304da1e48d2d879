package record

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/lanternway/logitx/crosscheck/api"
)

// The exchanges of a run.
const (
	Busy  = 0 // takes the heavy load
	Pulse = 1 // takes a light, steady one at every node, by which the time limits are measured
	Brief = 2 // has a horizon of seconds, so that it forgets while the faults go on
)

// An Exchange has the settings that the judge needs.
type Exchange struct {
	Name                          string
	Classes, Items, Shards, Sites int
	Bound, HalfLife               int
	PeriodS, WindowS, HorizonS    float64
	QuotaBytes                    int // of each site
}

// An Upload stands for its content, which Frame makes again whenever it is needed.
type Upload struct {
	Site, Shard, Revision, Generation int
	Variant                           int // 1 differs from 0 in the last value alone, and 2 in one positives code alone
}

// SiteName names a site by its number.
func SiteName(site int) string { return fmt.Sprint("site-", site) }

// SiteNumber undoes SiteName.
func SiteNumber(name string) int {
	site, _ := strconv.Atoi(strings.TrimPrefix(name, "site-"))
	return site
}

// ExchangeCap is the positives code at which every exchange is capped.
const ExchangeCap = 10

// Cap is the highest positives code that counts for a site.
func Cap(site int) byte {
	if site%7 == 3 {
		return 4
	}
	return ExchangeCap
}

// ReceiptID is the id that the docs give a receipt.
func (x Exchange) ReceiptID(u Upload, version int) string {
	return fmt.Sprintf("%s:%d:%d:%s", x.Name, u.Shard, version, SiteName(u.Site))
}

// Frame gives an upload's content. Values cover the whole range of a byte.
func (x Exchange) Frame(u Upload) api.Frame {
	random := rand.NewPCG(uint64(u.Site)<<32|uint64(u.Shard), uint64(u.Revision))
	size := x.Classes * x.Items
	values := make([]byte, 0, size+8)
	for len(values) < size {
		values = binary.LittleEndian.AppendUint64(values, random.Uint64())
	}
	if u.Variant == 1 {
		values[size-1]++
	}
	return api.Frame{Shard: u.Shard, Revision: u.Revision, Generation: u.Generation, Positives: x.positives(u), Values: values[:size]}
}

// Most sites abstain from the last class, so that it is often missing.
func (x Exchange) positives(u Upload) []byte {
	random := rand.NewPCG(uint64(u.Site), uint64(u.Revision))
	codes := make([]byte, x.Classes)
	for c := range codes {
		codes[c] = byte(random.Uint64() % 12)
	}
	if u.Site%16 != 5 {
		codes[x.Classes-1] = 0
	}
	if u.Variant == 2 {
		codes[0] = (codes[0] + 1) % 12
	}
	return codes
}

// Entry is how a list must show the receipt that an upload got.
func (x Exchange) Entry(u Upload, version int) api.Entry {
	codes := x.positives(u)
	for c := range codes {
		codes[c] = min(codes[c], Cap(u.Site))
	}
	return api.Entry{Site: SiteName(u.Site), Version: version, Revision: u.Revision, Generation: u.Generation,
		Positives: codes, Quality: slices.Repeat([]byte{128}, x.Classes)}
}

// ListSum stands for a list in the record: its length and a hash.
func ListSum(list []api.Entry) string {
	var b []byte
	for _, e := range list {
		b = append(append(append(appendNumbers(b, e.Version, e.Revision, e.Generation), e.Site...), e.Positives...), e.Quality...)
	}
	return fmt.Sprintf("%d/%.16s", len(list), api.Digest(b))
}

// LabelSum stands for labels in the record.
func LabelSum(labels [][]int) string {
	var b []byte
	for _, class := range labels {
		b = appendNumbers(appendNumbers(b, len(class)), class...)
	}
	return api.Digest(b)[:16]
}

func appendNumbers(b []byte, numbers ...int) []byte {
	for _, n := range numbers {
		b = binary.AppendVarint(b, int64(n))
	}
	return b
}
