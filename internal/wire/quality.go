package wire

// Quality says how good an exchange's consensus is, and which sites need attention. Only administrators may see it,
// because its figures depend on the validation labels. docs/guides/quality.md explains each of them.
// A figure that cannot be had, such as an AUROC without a validation set, is null.
type Quality struct {
	Generation
	ValidationItems uint32 `json:"validation_items"`
	// AuditItemsNeeded is how many labelled audit items protect a class.
	AuditItemsNeeded uint32 `json:"audit_items_needed"`
	// UnauditedShards lists the shards that have no audit label in a class which has some elsewhere, or the first 16,384 of them.
	UnauditedShards []uint32 `json:"unaudited_shards,omitempty"`
	// ValidationAUROC is that of the consensus rule applied to the newest validation predictions of the sites that have live uploads,
	// as a mean over the classes that have one. It cannot see a fault that is only in the uploads; the sites' warnings do.
	ValidationAUROC *float64 `json:"validation_auroc"`
	Measured        Measured `json:"measured,omitzero"`
	// BestSite is the single site with the highest such mean, and BestSiteAUROC is its mean.
	BestSite      string         `json:"best_site,omitempty"`
	BestSiteAUROC *float64       `json:"best_site_auroc"`
	Classes       []ClassQuality `json:"classes"`
	// Trend has the last figures of past generations and of this one, oldest first. It is bounded, so older
	// generations are further apart.
	Trend []QualityPoint `json:"trend"`
	// Warnings are sentences about the exchange as a whole.
	Warnings []string `json:"warnings"`
	// WarningKinds has the kind of each of the first Warnings. The rest are those of Shortage.
	WarningKinds []WarningKind `json:"warning_kinds"`
	// Shortage has the counts behind the warnings about too few voices. Its sentences are among Warnings too.
	Shortage Shortage `json:"shortage"`
	// Sites has every site that is neither withdrawn nor revoked, and any other that has a warning, in order of enrolment.
	Sites []SiteQuality `json:"sites"`
	// Triage has the sites whose triage models have been scored on the present validation set.
	Triage []TriageQuality `json:"triage,omitempty"`
	// Students has the same for readers.
	Students []TriageQuality `json:"students,omitempty"`
	// Learning is bounded as Trend is, and ends with the present figures. It is empty until one of those has been scored.
	Learning []LearningPoint `json:"learning,omitempty"`
	// Groupings has an entry for each grouping of the validation set.
	Groupings []GroupingQuality `json:"groupings,omitempty"`
}

// Measured divides the sites that have live uploads by whether the AUROC of the consensus describes them.
type Measured struct {
	// Sites counts those that it does, and LiveUploads their uploads. It takes each of them to have uploaded every shard.
	Sites       uint32 `json:"sites"`
	LiveUploads uint64 `json:"live_uploads"`
	// LeftOutSites counts those with no score that still holds, and those of whose predictions only a sample is kept.
	LeftOutSites uint32 `json:"left_out_sites"`
}

// ClassQuality is the quality of one class.
type ClassQuality struct {
	Class string `json:"class"`
	// ValidationPositives counts the class's positive cases in the validation set. With few, an AUROC is mostly noise.
	ValidationPositives uint32   `json:"validation_positives"`
	ValidationAUROC     *float64 `json:"validation_auroc"`
	// BestSite is the best single site in this class, which need not be the best over all classes.
	BestSite      string   `json:"best_site,omitempty"`
	BestSiteAUROC *float64 `json:"best_site_auroc"`
	// Hospitals counts the scored hospitals that answer the class, and YieldingHospitals those of them that yield it.
	Hospitals         uint32 `json:"hospitals"`
	YieldingHospitals uint32 `json:"yielding_hospitals"`
	// AuditItems counts the items that have an audit label in the class, and AuditPositives its cases among them.
	AuditItems     uint32 `json:"audit_items"`
	AuditPositives uint32 `json:"audit_positives"`
	// SurplusAuditItems counts those that are beyond their shard's share, and so do not count towards AuditItemsNeeded.
	SurplusAuditItems uint32 `json:"surplus_audit_items,omitempty"`
	// UnauditedShards counts the shards that have no audit label in the class. It is 0 if none has one.
	UnauditedShards uint32 `json:"unaudited_shards,omitempty"`
	// Protected says that the labels are enough for the audit to stop one site from ruining the class, on any of the shards.
	Protected bool `json:"protected"`
	// AuditDoubt, if set, says why its labels protect nothing now.
	AuditDoubt AuditDoubt `json:"audit_doubt,omitempty"`
	// MutedSites counts the sites that are muted in the class.
	MutedSites uint32 `json:"muted_sites"`
	// WarningKinds has those of the exchange's warnings that name this class.
	WarningKinds []WarningKind `json:"warning_kinds"`
}

// An AuditDoubt is a reason not to rely on a class's audit labels.
type AuditDoubt string

const (
	// DoubtUnchecked is for labels that release 0.3 took, and that no uploads had borne out by the upgrade.
	DoubtUnchecked AuditDoubt = "unchecked"
	// DoubtFitsNobody is for labels that release 0.3 found to fit no site, or that were unchecked and have been only partly loaded again.
	DoubtFitsNobody AuditDoubt = "fits_nobody"
	// DoubtValidationLabels is for an exchange whose validation labels no model bears out.
	DoubtValidationLabels AuditDoubt = "validation_labels"
)

// QualityPoint is the quality at the end of one generation.
type QualityPoint struct {
	Generation      uint32   `json:"generation"`
	ValidationAUROC *float64 `json:"validation_auroc"`
	BestSiteAUROC   *float64 `json:"best_site_auroc"`
	// ClassAUROCs and BestSiteClassAUROCs are in the order of the classes.
	ClassAUROCs         []*float64 `json:"class_aurocs"`
	BestSiteClassAUROCs []*float64 `json:"best_site_class_aurocs"`
}

// SiteQuality is what is known of one site's predictions.
type SiteQuality struct {
	Name   string `json:"name"`
	Kind   string `json:"kind"`
	Region string `json:"region"`
	// Warnings are sentences that say what is wrong and what to check. WarningKinds has the kind of each, for programs.
	Warnings     []string      `json:"warnings"`
	WarningKinds []WarningKind `json:"warning_kinds"`
	// Advice is about what does no harm but could be better, such as an offset that the coordinator corrects.
	Advice []string `json:"advice"`
	// Mutes are those in force.
	Mutes []Mute `json:"mutes,omitempty"`
	// ValidationAUROC is that of the site's newest scored model, as a mean over the classes that it answers.
	ValidationAUROC *float64 `json:"validation_auroc"`
	// Disagreement is how far the site's uploads are from the other sites', as a multiple of what is to be expected
	// of it. It is about 1 for a sound site, and null until enough of its uploads have been compared.
	Disagreement *float64 `json:"disagreement"`
}

// WarningKind is a stable name for a kind of warning.
type WarningKind string

// The kinds of warning about a site.
const (
	// WarnDisagrees is for uploads that are much further from the other sites' than the site's validation predictions are.
	WarnDisagrees WarningKind = "uploads_disagree"
	// WarnWildValues is for uploads of which a share contradicts the other sites outright.
	WarnWildValues WarningKind = "wild_values"
	// WarnTooGood is for validation predictions that no honest model is likely to make.
	WarnTooGood WarningKind = "too_good"
	// WarnNoSkill is for validation predictions that are no better than a guess.
	WarnNoSkill WarningKind = "no_skill"
	// WarnOffset is for a hospital whose logits are shifted from the others', in an exchange that cannot correct that.
	WarnOffset WarningKind = "offset"
	// WarnFarFromOthers is for uploads that are unlike the other sites', from a model with no validation predictions.
	WarnFarFromOthers WarningKind = "far_from_others"
	// WarnCannotBeJudged is for uploads that would be warned about if the model that was scored had made them. Another did.
	WarnCannotBeJudged WarningKind = "cannot_be_judged"
)

// The kinds of warning about an exchange.
const (
	// WarnFell is for a consensus that is worse than it lately was.
	WarnFell WarningKind = "fell"
	// WarnBehindBestSite is for a consensus that is worse than one site alone, as a mean over the classes.
	WarnBehindBestSite WarningKind = "behind_best_site"
	// WarnClassBehind is for a class whose consensus is worse than its best site, by more than luck would explain.
	WarnClassBehind WarningKind = "class_behind"
	// WarnClassYielded is for a class that at least half of its hospitals have yielded to the clinics.
	WarnClassYielded WarningKind = "class_yielded"
	// WarnClassUncalibrated is for a class with too few cases to calibrate, in which the hospitals lie far apart.
	WarnClassUncalibrated WarningKind = "class_uncalibrated"
	// WarnLabelsFitNobody is for validation labels on which every model fails, as when they are in the wrong order.
	WarnLabelsFitNobody WarningKind = "labels_fit_nobody"
	// WarnAuditFitsNobody is for audit labels that have DoubtUnchecked or DoubtFitsNobody.
	WarnAuditFitsNobody WarningKind = "audit_fits_nobody"
	// WarnGroupsDisagree is for shards on which the clinics agree with each other, and so do the hospitals, but the two groups do not.
	WarnGroupsDisagree WarningKind = "groups_disagree"
	// WarnGenerationHeld is for a generation that does not end, because too few sites have uploaded in it.
	WarnGenerationHeld WarningKind = "generation_held"
	// WarnGroupBehind is for a group of validation items in which the consensus is worse than in the others.
	WarnGroupBehind WarningKind = "group_behind"
)

// SiteWarningKinds lists every kind of warning about a site.
func SiteWarningKinds() []WarningKind {
	return []WarningKind{WarnDisagrees, WarnWildValues, WarnTooGood, WarnNoSkill, WarnOffset, WarnFarFromOthers, WarnCannotBeJudged}
}

// ExchangeWarningKinds lists every kind of warning about an exchange that follows from the ledger.
// WarnGroupBehind is not among them, since it is measured only on request.
func ExchangeWarningKinds() []WarningKind {
	return []WarningKind{WarnFell, WarnBehindBestSite, WarnClassBehind, WarnClassYielded, WarnClassUncalibrated, WarnLabelsFitNobody, WarnAuditFitsNobody, WarnGroupsDisagree, WarnGenerationHeld}
}
