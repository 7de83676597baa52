package walletcmd

import (
	"github.com/spf13/cobra"

	"example.com/lodestone/webhook"
)

const (
	webhookURLFlag    = "webhook-url"
	webhookSecretFlag = "webhook-secret-file"
)

func addWebhookFlags(command *cobra.Command) {
	command.Flags().String(webhookURLFlag, "", "`URL` that gets the events as signed webhooks; HTTPS unless loopback")
	command.Flags().String(webhookSecretFlag, "", "`file` with the secrets that sign the webhooks, created if missing")
	command.MarkFlagsRequiredTogether(webhookURLFlag, webhookSecretFlag)
}

// createWebhookSender returns nil without the flags of a webhook.
func createWebhookSender(command *cobra.Command) (sender *webhook.Sender, err error) {
	if command.Flags().Changed(webhookURLFlag) {
		sender, err = webhook.NewSender(getString(command, webhookURLFlag), getString(command, webhookSecretFlag))
	}
	return sender, err
}
