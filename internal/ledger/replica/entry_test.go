package replica

import (
	"bytes"
	"errors"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/lanternway/logitx/internal/base/strictjson"
)

func TestAMembershipThatIsNotFullyUnderstoodStopsTheNode(t *testing.T) {
	change := &pb.ConfChangeV2{Context: []byte(`{"Epoch":1,"Members":[{"Name":"a","Votes":2}]}`)}
	for name, entry := range map[string]*pb.Entry{
		"an unknown field": {Type: pb.EntryConfChangeV2.Enum(), Data: must(proto.Marshal(change))},
		"an unknown type":  {Type: pb.EntryConfChange.Enum()},
	} {
		t.Run(name, func(t *testing.T) {
			defer func() {
				if err, _ := recover().(error); !errors.Is(err, strictjson.ErrNotUnderstood) {
					t.Errorf("got the error %v", err)
				}
			}()
			MembershipOf(entry)
		})
	}
}

func TestAMarkThatIsNotFullyUnderstoodIsRefused(t *testing.T) {
	encoded := bytes.Replace(Origin().Encode(), []byte(`"Epoch"`), []byte(`"Quorum":2,"Epoch"`), 1)
	if _, err := DecodeMark(1, encoded); !errors.Is(err, strictjson.ErrNotUnderstood) {
		t.Errorf("got the error %v", err)
	}
}
