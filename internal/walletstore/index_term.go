package walletstore

import (
	"slices"
	"strings"

	"example.com/lodestone/internal/protocol/coin"
)

// The index terms that take no argument. The first byte of a term is part of the stored format.
const (
	termAddressed    = "a"
	termOpen         = "o"
	termTemporaryKey = "t"
	termUnreported   = "u"
)

// creditBlockSize is the number of consecutive coin IDs that share a credit term. It is part of the stored format.
const creditBlockSize = 64

func buildKeyTerm(key string) string { return "k" + key }

func buildRequestTerm(kind OperationKind, digest []byte) string {
	return string(append([]byte{'r', byte(kind)}, digest...))
}

func buildFirstCoinTerm(kind OperationKind, version coin.Version) string {
	return string(appendVersion([]byte{'c', byte(kind)}, version))
}

// listCreditTerms returns the distinct terms of the operations that may have credited a spend of versions.
func listCreditTerms(versions []coin.Version) (terms []string) {
	isListed := map[coin.Version]bool{}
	for _, version := range versions {
		if version.Coin /= creditBlockSize; !isListed[version] {
			terms, isListed[version] = append(terms, string(appendVersion([]byte{'v'}, version))), true
		}
	}
	return terms
}

// listTerms returns the terms under which the index finds o.
func listTerms(o *Operation) []string {
	if o.Kind != KindReceive && o.Kind != KindCancel && o.Kind != KindRestore {
		return listHeadTerms(o)
	}
	versions := make([]coin.Version, len(o.Coins))
	for index := range versions {
		versions[index] = o.GetSpentVersion(index)
	}
	return append(listHeadTerms(o), listCreditTerms(versions)...)
}

// listHeadTerms returns listTerms without the credit terms, which are many and never change.
func listHeadTerms(o *Operation) (terms []string) {
	if o.IsOpen() {
		terms = append(terms, termOpen)
	}
	if o.IsAddressed() && o.IsOpen() {
		terms = append(terms, termAddressed)
	}
	if o.IsUnreported() {
		terms = append(terms, termUnreported)
	}
	if o.HasAutomaticKey() {
		terms = append(terms, buildRequestTerm(o.Kind, o.RequestDigest))
	}
	if o.Key != "" {
		terms = append(terms, buildKeyTerm(o.Key))
	}
	if strings.HasPrefix(o.Key, TemporaryKeyPrefix) {
		terms = append(terms, termTemporaryKey)
	}
	if len(o.Coins) > 0 && o.Kind == KindSend {
		terms = append(terms, buildFirstCoinTerm(o.Kind, o.Coins[0].Version))
	}
	return terms
}

// VisitCredits implements operation.Storage. visit must not call s.
func (s *Store) VisitCredits(versions []coin.Version, visit func(*Operation)) error {
	return s.view(func(t transaction) error {
		var ids []uint64
		for _, term := range listCreditTerms(versions) {
			ids = append(ids, t.listIndexedIDs(s.number, term)...)
		}
		slices.Sort(ids)
		for _, id := range slices.Compact(ids) {
			operation, err := t.readOperation(s.number, id)
			if err != nil {
				return err
			}
			visit(operation)
		}
		return nil
	})
}
