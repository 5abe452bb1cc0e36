package main

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha1"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"

	"lanternpost/lab/scenario"
)

var certificateFingerprint = regexp.MustCompile(`(?m)^fingerprint ([0-9A-F]{40})$`)

// makeKeys makes the identities that other nodes' configuration must name.
// Tor makes the rest when it starts.
func (n *network) makeKeys(d *node) error {
	if err := os.MkdirAll(d.path("keys"), 0o700); err != nil {
		return err
	}
	key, err := rsa.GenerateKey(rand.Reader, 1024) // the size that Tor's protocol fixes
	if err != nil {
		return err
	}
	d.fingerprint = fmt.Sprintf("%X", sha1.Sum(x509.MarshalPKCS1PublicKey(&key.PublicKey)))
	encoded := pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)})
	if err := os.WriteFile(d.path("keys/secret_id_key"), encoded, 0o600); err != nil {
		return err
	}
	if d.Kind == scenario.Authority {
		return n.makeAuthorityKeys(d)
	}
	return nil
}

func (n *network) makeAuthorityKeys(d *node) error {
	cmd := exec.Command(filepath.Join(n.binDir, "tor-gencert"), "--create-identity-key", "--passphrase-fd", "0",
		"-a", fmt.Sprintf("%s:%d", d.Address, dirPort))
	cmd.Dir, cmd.Stdin = d.path("keys"), strings.NewReader("\n")
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("tor-gencert: %w: %s", err, out)
	}
	certificate, err := os.ReadFile(d.path("keys/authority_certificate"))
	if err != nil {
		return err
	}
	match := certificateFingerprint.FindSubmatch(certificate)
	if match == nil {
		return errors.New("the authority certificate has no fingerprint")
	}
	d.v3Identity = string(match[1])
	return nil
}
