package repository

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"filippo.io/age"

	"github.com/stetsync/stet/internal/archive"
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

// intro starts an encrypted file.
const intro = "age-encryption.org/"

// noteType is the type of the stanza, in an encrypted file's header, that holds its note. Whatever decrypts ignores it.
const noteType = "stet-backup"

// WithNote returns recipients that also leave some words in the file which anybody can read. Each must be printable ASCII.
func (r Recipients) WithNote(words ...string) Recipients {
	if len(r) == 0 {
		return nil
	}
	return append(Recipients{noting{r[0], words}}, r[1:]...)
}

type noting struct {
	age.Recipient
	words []string
}

func (n noting) WrapWithLabels(fileKey []byte) (stanzas []*age.Stanza, labels []string, err error) {
	if labelled, ok := n.Recipient.(age.RecipientWithLabels); ok {
		stanzas, labels, err = labelled.WrapWithLabels(fileKey)
	} else {
		stanzas, err = n.Wrap(fileKey)
	}
	return append(stanzas, &age.Stanza{Type: noteType, Args: n.words}), labels, err
}

// ReadNote returns the note of an encrypted file, if it has one. It takes nothing from a file that is not encrypted.
func ReadNote(in *bufio.Reader) (words []string, encrypted bool, err error) {
	if start, err := in.Peek(len(intro)); string(start) != intro {
		return nil, false, ignoreEOF(err)
	}
	lines := bufio.NewScanner(in)
	for lines.Scan() && !strings.HasPrefix(lines.Text(), "---") {
		if note, found := strings.CutPrefix(lines.Text(), "-> "+noteType+" "); found {
			return strings.Fields(note), true, lines.Err() // a failed read may have cut the line short
		}
	}
	return nil, true, lines.Err()
}

func ignoreEOF(err error) error {
	if err == io.EOF {
		return nil
	}
	return err
}

// Decrypt returns a backup's plain bytes. If it is encrypted, that takes the private key in keyFile.
func Decrypt(in io.Reader, keyFile string) (io.Reader, error) {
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
	identities, err := readKeys(keyFile)
	if err != nil {
		return nil, err
	}
	plain, err := age.Decrypt(buffered, identities...)
	if err != nil {
		return nil, fmt.Errorf("the backup cannot be decrypted with %s: %w", keyFile, err)
	}
	return plain, nil
}

func readKeys(keyFile string) ([]age.Identity, error) {
	keys, err := os.Open(keyFile)
	if err != nil {
		return nil, err
	}
	defer keys.Close()
	identities, err := age.ParseIdentities(keys)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", keyFile, err)
	}
	return identities, nil
}

// Lock returns what encrypts an archive to some public keys, or nil if there are none.
func Lock(keys []string) (*archive.Lock, error) {
	recipients, err := ParseRecipients(keys)
	if err != nil || len(recipients) == 0 {
		return nil, err
	}
	id := sha256.Sum256([]byte(strings.Join(slices.Sorted(slices.Values(keys)), "\n")))
	return &archive.Lock{ID: hex.EncodeToString(id[:8]), Keys: keys, Encrypt: func(plain []byte) ([]byte, error) {
		var encrypted bytes.Buffer
		err := recipients.Encrypt(&encrypted, writeAll(plain))
		return encrypted.Bytes(), err
	}}, nil
}

// Unlock returns what decrypts an archive with the private key in a file, or nil if none is named.
func Unlock(keyFile string) (archive.Unlock, error) {
	if keyFile == "" {
		return nil, nil
	}
	identities, err := readKeys(keyFile)
	return func(encrypted []byte) ([]byte, error) {
		plain, err := age.Decrypt(bytes.NewReader(encrypted), identities...)
		if err != nil {
			return nil, fmt.Errorf("the archive cannot be decrypted with %s: %w", keyFile, err)
		}
		return io.ReadAll(plain)
	}, err
}
