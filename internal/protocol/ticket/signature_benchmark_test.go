package ticket

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"testing"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

// These benchmarks compare the signature options of journal/ticket-signature.md.
// One operation is all signature work for one ticket, on its issuer and its target.

// hashClaims returns the digest of a two-coin ticket that differs for each index.
func hashClaims(index int) Digest {
	record := quorum.Record{Generation: coin.Generation(index)}
	return make(Claims, 0, 64).Add(1, record).Add(2, record).Sum()
}

// The issuer signs, the target verifies, and the issuer verifies again, as servers do.
func BenchmarkPairwiseMAC(b *testing.B) {
	key := goldenContent.newKey()
	for index := 0; b.Loop(); index++ {
		mac := key.SignTicket(9, 120, hashClaims(index))
		for range 2 {
			if !key.verifyTicket(9, 120, hashClaims(index), mac) {
				b.Fatal("a valid MAC was refused")
			}
		}
	}
}

// The issuer signs and the target verifies. The issuer relies on that verification.
func BenchmarkEd25519PerTicket(b *testing.B) {
	privateKey := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	publicKey := privateKey.Public().(ed25519.PublicKey)
	for index := 0; b.Loop(); index++ {
		issued, received := hashClaims(index), hashClaims(index)
		if !ed25519.Verify(publicKey, received[:], ed25519.Sign(privateKey, issued[:])) {
			b.Fatal("a valid signature was refused")
		}
	}
}

// The target verifies each root once and each ticket's path, which is the best case.
func BenchmarkEd25519PerMerkleBatch(b *testing.B) {
	privateKey := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	publicKey := privateKey.Public().(ed25519.PublicKey)
	hashPair := func(left, right Digest) Digest {
		copy(left[16:], right[:16])
		return sha256.Sum256(left[:])
	}
	for _, batchSize := range []int{16, 64, 256} {
		b.Run(fmt.Sprint(batchSize), func(b *testing.B) {
			nodes := make([]Digest, 2*batchSize)
			for index := 0; b.Loop(); index++ {
				if index%batchSize == 0 {
					for leaf := range batchSize {
						nodes[batchSize+leaf] = hashClaims(index + leaf)
					}
					for node := batchSize - 1; node >= 1; node-- {
						nodes[node] = hashPair(nodes[2*node], nodes[2*node+1])
					}
					if !ed25519.Verify(publicKey, nodes[1][:], ed25519.Sign(privateKey, nodes[1][:])) {
						b.Fatal("a valid signature was refused")
					}
				}
				digest := hashClaims(index)
				for node := batchSize + index%batchSize; node > 1; node /= 2 {
					if node%2 == 0 {
						digest = hashPair(digest, nodes[node+1])
					} else {
						digest = hashPair(nodes[node-1], digest)
					}
				}
				if digest != nodes[1] {
					b.Fatal("a valid path was refused")
				}
			}
		})
	}
}
