// Package wire holds the formats that clients and nodes exchange, as docs/reference/api.md
// describes them. It knows no rules and imports nothing else of the project.
package wire

// Media types.
const (
	MediaUploads  = "application/vnd.logitx.uploads"
	MediaAnswers  = "application/x-ndjson"
	MediaVersion  = "application/vnd.logitx.version"
	MediaExport   = "application/vnd.logitx.export"
	MediaBackup   = "application/vnd.logitx.backup"
	MediaVersions = "application/vnd.logitx.versions"
	MediaProblem  = "application/problem+json"
)

// Format is the first byte of every binary message, and the format of a credentials file.
const Format = 1
