#!/usr/bin/env bash
# Writes version-N.zip, which StoredFormatClusterTest opens: one store node's data, with a checkpoint, log entries after
# it and an open trade. Once a format is released, keep its archive and add one for the next version.
set -euo pipefail

archive_directory=$(cd "$(dirname "$0")" && pwd)
archive=$archive_directory/version-${1:?usage: generate.sh FORMAT_VERSION}.zip
world=$archive_directory/../data-world
leasehold=${LEASEHOLD:-$archive_directory/../../../../../../bin/leasehold}

LEASEHOLD_DATA_DIR=$(mktemp -d)
export LEASEHOLD_DATA_DIR LEASEHOLD_CHECKPOINT_LOG_BYTES=50000
unset LEASEHOLD_URL
trap '"$leasehold" cluster down; rm -rf "$LEASEHOLD_DATA_DIR"' EXIT

"$leasehold" cluster up --world "$world" --workers 1 --stores 1 --shards 2 --port 0
"$leasehold" import "$world/objects.jsonl"
"$leasehold" call vault/peer stop
"$leasehold" call vault/trader provision '{"item": "vault/item"}'
"$leasehold" call vault/trader trade '{"item": "vault/item", "peer": "vault/peer"}'
sleep 3
"$leasehold" cluster down

cd "$LEASEHOLD_DATA_DIR"
rm -rf store-1/groups/*/working # A node rebuilds these from its snapshots.
jar --create --no-manifest --file "$archive" cluster.json store-1/groups
