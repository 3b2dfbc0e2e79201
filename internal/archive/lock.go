package archive

import (
	"crypto/aes"
	"crypto/cipher"
	"errors"
)

// A Lock encrypts an archive to public keys, so that the cluster cannot read back the records that it has uploaded.
type Lock struct {
	ID      string // tells these keys from others
	Encrypt func(plain []byte) ([]byte, error)
	Keys    []string
}

// Unlock undoes a Lock, with a private key.
type Unlock func(encrypted []byte) ([]byte, error)

var errNoLock = errors.New("the archive is encrypted, but this node has no --archive-encrypt-to")

// An indexKey encrypts the index of a locked archive, which has manuscripts' names. A shipper must read its predecessor's, so
// the key is in the store. For a restore it is in each manifest, under the Lock. With no Lock it is nil, and changes nothing.
type indexKey []byte

const indexKeyBytes = 32

func (k indexKey) cipher() cipher.AEAD {
	block, err := aes.NewCipher(k)
	if err != nil {
		panic(err) // its length has been checked
	}
	aead, err := cipher.NewGCMWithRandomNonce(block)
	if err != nil {
		panic(err)
	}
	return aead
}

func (k indexKey) encrypt(plain []byte) []byte {
	if k == nil {
		return plain
	}
	return k.cipher().Seal(nil, nil, plain, nil)
}

func (k indexKey) decrypt(data []byte) ([]byte, error) {
	if k == nil {
		return data, nil
	}
	return k.cipher().Open(nil, nil, data, nil)
}
