package check

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/history"
)

// The comment on each case has the means that docs/reference/consensus.md leads to. A hospital's pool is 0.
func TestTrimming(t *testing.T) {
	type site struct {
		pool, positivesCode, quality byte
		offset, first, second        int8
	}
	for name, c := range map[string]struct {
		sites []site
		want  []int
	}{
		// mean((256, 8, 256, 64), (-20, -16, -16, -20)) and mean((256, 8, 256, 64), (8, 8, 4, 4))
		"the worked example": {
			[]site{{1, 4, 32, 0, -24, 8}, {1, 4, 0, 0, -16, 16}, {2, 4, 32, 0, 127, -128}, {2, 3, 16, 0, -20, 4}}, []int{6255, 44010},
		},
		// mean((3), (0)) and mean((3), (8))
		"three clinics all get the median": {
			[]site{{1, 1, 1, 0, -8, 16}, {1, 1, 1, 0, 0, 8}, {1, 1, 1, 0, 127, -128}}, []int{32768, 47910},
		},
		// mean((3), (4)) and mean((3), (8))
		"the bounds are of calibrated values": {
			[]site{{1, 1, 1, 12, -8, 16}, {1, 1, 1, 0, 0, 8}, {1, 1, 1, 0, 127, -128}}, []int{40793, 47910},
		},
		// mean((3), (0)) and mean((3), (8))
		"a clinic that abstains sets no bound": {
			[]site{{1, 1, 1, 0, -8, 16}, {1, 1, 1, 0, 0, 8}, {1, 1, 1, 0, 127, -128}, {1, 0, 1, 0, 127, 127}}, []int{32768, 47910},
		},
		// mean((1026), (0)) and mean((1026), (8))
		"weights do not move the bounds": {
			[]site{{1, 1, 1, 0, -8, 16}, {1, 1, 1, 0, 0, 8}, {1, 4, 128, 0, 127, -128}}, []int{32768, 47910},
		},
		// mean((2, 2), (127, 0)) and mean((2, 2), (-128, 0))
		"two equal extremes both stay": {
			[]site{{1, 1, 1, 0, 127, -128}, {1, 1, 1, 0, 127, -128}, {1, 1, 1, 0, 0, 0}, {1, 1, 1, 0, 0, 0}}, []int{49152, 16384},
		},
		// mean((1, 1, 1), (-8, 0, 127)) and mean((1, 1, 1), (16, 8, -128))
		"two skilled clinics are too few": {
			[]site{{1, 1, 1, 0, -8, 16}, {1, 1, 1, 0, 0, 8}, {1, 1, 0, 0, 127, -128}}, []int{38643, 35211},
		},
		// mean((1, 1, 1), (-8, 0, 127)) and mean((1, 1, 1), (16, 8, -128))
		"a skilled clinic that abstains is no third": {
			[]site{{1, 1, 1, 0, -8, 16}, {1, 1, 1, 0, 0, 8}, {1, 1, 0, 0, 127, -128}, {1, 0, 1, 0, 0, 0}}, []int{38643, 35211},
		},
		// mean((1, 1, 1, 1), (-8, 0, 127, 40)) and mean((1, 1, 1, 1), (16, 8, -128, -8))
		"a skilled hospital is no third": {
			[]site{{1, 1, 1, 0, -8, 16}, {1, 1, 1, 0, 0, 8}, {1, 1, 0, 0, 127, -128}, {0, 1, 1, 0, 40, -8}}, []int{45256, 30815},
		},
		// mean((3, 1), (0, 40)) and mean((3, 1), (8, -8))
		"a hospital sets no bound and is not changed": {
			[]site{{1, 1, 1, 0, -8, 16}, {1, 1, 1, 0, 0, 8}, {1, 1, 1, 0, 127, -128}, {0, 1, 1, 0, 40, -8}}, []int{40850, 40339},
		},
		// mean((1, 1, 1), (-21, -16, -11)) and mean((1, 1, 1), (21, 16, 11))
		"three skilled pools only vote": {
			[]site{{1, 1, 1, 0, -24, 24}, {2, 1, 1, 0, -16, 16}, {3, 1, 1, 0, -8, 8}}, []int{8488, 57047},
		},
		// mean((2, 1, 1), (-13, -8, -8)) and mean((2, 1, 1), (13, 8, 8))
		"two skilled pools are trimmed, and vote with a third": {
			[]site{{1, 1, 1, 0, -24, 24}, {1, 1, 1, 0, -16, 16}, {2, 1, 1, 0, -8, 8}, {3, 1, 0, 0, 0, 0}}, []int{14204, 51332},
		},
		// mean((3, 2, 2), (-16, -16, -11)) and mean((3, 2, 2), (16, 16, 11))
		"three pools are one voice beside two hospitals, of which one is skilled": {
			[]site{{1, 1, 1, 0, -24, 24}, {2, 1, 1, 0, -16, 16}, {3, 1, 1, 0, 127, -128}, {0, 2, 1, 0, -16, 16}, {0, 2, 0, 0, -8, 8}}, []int{9359, 56176},
		},
		// mean((3, 2, 2), (-4, -13, -8)) and mean((3, 2, 2), (4, 13, 8))
		"that voice is not trimmed if both are skilled": {
			[]site{{1, 1, 1, 0, -24, 24}, {2, 1, 1, 0, -16, 16}, {3, 1, 1, 0, 127, -128}, {0, 2, 1, 0, -16, 16}, {0, 2, 1, 0, -8, 8}}, []int{18720, 46815},
		},
	} {
		record := &history.Record{}
		record.Exchange = wire.Settings{Classes: []string{"a"}, ItemsPerShard: 2}
		x := &scores{maps: map[wire.CalibrationID][]byte{}}
		s := &shard{run: &run{Record: record, shape: record.Shape(), scores: x}, Shard: &history.Shard{}}
		var listed []*upload
		for i, site := range c.sites {
			u := &upload{Upload: history.Upload{Site: uint32(i)}, entry: uint32(i + 1)}
			// A record holds no values, so this looks for a revision that has the wanted ones.
			for s.content = s.Content(s.content, u.Upload); !bytes.Equal(wire.Content(s.content).Values(1), []byte{byte(site.first), byte(site.second)}); {
				u.Revision++
				s.content = s.Content(s.content, u.Upload)
			}
			id := wire.CalibrationID(i + 1)
			x.maps[id] = []byte{identityScale, byte(site.offset)}
			line := history.Listed{Pool: site.pool, Calibration: id}
			line.Site = u.Site
			s.Entries = append(s.Entries, line)
			s.Weights = append(s.Weights, site.positivesCode, site.quality)
			listed = append(listed, u)
		}
		var b blender
		s.moveTo(&b, &version{}, listed)
		s.makeLabels(&b)
		if got := []int{int(b.labels[0]), int(b.labels[1])}; !slices.Equal(got, c.want) {
			t.Errorf("%s: the labels are %v; want %v", name, got, c.want)
		}
	}
}

func TestAClusterThatDoesNotTrimIsFound(t *testing.T) {
	t.Parallel()
	const seed = 1 // it has six clinics in three regions, and no validation set
	if result := Check(newClients(seed, "does not trim").run(3000, false)); result.Broken[ruleLabels.name] == 0 {
		t.Errorf("the broken rules are %v", result.Broken)
	}
}

func TestACrowdIsTrimmedAsASmallListIs(t *testing.T) {
	const sites, classes = 12, 3
	random := rand.New(rand.NewPCG(1, 2))
	record := &history.Record{}
	record.Exchange = wire.Settings{Classes: make([]string, classes), ItemsPerShard: 21}
	x := &scores{maps: map[wire.CalibrationID][]byte{1: {16, 3, 40, 0, 5, 250}, 2: {16, 2, 16, 0, 0, 0}}}
	s := &shard{run: &run{Record: record, shape: record.Shape(), scores: x}, halfLife: 2, Shard: &history.Shard{}}
	var b blender
	var listed []*upload
	for revision := range uint32(300) {
		u := &upload{Upload: history.Upload{Site: random.Uint32N(sites), Revision: uint64(revision), Generation: revision / 30}, entry: revision + 1}
		line := history.Listed{Pool: uint8(u.Site % 4), Calibration: wire.CalibrationID(1 + u.Site%2)}
		line.Site = u.Site
		s.Entries, s.entries = append(s.Entries, line), append(s.entries, u)
		for range 2 * classes {
			s.Weights = append(s.Weights, byte(random.IntN(4)))
		}
		listed = append(slices.DeleteFunc(listed, func(old *upload) bool { return old.Site == u.Site || revision%100 == 0 }), u)
		s.moveTo(&b, new(version), listed)
		b.trimmer.clinics = nil
		for class := range classes {
			if b.skilledClinics(class) < fewestToTrim {
				continue
			}
			sumsBy := func(trim func(*blender, int, []*voice)) map[*voice][]uint64 {
				voices, _ := b.votersOf(class, nil)
				voters, sums := slices.Clone(voices), map[*voice][]uint64{}
				trim(&b, class, voters)
				for i, v := range voters {
					sums[voices[i]] = append([]uint64{v.weights[class]}, v.sums[class*s.shape.Items:][:s.shape.Items]...)
				}
				return sums
			}
			if !maps.EqualFunc(sumsBy(s.trim), sumsBy(s.trimCrowd), slices.Equal) {
				t.Fatalf("the two ways differ in class %d after revision %d", class, revision)
			}
		}
	}
}
