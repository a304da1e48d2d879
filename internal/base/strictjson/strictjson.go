// Package strictjson decodes JSON that the reader must understand in full.
//
// Commands, memberships and saved rows may have been written by a later release. A node that skipped a field that it
// does not know would go on with a state that differs from the other nodes' states, so it has to stop instead.
package strictjson

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
)

// ErrNotUnderstood is wrapped by every error of Unmarshal.
var ErrNotUnderstood = errors.New("this release does not fully understand it; if a later release wrote it, run that release")

// Unmarshal is json.Unmarshal, except that it refuses a field that v does not have.
func Unmarshal(data []byte, v any) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(v); err != nil {
		return fmt.Errorf("%w (%v)", ErrNotUnderstood, err)
	}
	if _, err := decoder.Token(); err != io.EOF {
		return fmt.Errorf("%w (more follows the value)", ErrNotUnderstood)
	}
	return nil
}
