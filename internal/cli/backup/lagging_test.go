package backup

import (
	"bytes"
	"testing"
)

type largestWrite struct {
	bytes.Buffer
	most int
}

func (w *largestWrite) Write(b []byte) (int, error) {
	w.most = max(w.most, len(b))
	return w.Buffer.Write(b)
}

func TestAStreamPassesOnNoMoreAtOnceThanItHasRead(t *testing.T) {
	const readBytes = 32 << 10
	var pipe largestWrite
	var all []byte
	w := laggingWriter{to: &pipe}
	for i := range 200 {
		read := bytes.Repeat([]byte{byte(i)}, readBytes)
		all = append(all, read...)
		if _, err := w.Write(read); err != nil {
			t.Fatal(err)
		}
	}
	if pipe.most != readBytes || len(w.held) < heldBytes || !bytes.Equal(append(pipe.Bytes(), w.held...), all) {
		t.Errorf("the largest write had %d bytes, %d were passed on and %d are held", pipe.most, pipe.Len(), len(w.held))
	}
}
