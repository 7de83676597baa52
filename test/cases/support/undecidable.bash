# Sourced before common.bash, in the project's root, by a case that sets support_directory and also sources faults.bash.
. "$support_directory/raw_wallet.bash"
abandoning_wallet=$(build_raw_wallet abandon_claim.go) || { echo "ERROR: abandon_claim.go was not built"; exit 2; }
# make_undecidable PAYMENT_FILE leaves a rival's votes for every coin on servers 0 to 11. While servers 19 to 24 are down,
# only 7 servers deny those votes, so the fleet can neither drop nor complete them, and every receive stays pending.
make_undecidable() { "$abandoning_wallet" -payment "$1" -voters 12 || abort_case "the rival's votes were not cast"; }
