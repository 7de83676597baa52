package serverdir

import (
	"bytes"
	"fmt"
	"os"

	"example.com/lodestone/fleet"
)

const signatureRecordFormat = "signed-%d.toml"

func isSignatureName(name string) bool {
	var sequence int
	_, err := fmt.Sscanf(name, signatureRecordFormat, &sequence)
	return err == nil && name == fmt.Sprintf(signatureRecordFormat, sequence)
}

// AddSignature durably records the signed proposal, which may be published only afterwards.
// It returns an error wrapping fleet.ErrFork if there is a record of another proposal with that sequence number.
func (r Records) AddSignature(proposal *fleet.Succession) error {
	name := fmt.Sprintf(signatureRecordFormat, proposal.GetSequence())
	return r.writeRecord(name, proposal.Encode(), func(path string) error {
		earlier, err := fleet.LoadSuccession(path)
		//safeguard:false succession-one-signature-for-each-sequence-number earlier
		if err == nil && earlier.GetFingerprint() != proposal.GetFingerprint() {
			return fmt.Errorf("%w: %s shows that this key has signed %s with fingerprint %s; finish that one first",
				fleet.ErrFork, path, earlier, earlier.GetFingerprint())
		}
		return err
	})
}

// Document is a public file of package fleet.
type Document interface {
	Encode() []byte
	Save(path string) error
}

// SaveOnce writes document to a new file at path, unless path already has that content.
func SaveOnce(path string, document Document) error {
	if existing, _ := os.ReadFile(path); bytes.Equal(existing, document.Encode()) {
		return nil
	}
	return document.Save(path)
}
