package encryption

import (
	"bytes"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/testkit"
)

func TestOnlyAnInboxsOwnLivePrekeyIsUsed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		identity := keys.Generate()
		server, _ := newServer(t, identity)
		other, _ := newServer(t, keys.Generate())
		first, foreign := testkit.Must(server.Prekey()), testkit.Must(other.Prekey())
		time.Sleep(prekeyOffered)
		second, id := testkit.Must(server.Prekey()), identity.ID()
		forged := slices.Concat(foreign[:1], id[:], foreign[1+len(id):])
		if found := PrekeyFor([][]byte{nil, forged, second[:100], second, first, foreign}, id, "", time.Now()); !bytes.Equal(found.encoded, second) {
			t.Error("the newest was not chosen")
		}
		if PrekeyFor([][]byte{forged, foreign}, id, "", time.Now()) != nil || PrekeyFor([][]byte{second}, id, "", time.Now().Add(-2*prekeySkew)) != nil {
			t.Error("a forged or postdated prekey was chosen")
		}
		time.Sleep(PrekeyLifetime - prekeyOffered)
		synctest.Wait()
		if PrekeyFor([][]byte{first}, id, "", time.Now()) != nil || len(server.prekeys.held) != 1 {
			t.Error("a prekey outlived its lifetime")
		}
	})
}

func FuzzParsePrekey(f *testing.F) {
	identity, now := keys.FromSeed([32]byte{1}), time.Unix(0, 0)
	genuine := signPrekey(identity, now.Add(time.Hour), make([]byte, prekeyPublicSize), "one.test:1")
	f.Add(genuine)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if found := PrekeyFor([][]byte{encoded}, identity.ID(), "one.test:1", now) != nil; found != bytes.Equal(encoded, genuine) {
			t.Errorf("found: %v", found)
		}
	})
}
