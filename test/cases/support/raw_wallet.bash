# Sourced before common.bash, in the project's root, by a case that sets support_directory.
# build_raw_wallet SCENARIO_FILE prints the path of a binary of raw_wallet.go and that file. It writes nothing into the project.
build_raw_wallet() {
	local build_directory; build_directory=$(mktemp -d) || return 1
	printf '{"Replace": {"%s": "%s", "%s": "%s"}}' "$PWD/cmd/rawwallet/main.go" "$support_directory/raw_wallet.go" \
		"$PWD/cmd/rawwallet/scenario.go" "$support_directory/$1" >"$build_directory/overlay.json"
	go build -overlay "$build_directory/overlay.json" -o "$build_directory/rawwallet" ./cmd/rawwallet >&2 && echo "$build_directory/rawwallet"
}
