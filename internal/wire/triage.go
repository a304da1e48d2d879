package wire

// TriageQuality is how one site's triage model did on the validation set. Only administrators may see it.
type TriageQuality struct {
	Name string `json:"name"`
	// Generation is the exchange's when the model was scored.
	Generation uint32 `json:"generation"`
	// ValidationAUROC is the mean over the classes that have one.
	ValidationAUROC *float64 `json:"validation_auroc"`
	// ClassAUROCs is in the order of the classes, with null for one that the model does not know.
	ClassAUROCs []*float64 `json:"class_aurocs"`
	// BestClassAUROCs has the highest that any of the site's triage models has had on this validation set.
	BestClassAUROCs []*float64 `json:"best_class_aurocs"`
	// AloneClassAUROCs is of what the site learns from its own cases alone. It is absent if the site has not had that scored.
	AloneClassAUROCs []*float64 `json:"alone_class_aurocs,omitempty"`
	// GainOverAlone is the mean by which ClassAUROCs is above it, over the classes that both have.
	GainOverAlone *float64 `json:"gain_over_alone,omitempty"`
}

// MaxHeads is how many heads one triage score may compare. With "none", that makes two bits for each class.
const MaxHeads = 3

// TriageAnswer is all that a site is told of its triage model's score.
type TriageAnswer struct {
	// Scored is false if the site has used this generation's scores, and may send the model again in the next.
	Scored bool `json:"scored"`
	// Winners has, for each class, the index of the best head, or -1 if the validation set cannot tell.
	// It is given only if several heads were sent, and were scored.
	Winners []int `json:"winners,omitempty"`
	// Thresholds are those of the model that was scored, for each class. They are given only if the exchange has a sensitivity.
	Thresholds         []Threshold `json:"thresholds,omitempty"`
	SensitivityPercent uint32      `json:"sensitivity_percent,omitempty"`
}

// Threshold says which items a triage model must flag in one class, to reach the exchange's sensitivity.
type Threshold struct {
	// Value is the least that is flagged, in eighths of a logit. It is nil if the cases are too few, or the model lacks the class.
	Value *int8 `json:"value"`
	// Cases is how many the validation set has.
	Cases int `json:"cases"`
	// MayMiss of them is the most that lie below Value. It follows from Cases and the sensitivity alone.
	MayMiss int `json:"may_miss"`
}

// LearningPoint compares the consensus, in one generation, with those who teach it and learn from it.
type LearningPoint struct {
	Generation uint32 `json:"generation"`
	// StudentAUROC is the best, if there are several students.
	StudentAUROC      *float64 `json:"student_auroc"`
	ConsensusAUROC    *float64 `json:"consensus_auroc"`
	BestHospitalAUROC *float64 `json:"best_hospital_auroc"`
	// MedianClinicAUROC is of the clinics' triage models.
	MedianClinicAUROC *float64 `json:"median_clinic_auroc"`
}
