package monitor

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
)

const (
	// coinListsPath ends in the version of the format: the two bitmaps of a
	// coinLists, in order, each in the portable Roaring serialization.
	coinListsPath    = "/coin-lists.v1"
	maxCoinListsSize = 64 << 20
	// costFactor limits scans, and comparisons of their results, to a twentieth of one core.
	costFactor = 20
	// coinListsByteRate limits how fast new lists are produced, and so what each reader downloads, in bytes a second.
	coinListsByteRate = 1 << 20
)

// CoinScanner is the part of a server's store that reads coins. *store.Store implements it.
type CoinScanner interface {
	Get(id coin.ID) replica.State
	VisitFracturedAndFenced(visit func(first coin.ID, fractured, fenced []uint64))
}

// coinLists holds the IDs of one server's fractured and fenced coins, and nothing else about them.
type coinLists struct {
	fractured, fenced *roaring.Bitmap
	eTag              string
}

func encodeCoinLists(scanner CoinScanner) []byte {
	var parts [2][]*roaring.Bitmap
	scanner.VisitFracturedAndFenced(func(first coin.ID, fractured, fenced []uint64) {
		for index, words := range [][]uint64{fractured, fenced} {
			part := roaring.FromDense(words, true)
			part.RunOptimize()
			parts[index] = append(parts[index], roaring.AddOffset(part, uint32(first)))
		}
	})
	var encoded bytes.Buffer
	for _, list := range parts {
		_, _ = roaring.ParOr(1, list...).WriteTo(&encoded) // A bytes.Buffer accepts every write.
	}
	return encoded.Bytes()
}

// coinListsHandler scans the store only when asked.
type coinListsHandler struct {
	source Source
	lists  cachedResponse[encodedCoinLists]
}

type encodedCoinLists struct {
	content []byte
	eTag    string
}

func (h *coinListsHandler) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	scanner := h.source.GetCoinScanner()
	if scanner == nil {
		http.Error(response, "the server is not serving", http.StatusServiceUnavailable)
		return
	}
	lists := h.lists.get(func() (encodedCoinLists, time.Duration) {
		start := time.Now()
		content := encodeCoinLists(scanner)
		encoded := encodedCoinLists{content, fmt.Sprintf(`"%x"`, sha256.Sum256(content))}
		return encoded, max(costFactor*time.Since(start), time.Duration(len(content))*time.Second/coinListsByteRate)
	})
	response.Header().Set("Content-Type", "application/octet-stream")
	response.Header().Set("ETag", lists.eTag)
	http.ServeContent(response, request, "", time.Time{}, bytes.NewReader(lists.content))
}

// fetchCoinLists returns the lists of the server at address. They are known, without a download, if those are current.
func fetchCoinLists(ctx context.Context, address string, known coinLists) (coinLists, error) {
	lists := known
	err := fetchResource(ctx, address, coinListsPath, known.eTag, func(response *http.Response) error {
		lists = coinLists{roaring.New(), roaring.New(), response.Header.Get("ETag")}
		body := bufio.NewReader(io.LimitReader(response.Body, maxCoinListsSize))
		for _, list := range []*roaring.Bitmap{lists.fractured, lists.fenced} {
			if _, err := list.ReadFrom(body); err != nil {
				return err
			}
			if err := list.Validate(); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return coinLists{}, err
	}
	return lists, nil
}
