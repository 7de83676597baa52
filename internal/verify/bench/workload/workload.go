package workload

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"example.com/lodestone/internal/textinput"
	"example.com/lodestone/internal/wire"
)

// Limits of a workload file.
const (
	maxFileSize = 1 << 20
	maxWallets  = 100_000_000
	maxHosts    = 1000
	maxSeconds  = 1e6
	maxRate     = 1e8
)

// Seconds is a duration, or a time since the start of the timed load.
type Seconds float64

// Duration converts s.
func (s Seconds) Duration() time.Duration { return time.Duration(float64(s) * float64(time.Second)) }

// Milliseconds is a duration.
type Milliseconds float64

// Duration converts m.
func (m Milliseconds) Duration() time.Duration { return Seconds(m / 1000).Duration() }

// Workload is the content of a workload file. The package documentation defines the fields.
type Workload struct {
	Name                  string          `json:"name"`
	Seed                  int64           `json:"seed"`
	Wallets               int             `json:"wallets"`
	Coins                 int             `json:"coins"`
	Duration              Seconds         `json:"duration_s"`
	TransfersPerSecond    float64         `json:"transfers_per_s"`
	CoinsPerPayment       map[int]float64 `json:"coins_per_payment"`
	PayerZipf             float64         `json:"payer_zipf"`
	PayeeZipf             float64         `json:"payee_zipf"`
	PayerFunding          float64         `json:"payer_funding"`
	RespendFraction       float64         `json:"respend_fraction"`
	DoubleSpendFraction   float64         `json:"double_spend_fraction"`
	OfflineWalletFraction float64         `json:"offline_wallet_fraction"`
	Network               Network         `json:"network"`
	Hosts                 int             `json:"hosts,omitempty"`
	Regions               Regions         `json:"regions,omitzero"`
	Sleep                 Sleep           `json:"sleep,omitzero"`
	NATTimeout            Seconds         `json:"nat_timeout_s,omitempty"`
	Relays                int             `json:"relays,omitempty"`
	Faults                []Fault         `json:"faults"`
}

// Sleep describes the wallets that are suspended between their payments.
type Sleep struct {
	SuspendedFraction float64 `json:"suspended_fraction"`
	AwakeDuration     Seconds `json:"awake_s"`
}

// Load reads and validates the workload file at path.
func Load(path string) (*Workload, error) {
	file, err := os.Open(filepath.Clean(path))
	if err != nil {
		return nil, err
	}
	text, err := io.ReadAll(io.LimitReader(file, maxFileSize+1))
	if err = errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	workload, err := Parse(text)
	if err != nil {
		return nil, fmt.Errorf("workload %s: %w", path, err)
	}
	return workload, nil
}

// Parse decodes and validates a workload. An unknown field is an error.
func Parse(text []byte) (*Workload, error) {
	if len(text) > maxFileSize {
		return nil, fmt.Errorf("file is larger than %d bytes", maxFileSize)
	}
	decoder := json.NewDecoder(textinput.NewReader(bytes.NewReader(text)))
	decoder.DisallowUnknownFields()
	var workload Workload
	if err := decoder.Decode(&workload); err != nil {
		return nil, fmt.Errorf("decode JSON: %w", err)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return nil, errors.New("unexpected text after the JSON object")
	}
	return &workload, workload.Validate()
}

// Validate returns an error that names each field outside its range.
func (w *Workload) Validate() error {
	problems := []error{
		checkRange("wallets", w.Wallets, 2, maxWallets),
		checkRange("coins", w.Coins, 1, math.MaxInt32),
		checkRange("duration_s", w.Duration, 0.001, maxSeconds),
		checkRange("transfers_per_s", w.TransfersPerSecond, 0, maxRate),
		checkRange("payer_zipf", w.PayerZipf, 0, 20),
		checkRange("payee_zipf", w.PayeeZipf, 0, 20),
		checkRange("payer_funding", w.PayerFunding, 0, 1),
		checkRange("respend_fraction", w.RespendFraction, 0, 1),
		checkRange("double_spend_fraction", w.DoubleSpendFraction, 0, 1),
		checkRange("offline_wallet_fraction", w.OfflineWalletFraction, 0, 1),
		checkRange("network.rtt_ms", w.Network.RoundTrip, 0, maxRoundTrip),
		checkRange("network.jitter_ms", w.Network.Jitter, 0, maxRoundTrip),
		checkRange("network.request_loss", w.Network.RequestLoss, 0, 1),
		checkRange("network.reply_loss", w.Network.ReplyLoss, 0, 1),
		checkRange("network.duplicate", w.Network.Duplicate, 0, 1),
		checkRange("hosts", w.Hosts, 0, min(w.Wallets, maxHosts)),
		checkRange("sleep.suspended_fraction", w.Sleep.SuspendedFraction, 0, 1),
		checkRange("sleep.awake_s", w.Sleep.AwakeDuration, 0, maxSeconds),
		checkRange("nat_timeout_s", w.NATTimeout, 0, maxSeconds),
		checkRange("relays", w.Relays, 0, wire.MaxRelaysPerServer),
		w.Regions.validate(),
	}
	total := 0.0
	for _, size := range w.GetPaymentSizes() {
		total += w.CoinsPerPayment[size]
		problems = append(problems,
			checkRange("a size in coins_per_payment", size, 1, min(max(w.Coins, 1), 128*wire.MaxRequestCoins)),
			checkRange("a probability in coins_per_payment", w.CoinsPerPayment[size], 0, 1))
	}
	problems = append(problems, checkRange("the sum of coins_per_payment", total, 0.98, 1.02))
	for index, fault := range w.Faults {
		if fault.IsRelayFault() && w.Relays == 0 {
			problems = append(problems, fmt.Errorf("faults[%d] has kind %s, but relays is 0", index, fault.Kind))
		}
		if err := fault.validate(); err != nil {
			problems = append(problems, fmt.Errorf("faults[%d]: %w", index, err))
		}
	}
	return errors.Join(problems...)
}

func checkRange[T ~int | ~float64](field string, value, minimum, maximum T) error {
	if value >= minimum && value <= maximum {
		return nil
	}
	return fmt.Errorf("%s is %v, expected %v to %v", field, value, minimum, maximum)
}

// GetPaymentSizes returns the keys of CoinsPerPayment in ascending order.
func (w *Workload) GetPaymentSizes() []int { return slices.Sorted(maps.Keys(w.CoinsPerPayment)) }

// GetPaymentsPerSecond returns the arrival rate that yields TransfersPerSecond.
func (w *Workload) GetPaymentsPerSecond() float64 {
	weightedSum, total := 0.0, 0.0
	for _, size := range w.GetPaymentSizes() {
		weightedSum += float64(size) * w.CoinsPerPayment[size]
		total += w.CoinsPerPayment[size]
	}
	return w.TransfersPerSecond * total / weightedSum
}
