package config

import (
	"crypto/hmac"
	"crypto/sha256"

	"github.com/lanternway/logitx/internal/wire"
)

// OverrideProof shows the node that the holder of a token also has the node's file. It is made with the node's own
// key, so no other node's file gives it, and it is of no use with another token.
func (n *Node) OverrideProof(tokenHash wire.Digest) wire.Digest {
	key := n.Peer.Key
	if now, err := n.Reread(); err == nil { // the key may have been renewed since the file was loaded
		key = now.Peer.Key
	}
	mac := hmac.New(sha256.New, []byte(key))
	mac.Write([]byte("override"))
	mac.Write(tokenHash[:])
	return wire.Digest(mac.Sum(nil))
}

// NamesToken says whether the node's file, as it is now, has a token as the administrator's.
func (n *Node) NamesToken(tokenHash wire.Digest) bool {
	now, err := n.Reread()
	return err == nil && now.AdminTokenHash == tokenHash
}
