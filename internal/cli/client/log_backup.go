package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

const savedLogPath = "/v1/log/saved"

// ReadLogAt asks one node for the entries after a position or, with none, for the end of its log.
// The node waits a little for more if its audit log has knownActs lines.
func (c *Client) ReadLogAt(ctx context.Context, node int, after *wire.LogPosition, knownActs uint64) (wire.LogBatch, error) {
	path := "/v1/log"
	if after != nil {
		path += fmt.Sprintf("?after=%d&hash=%d&acts=%d", after.Index, after.Hash, knownActs)
	}
	answer, err := c.callAt(ctx, node, http.MethodGet, path, nil)
	if wire.IsRefusal(err, wire.NotFound) {
		return wire.LogBatch{}, wire.Refuse(wire.NeedsUpgrade, "a log backup needs level %d, and %s runs an earlier release", wire.Level3, c.credentials.Addresses[node])
	} else if err != nil {
		return wire.LogBatch{}, err
	}
	return wire.ParseLogBatch(answer)
}

// NoteLogSaved tells the cluster how far its log has been saved.
func (c *Client) NoteLogSaved(ctx context.Context, saved wire.SavedLog) error {
	return c.Call(ctx, http.MethodPut, savedLogPath, saved, nil)
}

// StopLogBackup has the cluster confirm acts without a log backup.
func (c *Client) StopLogBackup(ctx context.Context) error {
	return c.Call(ctx, http.MethodDelete, savedLogPath, nil, nil)
}

// Unsaved notes the acts that are in force, and that the log backup did not have yet. It lets a command finish its own work,
// such as putting a new token into its file, and wait for the log backup last. Whoever gives one to a client must call Await.
type Unsaved struct {
	// Noticed is called at the first such act.
	Noticed func()

	mu sync.Mutex
	// queries are those of the requests that wait for the acts, and asker is a client whose token still works.
	queries []string
	asker   *Client
}

func (u *Unsaved) note(c *Client, answer http.Header) {
	query := answer.Get(wire.UnsavedHeader)
	if u == nil || query == "" {
		return
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if len(u.queries) == 0 {
		u.Noticed()
	}
	u.queries, u.asker = append(u.queries, query), c
}

// NoteOwnRotation says that the client's token has been replaced by another. If the answer to that was lost, Await asks
// about every act so far.
func (c *Client) NoteOwnRotation(token string, answerWasLost bool) {
	u := c.unsaved
	if u == nil {
		return
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	credentials := c.credentials
	credentials.Token = token
	u.asker, _ = New(credentials, Options{Revoked: c.revoked}) // c was made of the same
	if answerWasLost {
		u.queries = append(u.queries, "")
	}
}

// ErrUnsaved says that a command has done its work, but that the log backup is not known to have it.
var ErrUnsaved = errors.New("the act is in force, but not yet in the log backup, so a restore could undo it")

// Await succeeds once the log backup has every act that was noted, or is no longer in use.
func (u *Unsaved) Await(ctx context.Context, timeout time.Duration) error {
	u.mu.Lock()
	queries, asker := slices.Clone(u.queries), u.asker
	u.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for _, query := range queries {
		switch err := asker.Call(ctx, http.MethodGet, savedLogPath+"?"+query, nil, nil); {
		case err == nil, wire.IsRefusal(err, wire.NotFound): // a release without the route has no log backup
		case wire.IsRefusal(err, wire.Conflict):
			return err
		case wire.IsFinal(err):
			return fmt.Errorf("%w; this token cannot ask again (%v)\nNext: have another administrator see in \"logitx status\" that the log backup is up to date", ErrUnsaved, err)
		default:
			return fmt.Errorf("%w\nNext: see that \"logitx backup --follow\" is running. It then saves the act, and \"logitx status\" says so. "+
				"To do without a log backup, run \"logitx backup --unfollow\"", ErrUnsaved)
		}
	}
	return nil
}
