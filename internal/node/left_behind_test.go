package node

import (
	"errors"
	"io"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/logitx/internal/base/panics"
)

func TestAStreamIsGivenUpOnlyIfItsDiskStaysHung(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		hangsFrom := began.Add(time.Minute)
		// Until then the disk is only crowded: a read takes too long now and then.
		hung := &hungReads{shouldLeave: func() bool { return time.Now().After(hangsFrom) || time.Since(began)%requestTimeout != 0 }}
		source, disk := io.Pipe()
		defer source.Close()
		time.AfterFunc(time.Until(hangsFrom), func() { _, _ = disk.Write([]byte("rows")) })
		got, err := io.ReadAll(&promptReader{from: source, hung: hung})
		if waited := time.Since(hangsFrom); string(got) != "rows" || !errors.Is(err, errReadHangs) || waited != requestTimeout {
			t.Errorf("the stream gave %q, and %v later it ended with %v", got, waited, err)
		}
	})
}

func TestAPanicOfWorkThatWasLeftBehindIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hung := &hungReads{shouldLeave: func() bool { return true }, panics: panics.NewCatcher(slog.New(slog.DiscardHandler))}
		disk := make(chan struct{})
		_, err := unlessReadHangs(hung, func() (int, error) {
			<-disk
			panic("a bug")
		})
		close(disk)
		synctest.Wait()
		if count, _ := hung.panics.Caught(); !errors.Is(err, errReadHangs) || count != 1 {
			t.Errorf("the request got %v, and %d panics were reported", err, count)
		}
	})
}
