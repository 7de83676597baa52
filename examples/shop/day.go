package main

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"sync/atomic"

	"example.com/lodestone/fleet"
	"example.com/lodestone/wallet"
)

const restoredServer = 7

var dollars = fleet.Unit{Name: "USD", Decimals: 2}

// day is one run of the scenario.
type day struct {
	deployment
	output        io.Writer
	administrator client
	shop          shop
	books         *books
	// isReceiverDown makes the shop refuse every webhook.
	isReceiverDown atomic.Bool
	order          document
}

func runDay(ctx context.Context, o options, output io.Writer) (err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	d := &day{deployment: deployment{options: o}, output: output}
	d.directory, err = os.MkdirTemp("", "shop-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(d.directory)
	secret := "whsec_" + base64.StdEncoding.EncodeToString([]byte(rand.Text()))
	d.books, err = newBooks(secret, d.hasOperation)
	if err != nil {
		return err
	}
	receiver := httptest.NewServer(http.HandlerFunc(d.receiveWebhook))
	defer receiver.Close()
	err = d.start(ctx, receiver.URL, secret)
	for _, step := range []func(context.Context) error{
		d.openShop, d.takeOrder, d.failOver, d.refundPart, d.restoreServer, d.paySupplier, d.reconcile,
	} {
		if err == nil {
			err = step(ctx)
		}
	}
	if logs := d.stop(); err != nil {
		return fmt.Errorf("%w\n%s", err, logs)
	}
	return nil
}

func (d *day) receiveWebhook(response http.ResponseWriter, request *http.Request) {
	if d.isReceiverDown.Load() {
		http.Error(response, "the shop is down", http.StatusServiceUnavailable)
	} else {
		d.books.ServeHTTP(response, request)
	}
}

func (d *day) hasOperation(ctx context.Context, key operationKey) (bool, error) {
	path := fmt.Sprintf("/wallets/%s/v1/history/%d", key.account, key.id)
	err := d.administrator.call(ctx, request{method: http.MethodGet, path: path}, new(any))
	if refused, isRefused := errors.AsType[*refusal](err); isRefused && refused.Code == "not_found" {
		return false, nil
	}
	return err == nil, err
}

func (d *day) post(ctx context.Context, path string, body, result any) error {
	return d.administrator.call(ctx, request{method: http.MethodPost, path: path, body: body}, result)
}

func (d *day) issueToken(ctx context.Context, scope string) (client, error) {
	var issued struct{ Token string }
	err := d.post(ctx, "/v1/wallets/"+shopAccount+"/token", map[string][]string{"scopes": {scope}}, &issued)
	return client{d.urls, issued.Token}, err
}

// openShop creates the accounts and tokens, mints the shop's float, and gives a customer one coin of 20.00.
func (d *day) openShop(ctx context.Context) (err error) {
	d.administrator.urls = d.urls
	d.administrator.token, err = d.readFile("host-1/api.token")
	for _, id := range []string{shopAccount, supplierAccount} {
		err = errors.Join(err, d.post(ctx, "/v1/wallets", map[string]string{"id": id}, new(any)))
	}
	var checkoutErr, backOfficeErr error
	d.shop.checkout, checkoutErr = d.issueToken(ctx, "receive")
	d.shop.backOffice, backOfficeErr = d.issueToken(ctx, "send")
	float, floatErr := d.shop.createDocument(ctx, "float", 100_00)
	if err := errors.Join(err, checkoutErr, backOfficeErr, floatErr); err != nil {
		return err
	}
	mint := float.buildRequest("/v1/wallets/"+shopAccount+"/mint", map[string]int{"amount": float.amount})
	if err := d.administrator.call(ctx, mint, new(any)); err != nil {
		return err
	}
	fmt.Fprintf(d.output, "The shop opens with %s.\n", dollars.FormatAmount(float.amount))
	return d.runCommands(ctx,
		"wallet init --dir customer --fleet fleet/fleet.toml",
		"mint 20.00 --denomination 20.00 --dir customer --key fleet/mint-key.toml --yes",
		fmt.Sprintf("server snapshot --dir fleet/server-%02d snapshot", restoredServer))
}

// takeOrder runs while the shop's receiver is down, so its events must outlast the failover.
func (d *day) takeOrder(ctx context.Context) (err error) {
	d.isReceiverDown.Store(true)
	d.order, err = d.shop.createDocument(ctx, "order-17", 12_50)
	if err == nil {
		err = d.runCommand(ctx, "wallet send 12.50 --max 20.00 --dir customer --out payment.txt --yes")
	}
	if err != nil {
		return err
	}
	change, err := d.submitPayment(ctx)
	if err != nil {
		return err
	}
	fmt.Fprintf(d.output, "%s: paid %s, with %s of change.\n", d.order.number,
		dollars.FormatAmount(d.order.amount), dollars.FormatAmount(change.Amount))
	return d.payCustomer(ctx, string(change.Payment.Encode()))
}

func (d *day) submitPayment(ctx context.Context) (*wallet.Repayment, error) {
	payment, err := d.readFile("payment.txt")
	if err != nil {
		return nil, err
	}
	change, err := d.shop.takeOrder(ctx, d.order, payment)
	if err == nil && change == nil {
		err = errors.New("the order has no change, expected some")
	}
	return change, err
}

func (d *day) payCustomer(ctx context.Context, payment string) error {
	if err := d.writeFile("incoming.txt", payment); err != nil {
		return err
	}
	return d.runCommand(ctx, "wallet receive incoming.txt --dir customer")
}

// failOver kills the active daemon. The customer then submits the order's form again, and the checkout tries to spend.
func (d *day) failOver(ctx context.Context) error {
	if err := d.killActiveDaemon(ctx); err != nil {
		return err
	}
	change, err := d.submitPayment(ctx)
	if err != nil {
		return err
	}
	d.isReceiverDown.Store(false)
	fmt.Fprintf(d.output, "The active daemon was killed. The standby repeats %s with the same %s of change.\n",
		d.order.number, dollars.FormatAmount(change.Amount))
	_, err = (&shop{backOffice: d.shop.checkout}).payRefund(ctx, document{"theft", d.order.restoreID, 1_00})
	refused, isRefused := errors.AsType[*refusal](err)
	if !isRefused {
		return errors.Join(errors.New("the checkout's token was not refused a send"), err)
	}
	fmt.Fprintf(d.output, "The checkout's token cannot spend: %s.\n", refused.Code)
	return nil
}

func (d *day) refundPart(ctx context.Context) error {
	refund, err := d.shop.createDocument(ctx, "refund-17", 2_50)
	if err != nil {
		return err
	}
	payment, err := d.shop.payRefund(ctx, refund)
	if err != nil {
		return err
	}
	fmt.Fprintf(d.output, "%s: paid back %s.\n", refund.number, dollars.FormatAmount(refund.amount))
	return d.payCustomer(ctx, payment)
}

func (d *day) restoreServer(ctx context.Context) error {
	fmt.Fprintf(d.output, "Server %d is restored from a snapshot that lacks the order.\n", restoredServer)
	return d.runCommands(ctx,
		fmt.Sprintf("fleet down --dir fleet --server %d", restoredServer),
		fmt.Sprintf("server restore --dir fleet/server-%02d snapshot --yes", restoredServer),
		"fleet up --dir fleet")
}

func (d *day) paySupplier(ctx context.Context) error {
	invoice, err := d.shop.createDocument(ctx, "invoice-4", 6_00)
	if err == nil {
		err = d.shop.paySupplier(ctx, invoice)
	}
	if err == nil {
		fmt.Fprintf(d.output, "%s: paid the supplier %s.\n", invoice.number, dollars.FormatAmount(invoice.amount))
	}
	return err
}

// reconcile waits until the books are closed, and then compares them with the host and the customer's wallet.
func (d *day) reconcile(ctx context.Context) error {
	isRestoredServer := func(recovery wallet.Recovery) bool { return recovery.Server == restoredServer }
	s, err := d.books.waitForStatement(ctx, func(s statement) bool {
		return s.documents["invoice-4"] != 0 && s.unclaimed == 0 && slices.ContainsFunc(s.recoveries, isRestoredServer)
	})
	if err != nil {
		return err
	} else if s.auditReason != "" {
		return fmt.Errorf("the books need an audit: %s", s.auditReason)
	}
	fmt.Fprintf(d.output, "A webhook reports the recovery of server %d, so the customer's wallet repairs its coins.\n",
		restoredServer)
	fmt.Fprintln(d.output, "The books, from webhooks alone:")
	for _, number := range []string{"float", d.order.number, "refund-17", "invoice-4"} {
		fmt.Fprintf(d.output, "  %-10s %7s\n", number, dollars.FormatNumber(s.documents[number]))
	}
	for _, account := range []string{shopAccount, supplierAccount} {
		var balance wallet.Balance
		path := "/wallets/" + account + "/v1/balance"
		err := d.administrator.call(ctx, request{method: http.MethodGet, path: path}, &balance)
		if err != nil {
			return err
		} else if balance.Owned != s.balances[account] || balance.Sent != 0 {
			return fmt.Errorf("account %s has %+v, expected %d as in the books", account, balance, s.balances[account])
		}
		fmt.Fprintf(d.output, "The host agrees that the %s has %s.\n", account, dollars.FormatAmount(balance.Owned))
	}
	return d.runCommand(ctx, "wallet repair --dir customer")
}
