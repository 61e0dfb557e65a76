#!/bin/bash
# Starts a cluster for one script, and ends it afterwards: sbatch deploy/slurm.sbatch job.py
#SBATCH --nodes=8
#SBATCH --ntasks-per-node=1
#SBATCH --cpus-per-task=4
#SBATCH --mem=20G
set -euo pipefail

SLACKWATER_TOKEN=$(python3 -c 'import secrets; print(secrets.token_hex(32))')
SLACKWATER_ADDRESS=tcp://$(hostname):8786
export SLACKWATER_TOKEN SLACKWATER_ADDRESS

state=$(mktemp -d)
trap 'kill -INT $(jobs -p); rm -rf "$state"' EXIT

slackwater scheduler --host 0.0.0.0 --state-dir "$state" &
srun slackwater nodes --nodes 1 --host 0.0.0.0 --slots 4 --memory-limit 16GB &

python3 "$@"  # whose Client() finds the cluster through the two variables
