package wire

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"time"
)

// RequestHeader has a random number, above 0, that an administrator sends with every copy of one request.
// The cluster carries out only the first copy that reaches it, and gives the others the same answer.
const RequestHeader = "Logitx-Request"

// RequestFor gives a number for RequestHeader that follows from a digest.
func RequestFor(d Digest) uint64 { return binary.LittleEndian.Uint64(d[:]) | 1 }

// AfterHeader has the CommandPoint that an administrator had seen when it sent a command. The cluster refuses the command if
// another about the same thing has been decided since. So a command whose sender has given up undoes no later one.
const AfterHeader = "Logitx-After"

// InsistHeader has the clock_ms of a refusal as Overtaken. For a few seconds from then, a command that ends a token
// is carried out whatever has overtaken it. Otherwise the token's holder could overtake every try.
const InsistHeader = "Logitx-Insist"

// SignatureHeader has the consent of the cluster's authority to a change of nodes, an override or a recovery.
// It is a serial, a dot, and a signature over the serial and a SignedRequest. The serial is the highest
// succession that the authority knows of, and the ledger numbers the change above it.
const SignatureHeader = "Logitx-Signature"

// SignedRequest is what a signature of the authority is good for.
type SignedRequest struct {
	// Path has no query.
	Method, Path string
	TokenHash    Digest
	// Rest has the query, the headers that order a command, and the hash of the body.
	Rest string
}

// WholeRequest is what a SignatureHeader covers: everything in a request by which a node acts.
func WholeRequest(r *http.Request, token string, body []byte) SignedRequest {
	rest := fmt.Sprintf("\n%s\n%s\n%s\n%s\n%x", r.URL.RawQuery, r.Header.Get(RequestHeader), r.Header.Get(AfterHeader), r.Header.Get(InsistHeader), sha256.Sum256(body))
	return SignedRequest{Method: r.Method, Path: r.URL.EscapedPath(), TokenHash: HashToken(token), Rest: rest}
}

// CommandPoint is a place in the order of the administrator's commands.
type CommandPoint struct {
	Incarnation uint32 `json:"history"`
	// Commands counts those that have been decided, whether or not they changed anything.
	Commands uint64 `json:"commands"`
}

func (p CommandPoint) String() string { return fmt.Sprintf("%d.%d", p.Incarnation, p.Commands) }

// ParseCommandPoint is the inverse of String.
func ParseCommandPoint(text string) (*CommandPoint, error) {
	first, second, _ := strings.Cut(text, ".")
	incarnation, incarnationErr := strconv.ParseUint(first, 10, 32)
	commands, commandsErr := strconv.ParseUint(second, 10, 64)
	if incarnationErr != nil || commandsErr != nil {
		return nil, Refuse(Malformed, "%s must be a history and a count of commands, such as 1.27", AfterHeader)
	}
	return &CommandPoint{Incarnation: uint32(incarnation), Commands: commands}, nil
}

// Placement says where a node is to be. Repeating the same request is harmless.
type Placement struct {
	// Peer is host:port, for other nodes, and Public is https://host:port.
	Peer   string `json:"peer"`
	Public string `json:"public"`
	// Zone is the one that a new node joins, in a cluster that has zones.
	Zone string `json:"zone,omitempty"`
	// Replace gives the name of an existing node to a new machine.
	Replace bool `json:"replace,omitempty"`
	// Succession is that of the old machine's certificate, if the caller has its file.
	// A replacement revokes it, whichever incarnation has issued it.
	Succession uint64 `json:"succession,omitzero"`
	// Epoch, unless 0, is that of the membership which the caller has seen. It travels in the query, which level 0 ignores.
	Epoch uint64 `json:"-"`
}

// NewZones gives zones to a cluster that has none. Repeating the same request is harmless.
type NewZones struct {
	// ZoneOf has a different zone for each member's name.
	ZoneOf map[string]string `json:"zone_of"`
}

// Layout says which nodes hold which shards. It is advice: any node takes any request.
type Layout struct {
	// Epoch is higher in a later layout.
	Epoch uint64 `json:"epoch"`
	// Zones is empty if every node holds every shard.
	Zones []Zone `json:"zones"`
}

// Zone is some nodes that between them hold every shard once.
type Zone struct {
	Name      string   `json:"name"`
	Addresses []string `json:"addresses"`
	// Partitions has indexes into Addresses. The one for a shard is at its number modulo the length.
	Partitions []int `json:"slices"`
}

// EpochBits is how many of a succession's low bits hold an epoch of the membership.
const EpochBits = 21

// FirstSuccessionIn is below every succession since the override that began an incarnation, and above those from before it.
func FirstSuccessionIn(incarnation uint32) uint64 { return uint64(incarnation) << EpochBits }

// SuccessionLimit is above every succession that a request may name, or that the authority signs on a node's word.
//
// Nodes that do not lie give only numbers below 2^52. A fixed limit could be reached by one request or one lie, and no machine could
// be ended after that. So it rises every second by as much as one change of nodes can add, and stays below 2^53.
func SuccessionLimit(now time.Time) uint64 {
	const fixed, perSecond = 1 << 52, 1 << EpochBits
	if second, ok := IncarnationAt(now, 0); ok {
		return fixed + uint64(second)*perSecond
	}
	return fixed
}

// Retirements answers a change of nodes.
type Retirements struct {
	// Retired has the names of machines that were removed or replaced. A certificate for such
	// a name counts only if its succession is at least this number, so a new machine is given exactly that.
	Retired map[string]uint64 `json:"retired"`
	// Survivors has the voters of a cluster that has been overridden, or has removed the survivor of an override, with a succession
	// that no rival incarnation has retired by now. A node of such an incarnation takes their word only from a certificate that carries it.
	Survivors map[string]uint64 `json:"survivors,omitempty"`
}

// Override asks one node to go on without a lost majority. Unless confirmed, it only asks what that would mean.
type Override struct {
	Confirm bool `json:"confirm"`
	// Proof shows that the caller has that node's file. An override is not carried out without it.
	Proof Digest `json:"proof,omitzero"`
	// After is an incarnation that the caller knows to have begun. The override is numbered above it.
	After uint32 `json:"after,omitzero"`
	// Revocations, if given, are put in force by the override itself.
	Revocations *Revocations `json:"revocations,omitempty"`
}

// OverridePlan answers an Override.
type OverridePlan struct {
	Node     string `json:"node"`
	Possible bool   `json:"possible"`
	// Detail says what may be lost, or why it is not possible.
	Detail string `json:"detail"`
	// LiveUploads counts the receipts that the node's ledger lists. LostUploads counts those of them whose
	// content is on no node that answers, and that would therefore be declared lost.
	LiveUploads int `json:"live_uploads"`
	LostUploads int `json:"lost_uploads"`
	// Incarnation is the one that the override has begun, if it was confirmed.
	// If none is possible, it is that of the override at this node by which it serves, if any.
	Incarnation uint32 `json:"history,omitzero"`
}

// IncarnationSpread is the range of the random step that numbers an incarnation when the clock cannot.
const IncarnationSpread = 1 << 10

// IncarnationAfter numbers the incarnation that follows highest: by the clock if that fits, and otherwise by a step.
// The step is random, because a fixed one would give the same number to all clusters that go on from the same files.
func IncarnationAfter(highest uint32, now time.Time) (incarnation uint32, clockFits bool) {
	if incarnation, clockFits = IncarnationAt(now, highest); clockFits && HasRoomAfter(incarnation) {
		return incarnation, true
	}
	return highest + 1 + rand.Uint32N(IncarnationSpread), false
}

// HasRoomAfter is false of a number so high that no clock can have given it, and that leaves no room for a step.
func HasRoomAfter(incarnation uint32) bool { return incarnation < 1<<31-4*IncarnationSpread }

// IncarnationAt numbers an incarnation by the second at which it is declared. Nothing on a disk or in a backup can tell how
// often it has been gone on from before, and a note kept elsewhere may be lost in the same disaster. A clock can.
// The clock is wrong if that number is not above the earlier incarnation's.
func IncarnationAt(now time.Time, earlier uint32) (incarnation uint32, ok bool) {
	seconds := int64(now.Sub(time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)) / time.Second)
	return uint32(seconds), seconds > int64(earlier) && seconds < 1<<31
}
