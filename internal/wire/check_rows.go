package wire

// MaxAuditParts bounds the number of parts for which check rows are drawn.
const MaxAuditParts = 64

// An AuditRequest is an AuditChange with what a node needs to test it. Only the AuditChange enters the ledger.
type AuditRequest struct {
	AuditChange
	CheckRows *CheckRows `json:"check_rows,omitempty"`
	// Unchecked is the operator's word for labels that come with no check rows.
	Unchecked bool `json:"unchecked,omitempty"`
	// Confirmed names the classes whose labels are to be taken whatever their check rows say.
	Confirmed []string `json:"confirmed,omitempty"`
}

// CheckRows are validation items that are labelled together with the audit's. Their answers are known, so they test the table.
type CheckRows struct {
	ValidationSet string `json:"validation_set"`
	// Items has the place of each in the validation set, from 0, in rising order.
	Items []uint64 `json:"items"`
	// Labels is as in AuditChange, and has what the table says. A draw has none.
	Labels []byte `json:"labels,omitempty"`
}

// AuditAnswer answers an AuditRequest that has check rows. The labels of all classes that it does not name have been taken.
type AuditAnswer struct {
	LeftOut []LeftOutColumn `json:"left_out"`
}

// A LeftOutColumn is a class whose labels have not been taken.
type LeftOutColumn struct {
	Class  string      `json:"class"`
	Reason ColumnFault `json:"reason"`
	// Resembles is the class that the column fits better than its own, if there is one.
	Resembles string `json:"resembles,omitempty"`
	// KnownCases counts the check rows that the column labels, and that the validation set has as cases.
	KnownCases int `json:"known_cases"`
	// Missed are the check rows with a 0 in the table and a 1 in the validation set. Added are those the other way round.
	Missed []uint64 `json:"missed,omitempty"`
	Added  []uint64 `json:"added,omitempty"`
}

// A ColumnFault is a stable name for why a column was left out.
type ColumnFault string

const (
	// ColumnDisagrees fits its check rows no better than luck, or fits another class's better.
	ColumnDisagrees ColumnFault = "disagrees"
	// ColumnUntestable has too few known cases to pass, even if it marked them all.
	ColumnUntestable ColumnFault = "too_few_cases"
	// ColumnAmongFailures has passed, but so many others have failed that it may have done so by luck.
	ColumnAmongFailures ColumnFault = "others_disagree"
)
