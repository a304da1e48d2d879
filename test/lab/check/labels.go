package check

import (
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/history"
)

// The tables of docs/reference/consensus.md, from their formulas. A test compares them with the printed ones.
var (
	// sigmoid is S, indexed by the value's byte.
	sigmoid = func() (s [256]uint64) {
		for b := range s {
			s[b] = uint64(math.Floor(65535/(1+math.Exp(-float64(int8(b))/8)) + 0.5))
		}
		return s
	}()
	decay = func() (d [16]uint64) {
		for k := range d {
			d[k] = uint64(math.Round(64 * math.Exp2(float64(k)/16)))
		}
		return d
	}()
)

// compact maps a label to the value that stands for it. Trying values in the order 0, -1, 1, -2, ... settles ties as documented.
var compact = sync.OnceValue(func() *[1 << 16]byte {
	var table [1 << 16]byte
	for label := range table {
		distance := func(z byte) int { return max(int(sigmoid[z])-label, label-int(sigmoid[z])) }
		for n := 1; n <= 128; n++ {
			for _, z := range [...]byte{byte(-n), byte(n)} {
				if distance(z) < distance(table[label]) {
					table[label] = z
				}
			}
		}
	}
	return &table
})

// maxDoublings is how far apart the decays of one version can be, as powers of two.
const maxDoublings = 8

// blender keeps the voices of one list, and moves to another by adding and taking away the difference.
type blender struct {
	members []*upload
	// Some voices may be empty. A clinic is both in that of its pool and in that of all clinics, and each class hears one of the two.
	voices map[voiceKey]*voice
	// grouped is true if the list has so many hospitals that they share voices.
	grouped bool
	// outdated is true if a mute has changed the line of a member since it was added.
	outdated bool
	rule     wire.Rule
	// doublings is the power of two that has been divided out of every weight.
	doublings uint64
	trimmer   trimmer
	ballot    ballot
	present   []byte
	labels    []uint16
	encoded   []byte
}

// A voice is the running sums of a hospital, a group of hospitals, a pool of clinics or all clinics.
type voice struct {
	// sums has the weighted probabilities of each class and item, and weights the total weight of each class.
	sums, weights []uint64
	// skilled counts, for each class, the members that answer it with a quality weight above 0.
	skilled []int
	// experienced counts, for each class, the members that have more than one positive case of it.
	experienced []int
	// scored counts, for each class, the members that answer it and whose calibration is not the identity.
	scored []int
	// says has the compact form of each mean, plus 128, and then room for reading a whole word at its end.
	// It is out of date while changed is set.
	says    []byte
	changed bool
}

// checkLabels recomputes a version's labels from the values that were sent, and compares every read of them.
func (s *shard) checkLabels(v *version, b *blender, listed []*upload, known bool) {
	var want [wire.CompactLabels + 1]*history.Read
	for i := range v.reads {
		switch r := &v.reads[i]; {
		case r.Form == wire.NoLabels:
		case want[r.Form] == nil:
			want[r.Form] = r
		case want[r.Form].Labels != r.Labels:
			s.violate(ruleOneMeaning, "version %d had one set of labels %v and another %v", v.number, when(want[r.Form].Call), when(r.Call))
		}
	}
	if want[wire.ExactLabels] == nil && want[wire.CompactLabels] == nil {
		return
	}
	halfLife, knowsHalfLife := s.halfLifeIn(v.generation)
	if halfLife != s.halfLife {
		s.halfLife, b.outdated = halfLife, true
	}
	if !known || !knowsHalfLife || slices.ContainsFunc(listed, s.lacksInputs) || !s.moveTo(b, v, listed) {
		s.VersionsUnchecked++
		return
	}
	s.VersionsChecked++
	s.makeLabels(b)
	for form, r := range want {
		if r != nil && r.Labels != b.hash(wire.LabelForm(form)) {
			s.violate(ruleLabels, "the %v labels of version %d %v do not follow from the %d uploads that it lists", r.Form, v.number, when(r.Call), len(listed))
		}
	}
}

// lacksInputs is true if the record cannot show an upload's content, its line in a list, or its calibration.
func (s *shard) lacksInputs(u *upload) bool {
	if u.doubtful || u.entry == 0 {
		return true
	}
	return s.scores.mapOf(s.lineOf(u).Calibration) == nil
}

// decayOf splits a model's decay into a factor from the table and a power of two.
func (s *shard) decayOf(generation uint32) (factor, doublings uint64) {
	if s.halfLife == 0 {
		return 1, 0
	}
	step := 16 * uint64(generation) / s.halfLife
	return decay[step%16], step / 16
}

// moveTo makes b hold the sums of listed. It fails only for a list that spans more than the bound, which breaks another rule.
func (s *shard) moveTo(b *blender, v *version, listed []*upload) bool {
	least, most := uint64(math.MaxUint64), uint64(0)
	var staying, hospitals int
	for _, u := range listed {
		_, doublings := s.decayOf(u.Generation)
		least, most = min(least, doublings), max(most, doublings)
		if s.lineOf(u).Pool == hospitalPool {
			hospitals++
		}
	}
	if most > least && most-least > maxDoublings {
		return false
	}
	for _, u := range listed {
		if u.blendMark != nil {
			u.blendMark = v
			staying++
		}
	}
	grouped := hospitals > hospitalGroups
	afresh := len(b.members)-staying >= staying || grouped != b.grouped || b.outdated
	for _, u := range b.members {
		if afresh {
			u.blendMark = nil
		} else if u.blendMark != v {
			u.blendMark = nil
			s.accumulate(b, u, -1)
		}
	}
	for _, voice := range b.voices {
		if afresh {
			clear(voice.sums)
			clear(voice.weights)
			clear(voice.skilled)
			clear(voice.experienced)
			clear(voice.scored)
		} else if least != b.doublings {
			voice.rescale(b.doublings, least)
		}
	}
	if afresh {
		b.trimmer.tallies = nil
	}
	b.grouped = grouped
	b.outdated = false
	b.rule = v.rule
	b.doublings = least
	b.members = append(b.members[:0], listed...)
	for _, u := range listed {
		if u.blendMark == nil {
			u.blendMark = v
			s.accumulate(b, u, +1)
		}
	}
	return true
}

// rescale changes the power of two that is divided out. That is exact, because every weight that is still in the sums
// has the larger of the two powers as a factor.
func (v *voice) rescale(from, to uint64) {
	up, down := max(from, to)-to, max(from, to)-from
	for _, sums := range [...][]uint64{v.sums, v.weights} {
		for i := range sums {
			sums[i] = sums[i] << up >> down
		}
	}
}

type voiceKind uint8

const (
	ofHospitals voiceKind = iota
	ofOnePool
	ofAllClinics
)

// voiceKey names a voice. Its number is that of a site, a group or a pool.
type voiceKey struct {
	kind   voiceKind
	number uint32
}

func (b *blender) voiceOf(key voiceKey, shape wire.Shape) *voice {
	if b.voices == nil {
		b.voices = map[voiceKey]*voice{}
	}
	if b.voices[key] == nil {
		b.voices[key] = newVoice(shape)
	}
	return b.voices[key]
}

func newVoice(shape wire.Shape) *voice {
	return &voice{
		sums: make([]uint64, shape.Values()), weights: make([]uint64, shape.Classes), skilled: make([]int, shape.Classes),
		experienced: make([]int, shape.Classes), scored: make([]int, shape.Classes), says: make([]byte, shape.Values()+wordBytes),
	}
}

// accumulate adds an upload to its voices if sign is +1, and takes it away if sign is -1.
func (s *shard) accumulate(b *blender, u *upload, sign int) {
	s.content = s.contentOf(s.content, u.Upload)
	for class, tallies := range b.trimmer.tallies {
		s.addToTallies(tallies, class, u, sign)
	}
	line := s.lineOf(u)
	switch {
	case line.Pool != hospitalPool:
		s.addToVoice(b, voiceKey{ofOnePool, uint32(line.Pool)}, u, sign)
		s.addToVoice(b, voiceKey{kind: ofAllClinics}, u, sign)
	case b.grouped:
		s.addToVoice(b, voiceKey{ofHospitals, uint32(line.Group)}, u, sign)
	default:
		s.addToVoice(b, voiceKey{ofHospitals, line.Site}, u, sign)
	}
}

// addToVoice takes the upload's values from s.content.
func (s *shard) addToVoice(b *blender, key voiceKey, u *upload, sign int) {
	line := s.lineOf(u)
	positives, quality := s.WeightsOf(u.entry-1, s.shape.Classes)
	calibration := s.scores.mapOf(line.Calibration)
	scored := !slices.Equal(calibration, s.scores.identity)
	voice := b.voiceOf(key, s.shape)
	voice.changed = true
	values, items := wire.Content(s.content).Values(s.shape.Classes), s.shape.Items
	for c, code := range positives {
		if code == 0 {
			continue
		}
		if quality[c] > 0 {
			voice.skilled[c] += sign
		}
		if scored {
			voice.scored[c] += sign
		}
		if code > oneCase {
			voice.experienced[c] += sign
		}
		w := s.weigh(b, u, code, quality[c]) * uint64(sign)
		voice.weights[c] += w
		probability := probabilities(calibration[c], calibration[s.shape.Classes+c])
		sums := voice.sums[c*items:][:items]
		for i, z := range values[c*items:][:items] {
			sums[i] += w * uint64(probability[z])
		}
	}
}

// weigh is step 1 of the rule, for a class from which the upload does not abstain.
func (s *shard) weigh(b *blender, u *upload, positivesCode, quality byte) uint64 {
	factor, doublings := s.decayOf(u.Generation)
	return uint64(1) << (positivesCode - 1) * uint64(max(quality, 1)) * factor << (doublings - b.doublings)
}

// calibrate is step 2 of the rule.
func calibrate(z int8, scale, offset int) int8 {
	return int8(min(max((scale*int(z)+8)>>4+offset, math.MinInt8), math.MaxInt8))
}

// calibrated keeps the tables of probabilities, by the bytes of the scale and of the offset.
var calibrated [256][256]atomic.Pointer[[256]uint16]

// probabilities gives S of each calibrated value, by the byte that was uploaded.
func probabilities(scale, offset byte) *[256]uint16 {
	table := calibrated[scale][offset].Load()
	if table == nil {
		table = new([256]uint16)
		for z := range table {
			table[z] = uint16(sigmoid[byte(calibrate(int8(z), int(scale), int(int8(offset))))])
		}
		calibrated[scale][offset].Store(table)
	}
	return table
}

// makeLabels works out the labels of the voices as they are.
func (s *shard) makeLabels(b *blender) {
	shape := s.shape
	b.trimmer.clinics = b.trimmer.clinics[:0]
	b.present = b.present[:0]
	b.labels = slices.Grow(b.labels[:0], shape.Values())[:shape.Values()]
	trim := s.trim
	if len(b.members) >= crowdMembers {
		trim = s.trimCrowd
	}
	var voters []*voice
	for c := range shape.Classes {
		var skilled int
		voters, skilled = b.votersOf(c, voters[:0])
		if b.rule < 2 && skilled < fewestVoters && b.skilledClinics(c) >= fewestToTrim {
			trim(b, c, voters)
		}
		b.present = append(b.present, byte(min(len(voters), 1)))
		labels := b.labels[c*shape.Items:][:shape.Items]
		if len(voters) < fewestVoters {
			weightedMean(labels, voters, c)
			continue
		}
		b.ballot.voters = b.ballot.voters[:0]
		for _, voice := range voters {
			voice.speak(shape)
			b.ballot.voters = append(b.ballot.voters, voter{weight: voice.weights[c], says: voice.says[c*shape.Items:]})
		}
		b.ballot.count(labels)
	}
}

// isSplit says whether the clinics have a voice for each pool in a class, because too few hospitals know it.
func (b *blender) isSplit(class int) bool {
	const enoughHospitals = 2
	experienced := 0
	for key, voice := range b.voices {
		if key.kind == ofHospitals && voice.experienced[class] > 0 {
			experienced++
		}
	}
	return experienced < enoughHospitals
}

// votersOf appends the voices that answer a class and do not sit out. It also says how many of them are skilled.
func (b *blender) votersOf(class int, voters []*voice) (_ []*voice, skilled int) {
	unheard := ofOnePool
	if b.isSplit(class) {
		unheard = ofAllClinics
	}
	for key, voice := range b.voices {
		if key.kind != unheard && voice.weights[class] > 0 {
			voters = append(voters, voice)
			skilled += min(voice.skilled[class], 1)
		}
	}
	allSitOut := skilled >= fewestVoters || b.rule == 2 && skilled > 0
	scoredSitOut := b.rule == 1 && (skilled == 1 || skilled == 2 && len(voters) > 3)
	return slices.DeleteFunc(voters, func(v *voice) bool {
		return v.skilled[class] == 0 && (allSitOut || scoredSitOut && v.scored[class] > 0)
	}), skilled
}

// weightedMean is step 4 of the rule. With no voices every label is 0.
func weightedMean(labels []uint16, voices []*voice, class int) {
	var total uint64
	for _, voice := range voices {
		total += voice.weights[class]
	}
	for i := range labels {
		sum := total / 2
		for _, voice := range voices {
			sum += voice.sums[class*len(labels)+i]
		}
		labels[i] = uint16(sum / max(total, 1))
	}
}

// speak brings says up to date.
func (v *voice) speak(shape wire.Shape) {
	if !v.changed {
		return
	}
	v.changed = false
	nearest := compact()
	for c, w := range v.weights {
		if w == 0 {
			continue
		}
		says := v.says[c*shape.Items:][:shape.Items]
		for i, sum := range v.sums[c*shape.Items:][:shape.Items] {
			says[i] = nearest[uint16((sum+w/2)/w)] + 128
		}
	}
}

// hash is what a record holds for the labels that were last made.
func (b *blender) hash(form wire.LabelForm) uint64 {
	b.encoded = b.encoded[:0]
	for _, label := range b.labels {
		if form == wire.CompactLabels {
			b.encoded = append(b.encoded, compact()[label])
		} else {
			b.encoded = binary.LittleEndian.AppendUint16(b.encoded, label)
		}
	}
	return history.HashLabels(b.present, b.encoded)
}
