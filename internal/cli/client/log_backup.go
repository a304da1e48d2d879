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

const (
	savedLogPath = "/v1/log/saved"
	// allActs is the query that waits for every act so far.
	allActs = ""
)

// ReadLogAt asks one node for the entries after a position or, with none, for the end of its log.
// The node waits a little for more if its audit log has knownActs lines.
func (c *Client) ReadLogAt(ctx context.Context, node int, after *wire.LogPosition, knownActs uint64) (wire.LogBatch, error) {
	path := "/v1/log"
	if after != nil {
		path += fmt.Sprintf("?after=%d&hash=%d&acts=%d", after.Index, after.Hash, knownActs)
	}
	answer, err := c.callAt(ctx, node, http.MethodGet, path, nil)
	if err != nil {
		return wire.LogBatch{}, err
	}
	return wire.ParseLogBatch(answer)
}

// AnnounceLogBackup comes before a follower's full backup. A node that lacks the route is at a level that keeps no such note.
func (c *Client) AnnounceLogBackup(ctx context.Context) error {
	if err := c.Call(ctx, http.MethodPut, "/v1/log/announced", nil, nil); !LacksRoute(err) {
		return err
	}
	return nil
}

// NoteLogSaved tells the cluster how far its log has been saved.
func (c *Client) NoteLogSaved(ctx context.Context, saved wire.SavedLog) error {
	return c.Call(ctx, http.MethodPut, savedLogPath, saved, nil)
}

// StopLogBackup has the cluster confirm acts without a log backup.
func (c *Client) StopLogBackup(ctx context.Context) error {
	return c.Call(ctx, http.MethodDelete, savedLogPath, nil, nil)
}

// Unsaved gathers the evidence that the log backup has a command's acts. It lets the command finish its own work,
// such as putting a new token into its file, and wait for the log backup last. Whoever gives one to a client must call Await.
type Unsaved struct {
	// Noticed is called at the first act that the log backup did not have yet.
	Noticed func()

	mu sync.Mutex
	// queries are those of the requests that wait for such acts, and asker is a client whose token still works.
	queries []string
	asker   *Client
	// isAnswered says that a node has accepted an act. Its answer speaks for all earlier acts too.
	isAnswered bool
}

func (u *Unsaved) askThrough(c *Client) {
	if u == nil {
		return
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.asker = c
}

func (u *Unsaved) note(answer http.Header) {
	query := answer.Get(wire.UnsavedHeader)
	if u == nil || query == "" {
		return
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if len(u.queries) == 0 {
		u.Noticed()
	}
	u.queries = append(u.queries, query)
}

func (u *Unsaved) noteAnswer() {
	if u == nil {
		return
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.isAnswered = true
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
		u.queries = append(u.queries, allActs)
	}
}

// ErrUnsaved says that a command has done its work, but that the log backup is not known to have it.
var ErrUnsaved = errors.New("the act is in force, but not yet in the log backup, so a restore could undo it")

// Await succeeds once a node has said that the log backup has every act that was noted, or that the cluster has none.
// claimsChange says that the command is about to report a change as made. If no node has accepted an act of its own, it has found
// the work done by an earlier run, and so it waits for every act so far.
func (u *Unsaved) Await(ctx context.Context, timeout time.Duration, claimsChange bool) error {
	u.mu.Lock()
	queries, asker := slices.Clone(u.queries), u.asker
	if claimsChange && !u.isAnswered {
		queries = append(queries, allActs)
	}
	u.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for _, query := range queries {
		switch err := asker.Call(ctx, http.MethodGet, savedLogPath+"?"+query, nil, nil); {
		case err == nil:
		case query == allActs && LacksRoute(err): // most nodes run a release from before log backups
		case wire.IsRefusal(err, wire.Conflict):
			return err
		case wire.IsFinal(err):
			return fmt.Errorf("%w; this token cannot ask again (%v)\nNext: have another administrator see in \"logitx status\" that the log backup is up to date", ErrUnsaved, err)
		default:
			return fmt.Errorf("%w\nNext: see that \"logitx backup --follow\" is running, and read its messages. It then saves the act, and \"logitx status\" says so. "+
				"To do without a log backup, run \"logitx backup --unfollow\"", ErrUnsaved)
		}
	}
	return nil
}
