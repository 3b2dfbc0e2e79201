package repository

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"filippo.io/age"
)

// Backups are encrypted in the age format (https://age-encryption.org), to public keys. So the machine that makes
// them cannot read them, and the age tool can decrypt one without Stet.

// NewKey returns the text of a file with a new private key, and its public key.
func NewKey() (file, public string, err error) {
	identity, err := age.GenerateX25519Identity()
	if err != nil {
		return "", "", err
	}
	public = identity.Recipient().String()
	return fmt.Sprintf("# public key: %s\n%s\n", public, identity), public, nil
}

// Recipients are the public keys that a backup is encrypted to. Any one of their private keys can read it.
type Recipients []age.Recipient

// ParseRecipients reads public keys, which start with "age1".
func ParseRecipients(keys []string) (Recipients, error) {
	if len(keys) == 0 {
		return nil, nil
	}
	recipients, err := age.ParseRecipients(strings.NewReader(strings.Join(keys, "\n")))
	if err != nil {
		return nil, fmt.Errorf("%w; give a public key, as `stet backup-key` prints", err)
	}
	return recipients, nil
}

// Encrypt writes to out what write writes, encrypted unless there are no recipients.
func (r Recipients) Encrypt(out io.Writer, write func(io.Writer) error) error {
	if len(r) == 0 {
		return write(out)
	}
	sealed, err := age.Encrypt(out, r...)
	if err != nil {
		return err
	}
	if err := write(sealed); err != nil {
		return err
	}
	return sealed.Close()
}

// Decrypt returns a backup's plain bytes. If it is encrypted, that takes the private key in keyFile.
func Decrypt(in io.Reader, keyFile string) (io.Reader, error) {
	const intro = "age-encryption.org/"
	buffered := bufio.NewReader(in)
	start, err := buffered.Peek(len(intro))
	if err != nil && err != io.EOF {
		return nil, err
	}
	if string(start) != intro {
		return buffered, nil
	}
	if keyFile == "" {
		return nil, errors.New("the backup is encrypted; name the file with its private key by --key-file")
	}
	keys, err := os.Open(keyFile)
	if err != nil {
		return nil, err
	}
	defer keys.Close()
	identities, err := age.ParseIdentities(keys)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", keyFile, err)
	}
	plain, err := age.Decrypt(buffered, identities...)
	if err != nil {
		return nil, fmt.Errorf("the backup cannot be decrypted with %s: %w", keyFile, err)
	}
	return plain, nil
}
