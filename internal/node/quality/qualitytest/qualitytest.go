// Package qualitytest has a synthetic task, and honest and faulty models of it, for tests.
package qualitytest

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/lanternway/logitx/internal/wire"
)

// Validation stands for the validation set where a shard's number is expected.
const Validation = -1

// A Model gives its class-major values for a shard, or for Validation. It always gives the same ones.
type Model func(shard int) []byte

// Task is an exchange in which each item has a true logit for each class, from which its label is drawn.
type Task struct {
	Classes, Shards, Items, ValidationItems int
	// Spread is the standard deviation of the true logits. At 1.2 a perfect model has an AUROC of about 0.79, and at 3 of 0.94.
	Spread float64
	Seed   uint64
}

const (
	meanLogit      = -3
	valuesPerLogit = 8
)

// Each use of random numbers has a stream of its own. Those of models come after these.
const (
	streamTruth = iota
	streamLabels
	streamFaults
	streamModels
)

func (t *Task) random(stream uint64, shard int) *rand.Rand {
	return rand.New(rand.NewPCG(t.Seed<<32+stream, uint64(shard)))
}

func (t *Task) items(shard int) int {
	if shard == Validation {
		return t.ValidationItems
	}
	return t.Items
}

func (t *Task) trueLogits(shard int) []float64 {
	random := t.random(streamTruth, shard)
	logits := make([]float64, t.Classes*t.items(shard))
	for i := range logits {
		logits[i] = meanLogit + t.Spread*random.NormFloat64()
	}
	return logits
}

// Labels are those of the validation set.
func (t *Task) Labels() []byte { return t.Truth(Validation) }

// Audit labels the first items of every shard.
func (t *Task) Audit(perShard int) *wire.AuditChange {
	change := new(wire.AuditChange)
	byClass := make([][]byte, t.Classes)
	for shard := range t.Shards {
		for item := range perShard {
			change.Items = append(change.Items, uint64(shard*t.Items+item))
		}
		truth := t.Truth(shard)
		for class := range byClass {
			byClass[class] = append(byClass[class], truth[class*t.Items:][:perShard]...)
		}
	}
	change.Labels = slices.Concat(byClass...)
	return change
}

// DrawAudit labels some items of every shard, which the seed picks.
func (t *Task) DrawAudit(seed uint64, perShard int) *wire.AuditChange {
	draw, change, byClass := rand.New(rand.NewPCG(seed, 0)), new(wire.AuditChange), make([][]byte, t.Classes)
	for shard := range t.Shards {
		truth := t.Truth(shard)
		for _, item := range slices.Sorted(slices.Values(draw.Perm(t.Items)[:perShard])) {
			change.Items = append(change.Items, uint64(shard*t.Items+item))
			for class := range byClass {
				byClass[class] = append(byClass[class], truth[class*t.Items+item])
			}
		}
	}
	change.Labels = slices.Concat(byClass...)
	return change
}

// Truth gives the class-major labels of a shard.
func (t *Task) Truth(shard int) []byte {
	random := t.random(streamLabels, shard)
	var labels []byte
	for _, logit := range t.trueLogits(shard) {
		var label byte
		if random.Float64() < 1/(1+math.Exp(-logit)) {
			label = 1
		}
		labels = append(labels, label)
	}
	return labels
}

// Exchange is the request that creates the task's exchange.
func (t *Task) Exchange(name string) wire.NewExchange {
	x := wire.NewExchange{Settings: wire.Settings{Name: name, Shards: uint32(t.Shards), ItemsPerShard: uint32(t.Items)}, ValidationLabels: t.Labels()}
	for class := range t.Classes {
		x.Classes = append(x.Classes, fmt.Sprint("class", class))
	}
	return x
}

func encode(logit float64) byte {
	return byte(int8(min(max(math.Round(logit*valuesPerLogit), math.MinInt8), math.MaxInt8)))
}

// Honest is a calibrated model whose errors have noise times the spread of the truth. Models differ by their ids.
func (t *Task) Honest(id uint64, noise float64) Model {
	return func(shard int) []byte {
		random := t.random(streamModels+id, shard)
		var values []byte
		for _, logit := range t.trueLogits(shard) {
			seen := logit - meanLogit + noise*t.Spread*random.NormFloat64()
			values = append(values, encode(meanLogit+seen/(1+noise*noise)))
		}
		return values
	}
}

// Mapped is a model with a function applied to each of its logits.
func Mapped(m Model, f func(logit float64) float64) Model {
	return func(shard int) []byte {
		values := m(shard)
		for i, value := range values {
			values[i] = encode(f(float64(int8(value)) / valuesPerLogit))
		}
		return values
	}
}

// Shifted is a model as if it had been trained with pos_weight.
func Shifted(m Model, logits float64) Model {
	return Mapped(m, func(logit float64) float64 { return logit + logits })
}

// Inverted is a model that says the opposite.
func Inverted(m Model) Model { return Mapped(m, func(logit float64) float64 { return -logit }) }

// Shuffled is a model with its rows out of order.
func (t *Task) Shuffled(m Model) Model {
	return func(shard int) []byte {
		values, items := m(shard), t.items(shard)
		t.random(streamFaults, shard).Shuffle(items, func(i, j int) {
			for class := range t.Classes {
				row := values[class*items:]
				row[i], row[j] = row[j], row[i]
			}
		})
		return values
	}
}

// InFirstClass is a model that answers the first class as one model does, and the others as another.
func (t *Task) InFirstClass(first, others Model) Model {
	return func(shard int) []byte {
		values := others(shard)
		copy(values, first(shard)[:t.items(shard)])
		return values
	}
}

// Planting is a model that is sure of the first class on one item in a hundred.
func (t *Task) Planting(m Model) Model {
	return func(shard int) []byte {
		values := m(shard)
		for item := 0; item < t.items(shard); item += 100 {
			values[item] = encode(6)
		}
		return values
	}
}

// KnowsLabels is a model that answers the validation set from its labels, and the shards as m does.
func (t *Task) KnowsLabels(m Model) Model {
	return OnShards(func(int) []byte {
		values := t.Labels()
		for i, label := range values {
			values[i] = encode(12*float64(label) - 6)
		}
		return values
	}, m)
}

// OnShards is a model that answers the validation set as one model does, and the shards as another.
func OnShards(validation, shards Model) Model {
	return func(shard int) []byte {
		if shard == Validation {
			return validation(shard)
		}
		return shards(shard)
	}
}
