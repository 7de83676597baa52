package wallet

import (
	"bytes"
	"fmt"
	"image"
	"image/color"
	"image/png"

	qr "github.com/piglig/go-qr"
)

// MaxQRCoins is the most coins of a payment whose text fits the largest QR code, of 2,953 bytes.
const MaxQRCoins = 5

const (
	// qrBorder is the quiet zone in modules, and qrScale the width of a module in the pixels of a PNG image.
	qrBorder = 4
	qrScale  = 4
)

// BuildQR returns the QR code of p's text, with one pixel for each module, and the quiet zone. It is as
// secret as the text. The error to expect is [ErrTooLarge], which [SendRequest.MaxCoins] prevents.
func (p *Payment) BuildQR() (*image.Paletted, error) { return p.drawQR(1) }

// EncodeQR is [Payment.BuildQR] as a PNG image, with 4 pixels for each module.
func (p *Payment) EncodeQR() ([]byte, error) {
	drawn, err := p.drawQR(qrScale)
	if err != nil {
		return nil, err
	}
	var encoded bytes.Buffer
	err = png.Encode(&encoded, drawn)
	return encoded.Bytes(), err
}

// drawQR returns an image of 1 bit for each pixel, which is 1 if it is dark. The library's own
// has 32, and takes longer to compress than the code takes to build.
func (p *Payment) drawQR(scale int) (*image.Paletted, error) {
	if p.Len() > MaxQRCoins {
		return nil, fmt.Errorf("%w: the payment has %d coins, and a QR code holds at most %d", ErrTooLarge,
			p.Len(), MaxQRCoins)
	}
	code, err := qr.EncodeBinary(p.Encode(), qr.Low)
	if err != nil {
		return nil, fmt.Errorf("encode the QR code: %w", err)
	}
	size := (code.Size() + 2*qrBorder) * scale
	drawn := image.NewPaletted(image.Rect(0, 0, size, size), color.Palette{color.White, color.Black})
	for index := range drawn.Pix {
		if code.Module(index%size/scale-qrBorder, index/size/scale-qrBorder) {
			drawn.Pix[index] = 1
		}
	}
	return drawn, nil
}
