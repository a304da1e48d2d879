package judge

import "github.com/lanternway/logitx/test/crosscheck/record"

type form struct {
	status int
	final  bool
}

// forms is the table of refusals in docs/reference/api.md, as far as the load can meet them.
var forms = map[string]form{
	"": {}, record.Silent: {}, record.NotModified: {},
	"stale": {409, true}, "superseded": {409, true}, "conflict": {409, true}, "withdrawn": {403, false}, "too_old": {410, true},
	"future_generation": {409, false}, "not_received": {404, false}, "no_version": {404, true},
	"wrong_shape": {400, true}, "bad_checksum": {400, false}, "cut_stream": {400, false}, "bad_token": {401, true},
	"overloaded": {429, false}, "over_quota": {429, false}, "no_quorum": {503, false}, "catching_up": {503, false}, "disk_full": {503, false}, "unavailable": {503, false},
}

func (v *Verdict) checkForm(op *record.Op) {
	want, known := forms[op.Reason]
	if op.Kind == record.ReceiptStatus && op.Sequel > 0 && op.Reason == "not_found" { // only a receipt that was given up or renumbered passes the other rules so
		want, known = form{404, true}, true
	}
	v.expect(known && want == form{op.Status, op.Final}, "API answers have the documented form", op, "")
}

func (v *Verdict) checkTokens(ops []*record.Op) {
	revoking := map[string]float64{}
	for _, op := range ops {
		if op.Kind == record.Revoke {
			revoking[op.ID] = op.Start
		}
	}
	for _, op := range ops {
		if t, ok := revoking[op.ID]; !op.Answered() || op.Kind == record.Enrolled && ok && t < op.End {
			continue
		}
		if op.Kind == record.Revoked {
			v.expect(op.Reason == "bad_token", "API a revoked or replaced token works on no node", op, "")
		} else {
			v.expect(op.Reason != "bad_token", "API a valid token is never turned away", op, "")
		}
	}
}
