package record

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/lanternway/logitx/test/crosscheck/api"
)

// The exchanges of a run.
const (
	Busy  = 0 // takes the heavy load
	Pulse = 1 // takes a light, steady one at every node, by which the time limits are measured
	Brief = 2 // has a receipt retention of seconds, so that it forgets while the faults go on
)

// An Exchange has the settings that the judge needs.
type Exchange struct {
	Name                          string
	Classes, Items, Shards, Sites int
	Bound, HalfLife               int
	PeriodS                       float64
	PayloadRetentionS             float64 `json:"WindowS"`
	ReceiptRetentionS             float64 `json:"HorizonS"`
	QuotaBytes                    int     // of each site
	Hospitals                     int     // at most; they are the first sites with even numbers, and none of those is ever withdrawn
	ValidationItems               int
	Twins                         bool `json:",omitempty"` // many uploads, of any site, shard or revision, have the same content
	Compressible                  bool `json:",omitempty"` // see reshape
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

// OwnCap is the positives code at which an administrator caps a site; 0 for the default of its kind.
func OwnCap(site int) byte {
	return map[int]byte{3: 2, 5: ExchangeCap + 1}[site%7]
}

// These are the positives codes at which each kind of site is capped by default.
const (
	HospitalCap = 7
	ClinicCap   = 4
)

// cap is the highest positives code that counts for a site.
func (x Exchange) cap(site int) byte {
	switch {
	case OwnCap(site) != 0:
		return min(OwnCap(site), ExchangeCap)
	case x.IsHospital(site):
		return HospitalCap
	}
	return ClinicCap
}

// IsUncappedClinic says whether a site is a clinic whose cap has not been lowered.
func (x Exchange) IsUncappedClinic(site int) bool {
	return !x.IsHospital(site) && x.cap(site) >= ClinicCap
}

// IsHospital says how a site is enrolled.
func (x Exchange) IsHospital(site int) bool { return site%2 == 0 && site/2 < x.Hospitals }

// Region is a site's. There are more regions than pools.
func Region(site int) int { return site * 7 % 19 }

// poolAndGroup follows "What a receipt fixes" in docs/reference/api.md.
func (x Exchange) poolAndGroup(site int) (pool, group int) {
	if x.IsHospital(site) {
		return 0, site / 2 % 16
	}
	var regions []int
	for earlier := 0; !slices.Contains(regions, Region(site)); earlier++ {
		if !x.IsHospital(earlier) && !slices.Contains(regions, Region(earlier)) {
			regions = append(regions, Region(earlier))
		}
	}
	return 1 + (len(regions)-1)%16, 0
}

// ReceiptID is the id that the docs give a receipt.
func (x Exchange) ReceiptID(u Upload, version int) string {
	return fmt.Sprintf("%s:%d:%d:%s", x.Name, u.Shard, version, SiteName(u.Site))
}

// Frame gives an upload's content. Values cover the whole range of a byte. Sites agree on their high bits, some on
// more than others and some on none, so that the vote has voices to drop and values to clamp.
func (x Exchange) Frame(u Upload) api.Frame {
	if x.Twins {
		twin := x
		twin.Twins = false
		f := twin.Frame(u.twin())
		f.Shard, f.Revision = u.Shard, u.Revision
		return f
	}
	ownBits := []uint64{0x0f, 0x0f, 0x07, 0x1f, 0x0f, 0x0f, 0xff}[u.Site%7] * 0x0101010101010101
	shared := rand.NewPCG(uint64(u.Shard), 0)
	random := rand.NewPCG(uint64(u.Site)<<32|uint64(u.Shard), uint64(u.Revision))
	size := x.Classes * x.Items
	values := make([]byte, 0, size+8)
	for len(values) < size {
		values = binary.LittleEndian.AppendUint64(values, random.Uint64()&ownBits|shared.Uint64()&^ownBits)
	}
	if x.Compressible {
		reshape(values, u)
	}
	if u.Variant == 1 {
		values[size-1]++
	}
	return api.Frame{Shard: u.Shard, Revision: u.Revision, Generation: u.Generation, Positives: x.positives(u), Values: values[:size]}
}

// reshape gives most uploads values that a node can pack, in ways that try the edges of any code. The shape depends on the shard and the site.
func reshape(values []byte, u Upload) {
	const usualLogit, shapes = -24, 8
	for i, value := range values {
		spread := int8(value)
		switch (u.Shard + u.Site/3) % shapes {
		case 0, 1: // like real predictions: most are near the usual, and a few are far above it
			values[i] = byte(usualLogit + spread/16 + max(spread, 100) - 100)
		case 2: // all the same, which may be any value
			values[i] = byte(u.Revision/2 + u.Site*37)
		case 3: // only the extremes
			values[i] = 0x7f + value&1
		case 4: // flat, but for rare values from the far end
			values[i] = 0x80
			if value == 0x55 {
				values[i] = 0x7f
			}
		case 5: // every width, from one bit to eight
			values[i] = byte(spread >> (u.Revision / 2 % 8))
		case 6: // stretches that can be packed, between stretches that cannot
			if i/97%2 == 0 {
				values[i] = value & 3
			}
		}
	}
}

// Most sites abstain from the last class, so that it is often missing.
func (x Exchange) positives(u Upload) []byte {
	if x.Twins {
		u = u.twin()
	}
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

// ValidationLabels is class-major. The second class has too few positive cases to be fitted.
func (x Exchange) ValidationLabels() []byte {
	random := rand.NewPCG(0, 0)
	labels := make([]byte, x.Classes*x.ValidationItems)
	for i := range labels {
		positive := random.Uint64()%4 == 0
		if i/x.ValidationItems == 1 {
			positive = i%x.ValidationItems < 4
		}
		if positive {
			labels[i] = 1
		}
	}
	return labels
}

// Designs is how many different predictions a site's models make in turn. With so few, the judge can fit them all.
const Designs = 7

// Predictions gives what an upload's model says of the validation set. Sites differ in skill, and some have none.
func (x Exchange) Predictions(u Upload) api.Frame {
	random := rand.New(rand.NewPCG(uint64(u.Site), uint64(u.Revision%Designs)))
	f := api.Frame{Revision: u.Revision, Generation: u.Generation}
	for range x.Classes {
		f.Positives = append(f.Positives, byte(random.IntN(12)))
	}
	skill := []int{12, 11, 13, 12, 0, 10, 12, 8, 14}[u.Site%9]
	shift := random.IntN(41) - 30
	for _, label := range x.ValidationLabels() {
		f.Values = append(f.Values, byte(shift+skill*int(label)+random.IntN(21)+random.IntN(21)-20))
	}
	return f
}

// Entry is how a list must show the receipt that an upload got, but for its calibration and quality weights.
// Those depend on what had been scored by then, and a Line records them. So it does the positives, which are lower
// than they are here in a class that a hospital yields.
func (x Exchange) Entry(u Upload, version int) api.Entry {
	e := api.Entry{Site: SiteName(u.Site), Version: version, Revision: u.Revision, Generation: u.Generation, Positives: x.positives(u)}
	for c, code := range e.Positives {
		e.Positives[c] = min(code, x.cap(u.Site))
	}
	e.Pool, e.Group = x.poolAndGroup(u.Site)
	return e
}

// ListSum stands for a list in the record: its length, and a hash of all that no Line records.
func ListSum(list []api.Entry) string {
	var b []byte
	for _, e := range list {
		b = appendNumbers(b, e.Version, e.Revision, e.Generation, e.Pool, e.Group)
		b = append(appendNumbers(b, len(e.Site)), e.Site...)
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

// twin is the upload whose content this one has in an exchange of twins.
func (u Upload) twin() Upload {
	u.Site, u.Shard, u.Revision = u.Site%6, u.Shard%3/2, u.Revision/2%2
	return u
}
