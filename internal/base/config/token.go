package config

import (
	"crypto/sha256"
	"fmt"
	"os"
)

const tokenSuffix = "-token." + lockSuffix // so that Erase takes it with the locks

// BootID changes whenever the machine starts. Only Linux and Apple's systems have one.
func BootID() (_ [16]byte, known bool) {
	name, err := bootName()
	digest := sha256.Sum256(name)
	return [16]byte(digest[:]), err == nil
}

// Token is an empty hidden file that only one process can take. It outlasts a kill and needs no sync,
// since one that a power cut brings back no longer counts. Without a BootID, none can be put.
type Token struct{ path string }

// TokenOf returns the token of that name beside the file at target.
func TokenOf(target, name string) Token {
	boot, known := BootID()
	if !known {
		return Token{}
	}
	digest := sha256.Sum256(append(boot[:], name...))
	return Token{Hidden(target, fmt.Sprintf("%x%s", digest[:8], tokenSuffix))}
}

// Put reports whether the token is there now.
func (t Token) Put() bool { return os.WriteFile(t.path, nil, 0o600) == nil }

// Take reports whether this call has removed it.
func (t Token) Take() bool { return os.Remove(t.path) == nil }

// DropTokens removes all those beside the file at target, as far as it can.
func DropTokens(target string) { _ = wipeHidden(target, tokenSuffix) }
