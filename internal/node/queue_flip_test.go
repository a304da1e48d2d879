package node_test

import (
	"testing"

	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/wire"
)

func TestAnUploadThatChangesWhileItWaitsForItsBatchCanBeSentAgain(t *testing.T) {
	c := newCrowd(startCluster(t, 1)[0], 1, 1, oneValue)
	send := func(flip byte) answer {
		answers, u, content := make(answerChannel, 1), new(node.Upload), c.contentOf(7)
		u.Init(c.sites[0], c.shape.Classes, wire.Frame{Revision: 1, Content: content}, answers)
		content[len(content)-1] ^= flip
		c.Submit(u)
		return <-answers
	}
	if a := send(4); a.refusal == nil || a.refusal.Final {
		t.Fatalf("the changed upload got version %d, refusal %v", a.version, a.refusal)
	}
	if a := send(0); a.refusal != nil {
		t.Fatalf("its retry was refused: %v", a.refusal)
	}
}
