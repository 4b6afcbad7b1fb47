#!/bin/bash
# Runs a model, or a branch from the run in the folder ORIGIN, across time limits and failed nodes:
#
#   sbatch [--nodes=N ...] job.sh MODEL|ORIGIN DIR [options of spikemux run or branch]
#
# Fit the nodes, cores and time to your cluster. docs/operators/slurm.md says more.
#
#SBATCH --job-name=spikemux
#SBATCH --nodes=4
#SBATCH --ntasks-per-node=1
#SBATCH --cpus-per-task=48
#SBATCH --threads-per-core=1
#SBATCH --time=12:00:00
#SBATCH --signal=USR1@300
#SBATCH --requeue
#SBATCH --no-kill
#SBATCH --open-mode=append

exec spikemux-job "$@"
