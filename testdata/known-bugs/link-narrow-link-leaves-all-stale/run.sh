#!/bin/bash
# Usage: run.sh BINARY.
directory=$(cd "$(dirname "$0")" && pwd)
export TZ=UTC PYTHONPATH=$directory/../limit-lib:$directory/../link-lib PYTHONDONTWRITEBYTECODE=1
exec python3 "$directory/case.py" "$1"
