#!/bin/bash
# Has a release leave a store and three conversations, as COMMIT.zip. usage: make.sh COMMIT
set -eu
cd "$(dirname "$0")"
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir "$work/source" "$work/out"
git -C "$(git rev-parse --show-toplevel)" archive "$1" | tar -x -C "$work/source"
cp leave_test.go "$work/source/e2e/library"
OUT=$work/out go test -C "$work/source" ./e2e/library -run 'TestLeave$'
archive=$PWD/$1.zip
cd "$work/out" && python3 -m zipfile -c "$archive" ./*
