#!/bin/bash
# Runs a model, or a branch from the run in the folder ORIGIN, across as many time limits as it takes:
#
#   sbatch [--nodes=N ...] job.sh MODEL DIR [options of spikemux run]
#   sbatch [--nodes=N ...] job.sh ORIGIN DIR [options of spikemux branch]
#
# Five minutes before the limit Slurm warns the ranks, which save and stop. The script then puts its own job
# back into the queue, and the same command goes on from there. DIR must be on a shared file system.
#
# The ranks use MPI through PMIx, or the job fails: it never falls back to a slower network unseen. Submit with
# SLURM_MPI_TYPE set to another plugin of `srun --mpi=list` if your MPI needs one. For TCP set it to `none`, and
# name the fast network with --interface.
#
# Where a core has two hardware threads, Slurm counts each as a CPU. --threads-per-core=1 makes it count whole cores.
#
#SBATCH --job-name=spikemux
#SBATCH --nodes=4
#SBATCH --ntasks-per-node=1
#SBATCH --cpus-per-task=48
#SBATCH --threads-per-core=1
#SBATCH --time=12:00:00
#SBATCH --signal=USR1@300
#SBATCH --requeue
#SBATCH --open-mode=append

start=$1 folder=$2
shift 2
# An origin may be gone by the time that its branch is requeued.
if [[ -d $start || (! -e $start && -e $folder/model/origin.toml) ]]; then command=branch; else command=run; fi
plugin=${SLURM_MPI_TYPE:-pmix}
if [[ $plugin != none ]]; then set -- --transport mpi "$@"; fi

saved_step() {
  spikemux status "$folder" --json 2>/dev/null | grep -Po '"last_saved_step":\K\d+' || echo 0
}

# The number of an array's last element names the whole array, and SLURM_ARRAY_* may be the submitter's.
own_row_of_queue() (
  unset "${!SQUEUE_@}" # the user's default filters
  for pause in 1 2 4 8 0; do
    squeue --noheader --all --array --states=all --jobs="$SLURM_JOB_ID" --format='%A %i %T %r' |
      grep "^$SLURM_JOB_ID " && exit
    sleep "$pause"
  done
  echo "job.sh: not requeued, since squeue does not tell whether job $SLURM_JOB_ID was cancelled" >&2
)

requeue_if_worthwhile() {
  # A job that saved nothing new, as on a full disk, would only fail again.
  (($(saved_step) > saved_before)) || return
  local job state reason
  # Those of a job that has not been ended. The warning makes it SIGNALING until every node has answered.
  local live='^(RUNNING|SIGNALING|RESIZING|SUSPENDED|STOPPED)$'
  read -r _ job state reason < <(own_row_of_queue)
  # Slurm would requeue a cancelled job too. After `scancel --signal=TERM`, it even counts as running.
  if [[ $reason == TimeLimit || ($state =~ $live && -z $terminated) ]]; then
    scontrol requeue "$job" && saved_before=$(saved_step)
  fi
}

# shellcheck disable=SC2317  # The trap calls it.
on_sigterm() {
  terminated=yes
  # The signal may have been for this script alone.
  kill -USR1 "$step" 2>/dev/null
  # The time limit sends it too, and if a rank hangs, the step outlasts this script.
  requeue_if_worthwhile
}

saved_before=$(saved_step) terminated=
# Some versions of srun do not inherit the cores per task. Slurm restarts no rank, so a dead one ends the step.
srun --mpi="$plugin" --cpus-per-task="${SLURM_CPUS_PER_TASK:-1}" \
  --threads-per-core="${SLURM_THREADS_PER_CORE:-1}" --kill-on-bad-exit \
  spikemux "$command" "$start" --out "$folder" --resume "$@" &
step=$!
trap on_sigterm TERM
# Only a wait lets the trap run at once, and each signal ends one.
while kill -0 "$step" 2>/dev/null; do wait "$step"; done
wait "$step"
status=$?

if ((status != 0)); then requeue_if_worthwhile; fi
exit "$status"
