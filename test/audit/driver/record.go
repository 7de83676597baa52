//go:build linux

package main

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"sync"
	"time"
)

type object = map[string]any

var (
	startTime        = time.Now()
	recordMutex      sync.Mutex
	recordFile       *os.File
	recordedPayments sync.Map
)

func getTime() float64 { return time.Since(startTime).Seconds() }

// writeEntry appends entry to the record, and sets its end time unless it has one.
func writeEntry(kind string, entry object) {
	entry["kind"] = kind
	if entry["end"] == nil {
		entry["end"] = getTime()
	}
	line := append(requireValue(json.Marshal(entry)), '\n')
	recordMutex.Lock()
	defer recordMutex.Unlock()
	requireValue(recordFile.Write(line))
}

func recordPhase(name string) {
	writeEntry("phase", object{"name": name})
	fmt.Printf("%4.0f s  %s\n", getTime(), name)
}

// paymentCoin is a coin's ID, generation and value.
type paymentCoin [3]uint32

// parsePayment follows docs/formats.md, and shares no code with the product.
func parsePayment(text string) []paymentCoin {
	const headerSize, checksumSize, coinSize = 4 + 16, 8, 8 + 25*16
	prefix, encoded, _ := strings.Cut(text, ":")
	body := requireValue(base64.RawURLEncoding.DecodeString(encoded))
	body = body[headerSize : len(body)-checksumSize]
	valueSize := 0
	if prefix == "lodestone-payment-2" {
		valueSize = 4
	}
	coins := make([]paymentCoin, len(body)/(coinSize+valueSize))
	for index := range coins {
		fields := body[index*coinSize:]
		coins[index] = paymentCoin{binary.BigEndian.Uint32(fields), binary.BigEndian.Uint32(fields[4:]), 1}
		if valueSize > 0 {
			coins[index][2] = binary.BigEndian.Uint32(body[len(coins)*coinSize+index*valueSize:])
		}
	}
	return coins
}

// recordPayment returns the digest that stands for text in the record, and records the coins of a new one.
func recordPayment(text string) string {
	digest := fmt.Sprintf("%x", sha256.Sum256([]byte(text)))[:16]
	_, isRecorded := recordedPayments.LoadOrStore(digest, true)
	if !isRecorded {
		writeEntry("payment", object{"digest": digest, "coins": parsePayment(text)})
	}
	return digest
}

// replacePayments replaces each payment of result by its digest.
func replacePayments(result object) {
	if text, hasPayment := result["payment"].(string); hasPayment {
		result["payment"] = recordPayment(text)
	}
	for _, name := range []string{"change", "refund"} {
		if repayment, isObject := result[name].(object); isObject {
			replacePayments(repayment)
		}
	}
}
