package config

import "crypto/sha256"

// BootID changes whenever the machine starts. Only Linux and Apple's systems have one.
func BootID() (_ [16]byte, known bool) {
	name, err := bootName()
	digest := sha256.Sum256(name)
	return [16]byte(digest[:]), err == nil
}
