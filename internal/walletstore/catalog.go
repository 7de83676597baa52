package walletstore

import (
	"slices"
	"sync"

	"example.com/lodestone/internal/protocol/coin"
)

// selectionStepSize is the number of accounts that a selection reads under one hold of the catalog's lock.
const selectionStepSize = 4096

// Catalog holds an [Account] for each wallet of a host. Its methods do no I/O, and are safe for concurrent use.
type Catalog struct {
	mutex sync.RWMutex
	// accounts is indexed by number.
	accounts []Account
	numbers  map[string]uint32
	totals   Totals
	// damageErrs has the error of each account with IsDamaged.
	damageErrs map[uint32]error

	// listingMutex guards the fields below. It is acquired before mutex.
	listingMutex sync.Mutex
	// sortedNames has the names of the first listedCount accounts.
	sortedNames []string
	listedCount int
}

// setAccounts replaces the content of c. An account replaces the older ones of its name.
func (c *Catalog) setAccounts(accounts []Account) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.accounts, c.numbers = accounts, make(map[string]uint32, len(accounts))
	for number := range accounts {
		c.totals.addAccount(&accounts[number], 1)
		c.assignName(uint32(number))
	}
}

// assignName makes number the account of its name. The caller holds mutex.
func (c *Catalog) assignName(number uint32) {
	name := c.accounts[number].Name
	if name == "" {
		return
	}
	if previous, exists := c.numbers[name]; exists {
		c.changeAccount(previous, func(a *Account) { a.isReplaced = true })
	}
	c.numbers[name] = number
}

// changeAccount keeps the totals equal to the sums. The caller holds mutex.
func (c *Catalog) changeAccount(number uint32, change func(*Account)) {
	account := &c.accounts[number]
	c.totals.addAccount(account, -1)
	change(account)
	c.totals.addAccount(account, 1)
}

// addAccount adds the wallet with the next number. A replacement gets its name only with its first summary.
func (c *Catalog) addAccount(identity Identity, isReplacement bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	account := Account{Number: uint32(len(c.accounts)), isReplaced: isReplacement}
	account.setIdentity(identity)
	c.accounts = append(c.accounts, account)
	c.totals.addAccount(&account, 1)
	if !isReplacement {
		c.assignName(account.Number)
	}
}

// applyUpdates publishes the summaries of a commit.
func (c *Catalog) applyUpdates(updates []accountUpdate) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, update := range updates {
		c.changeAccount(update.Number, func(a *Account) {
			a.AccountSummary, a.isReplaced = update.AccountSummary, a.isReplaced && !update.isReplacement
		})
		if update.isReplacement {
			c.assignName(update.Number)
		}
	}
}

func (c *Catalog) markDamaged(number uint32, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.damageErrs == nil {
		c.damageErrs = map[uint32]error{}
	}
	c.damageErrs[number] = err
	if int(number) < len(c.accounts) {
		c.changeAccount(number, func(a *Account) { a.IsDamaged = true })
	}
}

func (c *Catalog) getDamageErr(number uint32) error {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.damageErrs[number]
}

// FindAccount returns the account with name.
func (c *Catalog) FindAccount(name string) (Account, bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	number, exists := c.numbers[name]
	if !exists {
		return Account{}, false
	}
	return c.accounts[number], true
}

// GetAccount returns the account number, which must exist.
func (c *Catalog) GetAccount(number uint32) Account {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.accounts[number]
}

// GetSeed returns the seed of the account number, which must exist.
func (c *Catalog) GetSeed(number uint32) coin.Seed { return c.GetAccount(number).Seed }

// GetTotals returns the current Totals.
func (c *Catalog) GetTotals() Totals {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.totals
}

// SelectAccounts returns, ascending, the numbers of the accounts for which isSelected is true, except for replaced
// ones. isSelected must neither call c, nor change or retain its argument.
func (c *Catalog) SelectAccounts(isSelected func(*Account) bool) (numbers []uint32) {
	for start, isDone := 0, false; !isDone; start += selectionStepSize {
		c.mutex.RLock()
		isDone = start+selectionStepSize >= len(c.accounts)
		for number := start; number < min(start+selectionStepSize, len(c.accounts)); number++ {
			if account := &c.accounts[number]; !account.isReplaced && isSelected(account) {
				numbers = append(numbers, account.Number)
			}
		}
		c.mutex.RUnlock()
	}
	return numbers
}

// ListDamagedNames returns, ascending, the names of the accounts with IsDamaged.
func (c *Catalog) ListDamagedNames() []string {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	names := []string{}
	for number := range c.damageErrs {
		if account := &c.accounts[number]; !account.isReplaced {
			names = append(names, account.Name)
		}
	}
	slices.Sort(names)
	return names
}

// GetUnnamedDamage returns the error of an account whose name is unreadable, or nil.
// Any name that c does not know may be that account's.
func (c *Catalog) GetUnnamedDamage() error {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for number, err := range c.damageErrs {
		if c.accounts[number].Name == "" {
			return err
		}
	}
	return nil
}

// ListOpenNames returns, ascending, the names above after of the accounts that are not closed: at most limit of
// them, unless limit is 0. The first call sorts all names.
func (c *Catalog) ListOpenNames(after string, limit int) []string {
	c.listingMutex.Lock()
	defer c.listingMutex.Unlock()
	c.sortNewNames()
	names := []string{}
	start, _ := slices.BinarySearch(c.sortedNames, after+"\x00")
	for _, name := range c.sortedNames[start:] {
		if account, _ := c.FindAccount(name); !account.IsClosed {
			names = append(names, name)
		}
		if limit > 0 && len(names) == limit {
			break
		}
	}
	return names
}

// sortNewNames adds to sortedNames the accounts that it lacks. The caller holds listingMutex.
func (c *Catalog) sortNewNames() {
	c.mutex.RLock()
	accounts := c.accounts
	c.mutex.RUnlock()
	if c.listedCount == len(accounts) {
		return
	}
	added := make([]string, 0, len(accounts)-c.listedCount)
	for number := c.listedCount; number < len(accounts); number++ {
		added = append(added, accounts[number].Name) // A name never changes, so it needs no lock.
	}
	slices.Sort(added)
	older, merged := c.sortedNames, make([]string, 0, len(accounts))
	for _, name := range added {
		count, _ := slices.BinarySearch(older, name)
		merged, older = append(append(merged, older[:count]...), name), older[count:]
	}
	c.sortedNames, c.listedCount = slices.Compact(append(merged, older...)), len(accounts)
}
