package replica

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/tls"
	"encoding/binary"
	"fmt"
)

const (
	// maxRecordSize is the most plaintext that one tag covers. A record stays in the CPU's cache
	// between the cipher and the system call.
	maxRecordSize = 256 << 10
	tagSize       = 16
	keySize       = 16
	// recordsPerKey keeps each key far below the usage limit of AES-GCM (RFC 8446, section 5.5).
	recordsPerKey = 1 << 18
	keyLabel      = "EXPORTER-sparecast-objects"
)

// The directions of a stream, each with its own keys.
const fromClient, fromServer byte = 0, 1

// recordCipher protects one direction of a stream with AES-128-GCM, in place of the records of TLS,
// which cost three copies of each byte (journal/tls-cost.md). The keys come from the exporter of the
// stream's mutually authenticated handshake (RFC 8446, section 7.5). The nonce is the record's number,
// so a record that was altered, dropped, repeated or reordered ends the stream.
//
// A nil *recordCipher passes the bytes unchanged.
type recordCipher struct {
	state       tls.ConnectionState
	direction   byte
	aead        cipher.AEAD
	recordCount uint64
	nonce       [12]byte
}

func (c *recordCipher) getOverhead() int {
	if c == nil {
		return 0
	}
	return tagSize
}

// getSealedSize returns the bytes that a payload takes on the wire.
func (c *recordCipher) getSealedSize(size int) int {
	return size + (size+maxRecordSize-1)/maxRecordSize*c.getOverhead()
}

func (c *recordCipher) beginRecord() error {
	if c.recordCount%recordsPerKey == 0 {
		key, err := c.state.ExportKeyingMaterial(keyLabel, binary.BigEndian.AppendUint64([]byte{c.direction}, c.recordCount), keySize)
		var block cipher.Block
		if err == nil {
			block, err = aes.NewCipher(key)
		}
		if err == nil {
			c.aead, err = cipher.NewGCM(block)
		}
		if err != nil {
			return fmt.Errorf("derive the key for record %d: %w", c.recordCount, err)
		}
	}
	binary.BigEndian.PutUint64(c.nonce[4:], c.recordCount)
	c.recordCount++
	return nil
}

// sealRecord appends the next record to output.
func (c *recordCipher) sealRecord(output, plaintext []byte) ([]byte, error) {
	if c == nil {
		return append(output, plaintext...), nil
	}
	if err := c.beginRecord(); err != nil {
		return nil, err
	}
	return c.aead.Seal(output, c.nonce[:], plaintext, nil), nil
}

// openRecord verifies the next record, and decrypts it in place.
func (c *recordCipher) openRecord(record []byte) ([]byte, error) {
	if c == nil {
		return record, nil
	}
	if err := c.beginRecord(); err != nil {
		return nil, err
	}
	return c.aead.Open(record[:0], c.nonce[:], record, nil)
}
