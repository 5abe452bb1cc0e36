#!/bin/sh
# Generates the Java and Objective-C bindings, and fails if gobind skips a name.
# Then builds the Java ones for this machine's JVM, and runs an app on them.
# Needs Linux, a C compiler and a JDK.
set -eu
cd "$(dirname "$0")"
here=$PWD
out=$(mktemp -d)
trap 'rm -rf "$out"' EXIT

go tool gobind -lang=go,java,objc -outdir "$out" .
if grep -r '// skipped' "$out"; then
	echo "gobind cannot bind the names above" >&2
	exit 1
fi

cd "$out/src/gobind"
rm ./*darwin* ./*.objc.h
for file in *_android.c *_android.go; do mv "$file" "${file%_android.*}_jvm.${file##*.}"; done
go mod init gobind 2>/dev/null
go work init . "$here/.."
ar rc "$out/liblog.a"
jdk=$(dirname "$(dirname "$(readlink -f "$(command -v javac)")")")
CGO_ENABLED=1 CGO_LDFLAGS="-L$out" \
	CGO_CFLAGS="-D__GOBIND_ANDROID__ -Wno-incompatible-pointer-types -I$here/testdata/desktop -I$jdk/include -I$jdk/include/linux" \
	go build -buildmode=c-shared -o "$out/libgojni.so" .
find "$out/java" "$here/testdata" -name '*.java' -exec javac -nowarn -d "$out" {} +

cd "$here"
LANTERNPOST_TEST_JAVA_APP=$out go test -count 1 -timeout 3m -run TestJavaApp -v .
