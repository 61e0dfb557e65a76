#!/bin/bash
# Starts a cluster for one script, and ends it afterwards: sbatch deploy/slurm.sbatch job.py
#SBATCH --nodes=8
#SBATCH --ntasks-per-node=1
#SBATCH --cpus-per-task=4
#SBATCH --mem=20G
set -euo pipefail

SLACKWATER_TOKEN=$(python3 -c 'import secrets; print(secrets.token_hex(32))')
export SLACKWATER_TOKEN
state=$(mktemp -d)

# SIGINT lets `nodes` delete its temporary folder, and srun then reports their status 130.
stop() {
    kill "${scheduler:-}" || true  # without cgroups, Slurm would not find it
    scancel --signal=INT "$SLURM_JOB_ID"
    timeout 10 tail --sleep-interval=0.1 --pid=$! -f /dev/null || true
    rm -rf "$state"
}
trap stop EXIT

# Any free port, so that jobs can share a node. It prints "Scheduler at ADDRESS".
mkfifo "$state/output"
slackwater scheduler --host 0.0.0.0 --port 0 --state-dir "$state" > "$state/output" &
scheduler=$!
read -r _ _ SLACKWATER_ADDRESS < "$state/output"
export SLACKWATER_ADDRESS

# The first node also holds the scheduler and the script, so workers take 80% of the memory.
srun --cpus-per-task="$SLURM_CPUS_PER_TASK" slackwater nodes --nodes 1 --host 0.0.0.0 \
    --slots "$SLURM_CPUS_PER_TASK" --memory-limit "$((SLURM_MEM_PER_NODE * 8 / 10))MiB" &

python3 "$@"  # whose Client() finds the cluster through the two variables
