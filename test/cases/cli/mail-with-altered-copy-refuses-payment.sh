#!/usr/bin/env bash
# A saved mail holds one intact payment, and also its start in the subject, a copy with <wbr> in the HTML part,
# or only the prefix in an instruction. Expected: `preview` finds the one valid payment.
# CONTROL=1 leaves those second occurrences out.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"
create_wallets payer payee; mint_coins payer 3; send_payment payer 3 payment.txt
python3 - "${CONTROL:-0}" <<'PYTHON'
import email.message, sys, textwrap
payment, has_trigger = open("payment.txt").read().strip(), sys.argv[1] != "1"
def write_mail(path, subject="Your payment", introduction="Here it is:", html=None):
    message = email.message.EmailMessage()
    message["Subject"] = subject
    message.set_content(f"{introduction}\n\n{payment}\n", cte="quoted-printable")
    if html:
        message.add_alternative(html, subtype="html", cte="quoted-printable")
    open(path, "wb").write(bytes(message))
write_mail("subject.eml", subject=payment[:60] + "..." if has_trigger else "Your payment")
write_mail("html.eml", html=("<wbr>" if has_trigger else "").join(textwrap.wrap(payment, 30, break_on_hyphens=False)))
write_mail("instruction.eml", introduction="Paste the line that starts with lodestone-payment-1: into your wallet." if has_trigger else "Here it is:")
PYTHON
failures=()
for path in subject.eml html.eml instruction.eml; do
	"$lodestone" wallet preview $path --dir payee >preview.log 2>&1 || failures+=($path)
done
[ ${#failures[@]} = 0 ] || fail "${failures[*]} hold one payment, and are refused: $(sed 's/.*input: //' preview.log)"
echo "PASS: each mail gives its payment"
