#!/bin/sh
# Run by `make release`, which first builds the editor that the binaries embed. Needs tar and gzip.
set -eu
cd "$(dirname "$0")/.."
version=$(node -p 'require("./web/package.json").version')
out=out/release
rm -rf $out
mkdir -p $out

# The licences of Go and of every module that is compiled in, which must go with the binary.
licenses() {
	echo "# Go"
	cat "$(go env GOROOT)/LICENSE"
	go list -deps -f '{{with .Module}}{{if not .Main}}{{.Path}} {{.Dir}}{{end}}{{end}}' ./cmd/stet | sort -u |
		while read -r module dir; do
			for file in "$dir"/LICEN[CS]E* "$dir"/NOTICE* "$dir"/COPYING*; do
				if [ -f "$file" ]; then
					printf '\n# %s\n' "$module"
					cat "$file"
				fi
			done
		done
}

export CGO_ENABLED=0 GOOS GOARCH
for GOOS in linux darwin windows; do
	for GOARCH in amd64 arm64; do
		name=stet-$version-$GOOS-$GOARCH
		echo "$name"
		go build -trimpath -ldflags='-s -w' -o "$out/$name/" ./cmd/stet
		cp LICENSE CHANGELOG.md "$out/$name"
		licenses >"$out/$name/THIRD-PARTY-LICENSES"
		tar -czf "$out/$name.tar.gz" -C $out "$name"
		rm -r "${out:?}/$name"
	done
done
unset GOOS GOARCH

(cd web && npm pack --silent --ignore-scripts --pack-destination ../$out)

cd $out
if command -v sha256sum >/dev/null; then
	sha256sum -- *.tar.gz *.tgz >SHA256SUMS
else
	shasum -a 256 -- *.tar.gz *.tgz >SHA256SUMS
fi
