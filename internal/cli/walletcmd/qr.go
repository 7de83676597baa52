package walletcmd

import (
	"bytes"
	"image"

	"github.com/spf13/cobra"

	"example.com/lodestone/internal/cli"
	"example.com/lodestone/wallet"
)

const qrFlag = "qr"

func addQRFlag(command *cobra.Command) {
	command.Flags().Bool(qrFlag, false,
		"write the payment, of at most 5 coins, as a QR code: a PNG image with --out, and otherwise text")
}

func hasQRFlag(command *cobra.Command) bool {
	isSet, _ := command.Flags().GetBool(qrFlag)
	return isSet
}

// writePaymentFile writes payment to path, as text or with --qr as an image.
func writePaymentFile(command *cobra.Command, path string, payment *wallet.Payment) error {
	if !hasQRFlag(command) {
		return writeOutput(path, append(payment.Encode(), '\n'))
	}
	content, err := payment.EncodeQR()
	if err != nil {
		return err
	}
	return writeOutput(path, content)
}

// writeQR draws code with two rows of modules in each line. On a terminal it sets the colors, since a dark
// theme would invert the code.
func writeQR(command *cobra.Command, text *bytes.Buffer, code *image.Paletted) {
	lineStart, lineEnd := "", "\n"
	if cli.IsTerminal(command.OutOrStdout()) {
		lineStart, lineEnd = "\x1b[30;107m", "\x1b[0m\n"
	}
	blocks := [...]rune{' ', '▀', '▄', '█'}
	for row := 0; row < code.Rect.Dy(); row += 2 {
		text.WriteString(lineStart)
		for column := range code.Rect.Dx() {
			text.WriteRune(blocks[code.ColorIndexAt(column, row)+2*code.ColorIndexAt(column, row+1)])
		}
		text.WriteString(lineEnd)
	}
}
