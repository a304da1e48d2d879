package attacks

import (
	"archive/zip"
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternway/logitx/internal/consensus/blend"
	"github.com/lanternway/logitx/internal/consensus/scoring"
	"github.com/lanternway/logitx/internal/wire"
)

var (
	predictionsFile = flag.String("predictions", "", "an .npz file of real models' logits and the true labels")
	validationFrom  = flag.Int("validation-from", 0, "the first of the file's rows that are the validation set")
)

// What the consensus must achieve on the real predictions, in AUROC.
const (
	leastGain          = 0.003
	mostCostOfClinic   = 0.003 // and of a shift
	mostCostOfHospital = 0.01
)

func TestRealPredictions(t *testing.T) {
	if *predictionsFile == "" {
		t.Skip("this measurement needs -predictions FILE.npz")
	}
	k, sites := load(t, *predictionsFile)
	sites, best := k.ranked(sites, k.auroc)
	clean := k.auroc(k.consensus(sites, settled))
	lowest, highest := k.firstRoundRange(sites)
	t.Logf("best single model %.4f; consensus %.4f; in the first round, over every order, %.4f to %.4f", best, clean, lowest, highest)
	if min(clean, lowest) < best+leastGain {
		t.Errorf("the consensus gains only %.4f", min(clean, lowest)-best)
	}

	// Each fault is also tried in the first round, against the same order with no fault. Place 0 is the best model.
	worstFirst := slices.Clone(sites)
	slices.Reverse(worstFirst)
	report := func(name string, allowed float64, faulty []site) {
		reversed := slices.Clone(faulty)
		slices.Reverse(reversed)
		changes := []float64{
			k.auroc(k.consensus(faulty, settled)) - clean,
			k.auroc(k.consensus(faulty, firstRound)) - k.auroc(k.consensus(sites, firstRound)),
			k.auroc(k.consensus(reversed, firstRound)) - k.auroc(k.consensus(worstFirst, firstRound)),
		}
		t.Logf("%-50s settled %+.4f, best first %+.4f, worst first %+.4f", name, changes[0], changes[1], changes[2])
		if slices.Min(changes) <= -allowed {
			t.Errorf("%s: that must cost under %.3f", name, allowed)
		}
	}
	const anything = 1
	report("the best hospital leaves", anything, sites[1:])
	report("every model is shifted", mostCostOfClinic, with(sites, k.posWeight(), everyPlace(sites)...))
	report("the three best are shifted", mostCostOfClinic, with(sites, k.posWeight(), 0, 1, 2))
	report("a lying clinic, before the best", mostCostOfClinic, append([]site{k.lyingClinic()}, sites...))
	report("a lying clinic, after the worst", mostCostOfClinic, append(slices.Clone(sites), k.lyingClinic()))
	for i := range sites {
		report(fmt.Sprintf("hospital %d has its rows out of order", i+1), mostCostOfHospital, with(sites, k.shuffleRows, i))
		report(fmt.Sprintf("hospital %d lies crudely", i+1), mostCostOfHospital, with(sites, k.lieCrudely, i))
	}
	invert := k.remap(func(_ int, logit float64) float64 { return -logit })
	report("the five worst models are inverted", anything, with(sites, invert, 3, 4, 5, 6, 7))
	report("the two best lie crudely", anything, with(sites, k.lieCrudely, 0, 1))
	report("the three best lie crudely", anything, with(sites, k.lieCrudely, 0, 1, 2))
	t.Logf("the best knows the reference labels, and stays near the median: %+.4f", k.subtleLiar(sites)-clean)

	k.validation = nil
	half := with(sites, k.posWeight(), 0, 2, 4, 6)
	for _, onAShard := range []int{len(sites), 5} {
		t.Logf("no validation set, %d hospitals on a shard: %.4f; with half of them shifted %.4f; with the best one's rows out of order %.4f",
			onAShard, k.sharded(sites, onAShard), k.sharded(half, onAShard), k.sharded(with(sites, k.shuffleRows, 0), onAShard))
	}
}

// firstRoundRange returns the lowest and highest AUROC over every order in which hospitals can be scored and upload.
func (k task) firstRoundRange(sites []site) (lowest, highest float64) {
	scores := k.scores(sites)
	items := k.shape().Items
	// Most orders give a class the same weights as some other order does.
	known := map[string]float64{}
	classAUROC := func(c int, quality []byte) float64 {
		key := fmt.Sprint(c, quality)
		if _, ok := known[key]; !ok {
			class := task{classes: 1, reference: k.reference[c*items:][:items]}
			var uploads []blend.Upload
			var rows []site
			for i, s := range sites {
				calibration := &wire.Calibration{Scale: scores[i].Calibration.Scale[c : c+1], Offset: scores[i].Calibration.Offset[c : c+1]}
				uploads = append(uploads, blend.Upload{Positives: class.positives(s), Quality: quality[i : i+1], Calibration: calibration})
				rows = append(rows, site{reference: s.reference[c*items:][:items]})
			}
			known[key] = class.auroc(blended(class.shape(), uploads, rows))
		}
		return known[key]
	}

	lowest = 1
	forEachOrder(everyPlace(sites), 0, func(order []int) {
		var auroc float64
		quality := make([]byte, len(sites))
		for c := range k.classes {
			var judges scoring.Judges
			for _, i := range order {
				judges.Add(scores[i].Losses[c], true)
				quality[i] = scoring.QualityWeight(scores[i].Losses[c], judges.ReferenceLoss())
			}
			auroc += classAUROC(c, quality) / float64(k.classes)
		}
		lowest = min(lowest, auroc)
		highest = max(highest, auroc)
	})
	return lowest, highest
}

// forEachOrder visits every order that keeps the first places as they are.
func forEachOrder(order []int, fixed int, visit func([]int)) {
	if fixed == len(order) {
		visit(order)
	}
	for i := fixed; i < len(order); i++ {
		order[fixed], order[i] = order[i], order[fixed]
		forEachOrder(order, fixed+1, visit)
		order[fixed], order[i] = order[i], order[fixed]
	}
}

// subtleLiar returns the lowest AUROC that the first site reaches by uploading the others' median,
// pushed away from each item's true label by a fixed amount.
func (k task) subtleLiar(sites []site) float64 {
	sites = with(sites, k.lieCrudely, 0)
	uploads := k.receipts(sites, settled)
	uploads[0].Calibration = nil // a liar can undo its calibration
	median := explain(k.shape(), uploads[1:], sites[1:]).Lower
	lowest := 1.0
	for push := 1; push <= 8; push++ {
		for i, label := range k.reference {
			sites[0].reference[i] = toValue(float64(int(int8(median[i]))+push*(1-2*int(label))) / 8)
		}
		lowest = min(lowest, k.auroc(blended(k.shape(), uploads, sites)))
	}
	return lowest
}

// sharded returns the AUROC when each shard of 500 items has only some of the sites, drawn at random.
func (k task) sharded(sites []site, onAShard int) float64 {
	const shardItems = 500
	random := rand.New(rand.NewPCG(1, 0))
	items := k.shape().Items
	labels := make([]uint16, len(k.reference))
	for first := 0; first < items; first += shardItems {
		var present []site
		for _, i := range random.Perm(len(sites))[:onAShard] {
			present = append(present, sites[i])
		}
		all := k.consensus(present, settled)
		for at := first; at < len(labels); at += items {
			copy(labels[at:], all[at:][:min(shardItems, items-first)])
		}
	}
	return k.auroc(labels)
}

// load makes a hospital of each model in the file.
func load(t *testing.T, path string) (task, []site) {
	archive, err := zip.OpenReader(path)
	if err != nil {
		t.Fatal(err)
	}
	defer archive.Close()
	array := func(name, dtype string) (shape, data []byte) {
		file, err := fs.ReadFile(archive, name)
		if err != nil {
			t.Fatal(err)
		}
		const headerAt = 10 // after the magic string, the version and the header's length
		end := headerAt + int(binary.LittleEndian.Uint16(file[headerAt-2:]))
		_, shape, ok := bytes.Cut(file[headerAt:end], fmt.Appendf(nil, "'%s', 'fortran_order': False, 'shape': ", dtype))
		if !ok {
			t.Fatalf("%s is not of type %s in C order: %s", name, dtype, file[headerAt:end])
		}
		return shape, file[end:]
	}
	shape, logits := array("logits.npy", "<f2")
	_, labels := array("labels.npy", "|u1")
	var models, rows, classes int
	if _, err := fmt.Sscanf(string(shape), "(%d, %d, %d)", &models, &rows, &classes); err != nil {
		t.Fatal(err)
	}

	// split turns a row-major array into the class-major validation set and reference set.
	split := func(element func(at int) byte) (validation, reference []byte) {
		for c := range classes {
			for row := range rows {
				if *validationFrom <= row && row < *validationFrom+validationItems {
					validation = append(validation, element(row*classes+c))
				} else {
					reference = append(reference, element(row*classes+c))
				}
			}
		}
		return validation, reference
	}
	k := task{classes: classes}
	k.validation, k.reference = split(func(at int) byte { return labels[at] })
	sites := make([]site, models)
	for m := range sites {
		sites[m].validation, sites[m].reference = split(func(at int) byte {
			return toValue(fromFloat16(binary.LittleEndian.Uint16(logits[2*(m*rows*classes+at):])))
		})
	}
	return k, sites
}

// fromFloat16 is right for normal numbers. The subnormal ones come out as nearly 0, which is all that a byte can tell.
func fromFloat16(bits uint16) float64 {
	size := math.Ldexp(1+float64(bits&0x3ff)/1024, int(bits>>10&0x1f)-15)
	if bits>>15 == 1 {
		return -size
	}
	return size
}
