package walletformat

import (
	"iter"

	"golang.org/x/text/unicode/norm"

	"example.com/lodestone/internal/treefile"
)

// NormalizePassphrase returns passphrase as releases up to v0.3.0 used it: in NFC, with any line ends.
func NormalizePassphrase(passphrase string) string { return norm.NFC.String(passphrase) }

// ParseUncompressedBackup returns the records in content, the part of a backup of version 1 after its fleet file.
func (r *Reader) ParseUncompressedBackup(content []byte) (Records, error) {
	state := newLogState(r)
	if err := state.replay(&fieldReader{data: content}); err != nil {
		return nil, err
	}
	return state.listRecords(), nil
}

// ParseBackupStream returns the records of a backup of version 2 or 3, whose gzip stream has encodedRecords.
func (r *Reader) ParseBackupStream(encodedRecords iter.Seq2[[]byte, error]) Records {
	return r.correctRecords(func(yield func(Record, error) bool) {
		for encoded, err := range encodedRecords {
			var record Record
			if err == nil {
				record, err = r.parseRecord(&fieldReader{data: encoded})
			}
			if !yield(record, err) || err != nil {
				return
			}
		}
	})
}

func (r *Reader) parseRecord(fields *fieldReader) (record Record, err error) {
	switch fields.takeByte() {
	case recordWallet:
		record.Identity = fields.takeIdentity()
	case recordEntry:
		record.Entry = r.takeEntry(fields)
	case recordOperation:
		record.Operation = r.takeOperation(fields)
	case recordLostKeys:
		record.LostKeys = fields.takeBytes()
		if len(record.LostKeys) < len(treefile.Tag{}) {
			fields.fail()
		}
	default:
		fields.fail()
	}
	if err := fields.finish(); err != nil {
		return Record{}, err
	}
	return record, nil
}
